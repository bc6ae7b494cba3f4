# A30. A count covered up that its database had gone back

**Showed.** By reading [A2](a2-lease.md)'s fix, and then in two tests. PostgreSQL's rows went back under their boot, the shard's next count was written over the old one, and the old records passed for intact.

**Found by** reading. The reader is not recorded.

**Cause.** A count is read back and then written, and only a new claim fences that write if the rows go back in between. A database that took half a second for a count was spared the claim,
though that is where the gap is widest. And the first count after a start was compared with nothing, so rows that went back while the shard was being judged were missed too.

**Fix.** Every count on a database has a new claim, which the lease [no longer waits for](a16-a-look-held-up-the-count.md). The first is compared with the count that was judged.

**Cost.** Two more calls for each count on a slow database. With 0.6 and 1.2 s added to each round trip, no lease lapsed in a minute, and 92 holds were made against 87.

**Test.** In `progress`: `TestASlowDatabaseThatGoesBackWithinACountIsFoundOut` and `TestADatabaseThatGoesBackWhileItIsJudgedIsFoundOut`.

# A22. A shard could be added to a server that was to hold only a minority

**Showed.** By reading, while [W1](w1-unseen-failovers.md) was fixed, and then in a unit test.

**Found by** reading. The reader is not recorded.

**Cause.** `failover=minority` was checked only when `up` started. A new cluster file could deal the server a third shard, and new routes could then have three records on it.

**Fix.** A change to the cluster file gets the same check, and is ignored if it fails.

**Cost.** None.

**Test.** `cluster.TestAShardIsNotAddedToAMinorityThatIsFull`.

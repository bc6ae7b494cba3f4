# TB2. A standby with `fsync = off` confirmed commits that a power cut lost

A model tester cut the power of the primary and of such a standby, and promoted the standby with `fsync` on. A confirmed hold was gone.

**Cause, fix and cost** are those of [TB1](tb1-a-standby-with-a-recovery-target.md). A reload can change `fsync`, so that goes unseen for up to two seconds. On a standby that the shards cannot reach, it is never seen.

**No fix exists for that.** Take two runs behind a proxy, which the manual allows, that differ only in the standby's `fsync`. A standby tells its primary how far it has flushed, and no setting, so the shards see the same in both. Promise 5 makes the first serve.
We could dial the address in `pg_stat_replication`, but it has no port, and that would send the password to a server that nobody named. Such a standby is a disk that lies about its syncs. Its loss is found when it is promoted, as in [K109](k109-a-copy-with-the-standbys-name.md), so routes stop and no seat is sold again.

**What that leaves out,** by a model tester's review. The two seconds on a listed standby could be closed by asking it after each commit, at the price of another round trip. And a shard could refuse every standby that it has not judged, which would stop the proxy set-ups that the manual allows. Neither was tried.

**Test.** `postgres.TestAStandbyThatCouldLoseWhatItConfirmsIsRefused`.

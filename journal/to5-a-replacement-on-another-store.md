# TO5. A replacement of the same name runs on another kind of store

**Found by** a model tester, on real processes. A cluster on PostgreSQL had a machine replaced by an empty one that lacked `MAYFLY_STORE`. Its shard ran on its own disk. Backups failed while it was up, and passed for whole while it was down. No loss was staged, which takes most of a route's shards.

**Cause.** [TL6](tl6-a-machines-own-store-was-in-no-backup.md)'s fix compares stores when a machine is admitted, and a replacement needs no admission. A backup passes a shard that does not answer.

**Still open. No fix has been tried.** The stores should also be compared when a machine joins an instance.

**Test.** `cluster.TestAReplacementWithAnotherKindOfStoreDoesNotJoin`, expected to fail.

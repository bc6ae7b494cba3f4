# TO5. A replacement of the same name runs on another kind of store

**Found by** a model tester, on real processes. A cluster on PostgreSQL had a machine replaced by an empty one that lacked `MAYFLY_STORE`. Its shard ran on its own disk. Backups failed while it was up, and passed for whole while it was down. No loss was staged, which takes most of a route's shards.

**Cause.** [TL6](tl6-a-machines-own-store-was-in-no-backup.md)'s fix compares stores when a machine is admitted, and a replacement needs no admission. A backup passes a shard that does not answer.

**Fix.** The seeds' answers name their kinds of store. A machine with shards that has never run is refused unless some seed that answers has the same. That covers a founding too. One that has run is held to its own `cluster.json`, as before.

**Cost.** A new member in the seeds' answers. A cluster that is mixed already goes on, and its backups fail while such a shard answers.

**Test.** `cluster.TestAReplacementWithAnotherKindOfStoreDoesNotJoin`.

# TL6. A machine on another kind of store was in no backup

**Found by** a model tester, on real processes. A cluster was on PostgreSQL, and three machines came with `--store disk`, or without `MAYFLY_STORE`. The backup was called whole, and a route came back with nothing. The other way round, `safe-to destroy` missed a database that three shards shared.

**Cause.** Each machine takes its own `--store` for that of every shard, and nothing compared them.

**Fix.** A machine with shards is admitted only if its stores are of the same kinds as the seed's. A cluster may have been founded or grown so already, so a backup also asks each shard that it would leave to a database, and fails if one is on a disk.
To support mixed stores instead would take a list of stores in the catalog, and a restore that can give each shard its own.

**Cost.** A cluster that is mixed already has no backup until those shards are drained. Two different databases of one kind are still not told apart, since each machine may name the same one in its own way.

The tester's script now stops where it waits for the machines to join. The tests stage that refusal.

**Tests.** `e2e.TestAMachineWithAnotherKindOfStoreIsNotAdmitted`, `e2e.TestABackupLeavesNoShardsOwnDiskToADatabasesTools`.

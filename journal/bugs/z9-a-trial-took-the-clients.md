# Z9. On an outside store, a restored cluster or a trial took the original's library clients

**Showed.** Five machines on PostgreSQL were stopped, and a backup was tried on them, in other folders and another database. A client of the original moved to the trial by itself, and was given
invoice 2 a second time. When the original was back, that write was gone.

**Found by** an independent tester, on real processes.

**Cause.** With an outside store a restore keeps the cluster's ID, and shards named their instance to any caller with that ID. So did those of a second restore of one backup, on disks.
The date of the restore cannot tell them apart: each machine has its own, and the cluster's can rise at a plain restart.

**Fix.** An instance's name has a lineage, which a restart takes from the last name, and a restore draws anew. A shard names its instance only to callers of
its lineage. That holds for every kind of store, both ways, and for older clients. Workers never follow a cluster to another instance. Keepers and gateways go with their machine: see [Z35](z35-a-machine-that-was-left-out.md).

**Cost.** `Dial` refuses a restored folder in which the cluster has yet to run. An older program draws names without a lineage, so it still has the bug, and it
[must not start](z56-a-trial-joined-a-left-out-seed.md) a stopped cluster that has one. A plain copy of the folders is no restore, and has the original's lineage.

**Test.** `e2e.TestATrialAndItsOriginalKeepTheirOwnLibraryClients`, which failed without the fix, and `instance.TestWhichLineageIsDrawn`.

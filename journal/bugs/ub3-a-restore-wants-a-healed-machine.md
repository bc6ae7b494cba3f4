# UB3. On an outside store, a restore wants a machine that was dead and healed

**Found by** a model tester, on real processes. The restore was refused, and nothing was lost.

**Cause.** A backup leaves a dead machine out only if it has failed to dump its shard, and it dumps none on an outside store.

**Open.** No fix was built, for want of time. To drop that condition is not enough: the database's own backup may be from before the healing, and need the shard. The restore would have to ask the database.

**Test.** `backup.TestARestoreOnADatabaseNeedsNoHealedMachine`, expected to fail.

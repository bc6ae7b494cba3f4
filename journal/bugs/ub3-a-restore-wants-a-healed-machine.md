# UB3. On an outside store, a restore wants a machine that was dead and healed

**Found by** a model tester, on real processes. The restore was refused, and nothing was lost.

**Cause.** A backup leaves a dead machine out only if it has failed to dump its shard, and it dumped none on an outside store.
To drop that condition was not enough: the database's own backup may be from before the healing, and need the shard.

**Fix.** On PostgreSQL the backup [now has dumps](tc5-a-move-between-two-dumps.md), which say whether the shard is needed.

**Open on DynamoDB,** where the backup has none. A table is often recovered to a time before the last backup, so to leave the machine out could give up records that are whole.

**Tests.** `e2e.TestARestoreOnADatabaseNeedsNoHealedMachine`. The former test of that name in `backup` is now `backup.TestARestoreOnATableNeedsNoHealedMachine`, and is expected to fail.

# UB3. On an outside store, a restore wants a machine that was dead and healed

**Found by** a model tester, on real processes. The restore was refused, and nothing was lost.

**Cause.** A backup leaves a dead machine out only if it has failed to dump its shard, and it dumped none on an outside store.
To drop that condition was not enough: the database's own backup may be from before the healing, and need the shard.

**Fix.** On PostgreSQL the backup [now has dumps](tc5-a-move-between-two-dumps.md), which say whether the shard is needed.

**On DynamoDB** the backup has none, and a table is often recovered to a time before the last backup. So the manifest only marks the shard as dead, and the restore decides.
If the cluster file has no machine for it, each machine reads the list of routes in its table, before it changes anything. The shard counts as gone unless a route still has a record there, and otherwise the restore is refused with the two remedies.
A backup of 0.3.0 has no such mark, and still needs the spare machine.

**Tests.** `e2e.TestARestoreOnADatabaseNeedsNoHealedMachine`, and `e2e.TestARestoreOnATableLeavesOutADeadMachineOnlyIfItIsHealed`, with a guard.
`backup.TestARestoreOnATableNeedsNoHealedMachine` was expected to fail. It now also takes the restore's step, `LeaveOutDead`.

# TC9. Pruning removed the last backup before a damaged one

**Found by** a model tester, on real processes. A shard was down during one backup, and its file in the next was damaged.

**Cause.** Pruning read only the files that rested on the backups it removed, and full copies. That file rested on an earlier one.

**Fix.** It reads every file of the backup that follows one which is removed.

**Cost.** It reads those files once more.

**Tests.** `TestTheLastBackupBeforeDamageStaysThoughNothingRestsOnIt`.

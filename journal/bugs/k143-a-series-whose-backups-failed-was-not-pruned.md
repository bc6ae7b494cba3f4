# K143, in part. A series whose backups failed was never pruned

**Found by** a model tester, who read the code.

**Showed.** Erased details stayed in the old backups for as long as new ones failed.

**Cause.** Only a new backup set off a pruning. And a long gap ages no backup, since it may be a leap of the clock.

**Fix.** Each try sets one off. The gap since the latest backup counts for as long as this process has watched it, by a clock that cannot leap. The latest whole backup stays, as before.

**Cost.** An outage that is as long as `--keep` wears away all the others.

**Tests.** `backup.TestASeriesWhoseBackupsFailIsPruned`, which was expected to fail, and `TestAnOutageThatIsWatchedAgesTheBackups`.

# A51. After an upgrade, one machine that had missed an earlier restore stopped every route

**Showed.** [A35](a35-a-machine-that-missed-a-restore.md) foresaw it, and real processes showed it. `e938bad` restored five PostgreSQL databases, left a launcher's machine out, and served.
Once all were started with [A32](a32-beyond-the-seeds.md)'s fix, every record counted as lost.

**Found by:** not recorded.

**Cause.** That machine knew of work which the restore had given up, and was now heard. `e938bad` had left no mark to overrule it.

**Fix.** A shard's entry says whether its program marks restores. If not, the run before the latest is marked. So a machine that is no witness is heard if it knows of the latest run, as it was by `e938bad`.
The same case then served, with every hold.

**Cost.** The entry has the member `marks`, which an older program ignores. During an upgrade, a machine that is no witness and has the older program may go untold, as it did before.

**Test.** `progress.TestAMachineThatMissedARestoreStopsNothing`, which failed without the fix. `TestAnOlderProgramsDiskIsFoundOutByAnyMachine` shows that the mark overrules no more than that.

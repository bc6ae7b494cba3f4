# A52. The mark of a restore could be lost, and a machine that had missed it then put good disks behind

**Showed.** By reading [A35](a35-a-machine-that-missed-a-restore.md)'s fix, and then in a test. A launcher's machine that was left out of a restore came back, and refused the restored shard's counts. That took a database whose rows
were restored under the same boot, or a shard whose whole machine had been replaced since.

**Found by** reading. The reader is not recorded.

**Cause.** Under the same boot the marked run went on, and was written anew without its mark. And witnesses were never told of the mark, so a new machine learned the history without it.

**Fix.** A restored store begins a run of its own. Witnesses are told of the mark, and only one that refuses it is told without.

**Cost.** A witness with an older program is called twice for each count.

**Test.** `progress.TestAMachineThatMissedARestoreStopsNothing`, which failed both ways without the fix. `TestAnOlderWitnessIsNotToldOfARestore` replaces a test which demanded that no witness be told.

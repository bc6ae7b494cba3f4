# TT2. One stale seed kept new seeds from learning of an absent shard

**Found by** a model tester, on real processes. It is [MV7](mv7-no-witness-remembers-an-absent-disk.md), where one seed had been off during that shard's last restart.

**Cause.** A seed that only lacked the last run counted as disputing it.

**Fix.** Only one that knows of another run does. Most of those asked must still know the last.

**Cost.** None.

**Test.** `progress.TestWhatANewSeedInherits`.

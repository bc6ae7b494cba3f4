# TL1. Pruning kept an hour's damaged backup, and removed its sound ones

**Found by** a model tester, on real processes. A bit was flipped in the hour's first backup. `--every` named it, and copied that shard afresh. Two hours later, no backup of that hour could be restored.

**Cause.** Thinning keeps the first backup of each hour and day that its manifest calls whole. Nothing read the files of that one.

**Fix.** A later backup can be sounder than an earlier only if it has a new full copy of a shard. Before such a copy goes, the pruning reads that shard's dump in the backup that stays. If it has a flaw, the first sound backup stays too.

**Cost.** One more read of a shard's chain for each full copy that is pruned, and at each pruning while a damaged backup is kept.

**Test.** `backup.TestPruningKeepsASoundBackupBesideAnHoursDamagedFirst`.

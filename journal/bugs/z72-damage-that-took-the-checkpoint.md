# Z72. Damage that took the checkpoint too raised no doubt

**Showed.** The scene of [Z20](z20-one-loss-and-no-scrub.md) with three replicas, but `CHECKPOINT` was cut to nothing along with the blob files. A hundred reads met the damage, nothing was logged, and the runbook's gate stayed 0.
After two such disks the third was replaced, and none of 300 bookings could be read. It happened in two runs of two.

**Found by** an independent tester, on real processes.

**Cause.** Before it calls a value lost, the store reads a byte of its checkpoint, so that a disk which is away for a moment loses nothing. If that probe failed, the read returned its error and noted nothing.
Likewise, a daily scrub that failed on a partition left it vouched for.

**Fix.** [A failed probe](../../store/diskstore/damage.go) makes every partition unchecked, and a scrub that is under way does not vouch for the one it is reading. It still calls no value lost.
If the checkpoint is empty, a new one is written. The probe then passes, and the losses are found and mended as usual. A partition whose scrub fails is unchecked until a scrub gets through it.

**Cost.** A disk that fails for a moment is read through once more, at Z20's cost. While it goes on failing, each partition that fails is tried and logged again at every tick.

**Limits.** A checkpoint that gives any other error is not written again for that, since a write to a disk that is away would stop the store. The gate stays shut until the next checkpoint, or until the disk is replaced.
A read that fails with an error that is not damage, while the probe passes, raises no doubt unless it is the scrub's.

**Test.** `diskstore.TestDamageThatTakesTheCheckpointTooIsFound` and `diskstore.TestAScrubThatFailsPutsItsPartitionInDoubt`, each with a guard, and `diskstore.TestADiskThatWasAwayIsInDoubtUntilItIsReadAgain`.
In the tester's scene with three replicas, all 300 bookings are now read back. It was not run again with five.

# Z20. A running shard that had seen damage still vouched for the rest of its disk

**Showed.** The scene of [Z2](z2-unreadable-tables-counted-as-refilled.md), but each shard went on running while its blob files were zeroed. Its node read two bookings, and the shard logged the loss.
Two tables of 44 were repaired, and the runbook's gate was 0. After three such disks the other two were replaced, and none of 300 bookings could be read. It happened in three runs of three.

**Found by** an independent tester, on real processes.

**Cause.** Only a start made a partition unchecked. A read noted the values that it had met, and the next scrub was up to a day away.

**Fix.** [Any new loss](../../store/diskstore/damage.go) makes every partition of the disk unchecked, whoever finds it, and a scrub starts within a second.
A partition is checked only by a reading during which nobody found a loss, since the damage may be newer than its first pages. A loss that is known already starts nothing.

**Cost.** One lost value has the disk read once or twice more, at up to 25 MB/s. All its nodes count as recovering meanwhile: 40 to 80 s a gigabyte, or more. They still vote and serve.
A disk that keeps losing values keeps the gate shut. A running node learns of its losses at its next listing, so the gate may stay shut for ten minutes, unless its worker is replaced.

**Limits.** Damage that nothing has read is [Z24](z24-damage-that-nothing-has-read.md).

**Test.** `diskstore.TestOneLossHasTheWholeDiskReadAgain` and `diskstore.TestAScrubDoesNotVouchForWhatItReadBeforeALoss`, each with a guard. In the tester's scene all 300 bookings are now read back, with five replicas and with three.

# V11. A database's record was marked as lost, and a zombie could still write over the mark

It came with the fix for [V1](v1-the-mark-fenced-the-worker-that-knew.md), and was never released.

**Showed.** By reading, and then in a test on a store in memory. A database went back under its boot, fences and all, and the shard's own entry in it was damaged. The shard marked
the record, and a write under the claim that the record had had then was still accepted. That worker's next value would have made the record trusted again, whatever a successor had promised.

**Found by** reading. The reader is not recorded.

**Cause.** The shard makes no claim if its boot is new, and took an entry that names no boot for a sign of that.

**Fix.** A database whose entry names no boot is marked under a claim. A disk has a new boot each time it is opened.

**Cost.** Those workers leave no memo, as before V1.

**Test.** `progress.TestTheWorkerOfADatabaseWhoseEntryIsDamagedIsFenced`.

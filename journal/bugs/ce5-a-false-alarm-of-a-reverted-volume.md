# CE5. A shard logs that its volume has been reverted, and it has not

**Found by** a model tester, in four runs of four in which `up` was paused, one of them on 0.4.0. Another had seen it on starved cores. The message suggests deleting the landmark. Nothing was refused, and no harm was seen.

**Cause.** A shard's deputy reads the data folder and then the landmark, while `up` writes both. It then finds the landmark newer.

**Fix.** `Recall` reads the landmark first. It is written after the folder, so the folder is then never the older. That costs nothing.

**Test.** `witness.TestAFolderThatIsSavedWhileItIsReadRaisesNoAlarm`. A starved cluster of 160 machines logged the alarm 112 times in one run before the fix.

# QG1. A restore failed on a disk that was slow

**Found by** a model, as it timed restores of 1.6 GB on a crowded machine. One in nine ended with `too many calls are waiting for the disk`. Nothing was lost, and the restore could be repeated.

**Cause.** A shard's store turns away a bulky write that has waited too long, since a worker would have repeated it by then. A restore queues sixteen of the largest, and took that for a failure.

**Fix.** A restore repeats such a write.

**Test.** `backup.TestARestoreWaitsForADiskThatIsBehind`.

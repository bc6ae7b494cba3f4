# Z11. After a DynamoDB restore, a deleted route's older objects stayed in S3

This was [a known bug](z11-objects-from-before-a-restore.md), with a test that was expected to fail.

**Cause.** A table deleted only its own objects, since it could not tell whether their writer still needed the others.

**Fix.** A restore notes which table it was copied from, as a key in the partition `$origins`. A sweep takes such a table's objects if their partition has been erased, and the sweeping table owns the bucket. An operator hands a bucket over only once the original has stopped for good.
The objects of living partitions stay, in case that was a mistake, and so do those of any other table.
A trial can own the bucket of an original that ran only a release with no owners. But the origin is read from the heads of the counts, in which such a release names none.

**Cost.** One more read in the sweep of an erased partition. A table that an earlier release restored has no such note. Data that is retired from a living route stays in objects from before the restore.

**Tests.** `dynamo.TestADeletionAfterARestoreLeavesNoObjects`, `TestADeletionInATrialLeavesTheOriginalsValues`.

# Z11. After a DynamoDB restore, a deleted route's older objects stay in S3

**Showed.** A table was restored under a new name, and a route was deleted. Its 15 objects from before the restore stayed, with the customers' details in them.

**Found by** an independent tester, on real processes.

**Cause.** A sweep takes only objects of its own table's boot. The others belong to the table that it was restored from, which shares the bucket.

**Tried.** Sweeping every boot of an erased record. That frees them, but a deletion in a trial then destroys the original's bookings: `dynamo.TestADeletionInATrialLeavesTheOriginalsValues` failed. A table cannot tell
whether it is a trial, nor which other restored tables refer to an object. So it is not fixed, and [aws.md](../../docs/operate/aws.md#restoring-a-table) says how an operator removes them.

A bucket now has an [owner](z39-two-tables-and-one-bucket.md), and we did not let that sweep every boot. A trial can own the bucket of an original that runs an older program, or that has not run since.
And an operator may hand a bucket back after a restore that was a mistake. Either way the original's bookings would be gone.

**Test.** `dynamo.TestADeletionAfterARestoreLeavesNoObjects` was expected to fail, until [the bug was fixed](z11-fixed-by-noting-a-tables-origin.md).

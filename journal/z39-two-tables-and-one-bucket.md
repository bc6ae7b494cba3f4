# Z39. The original's sweeps delete objects that a restored DynamoDB table needs

**Showed.** A table was copied, and both used one bucket. A record was erased in the original, and the copy's read of it failed with `NoSuchKey`. An ordinary sweep deletes old values in the same way.
So a trial beside a running original stops, and so may a restored cluster whose old table is run again. The reverse does not happen: see [Z11](z11-objects-from-before-a-restore.md).

**Found by** an independent tester, as a lead, and then a test.

**Cause.** A restored table refers to the original's objects, and the original knows nothing of it.

**Not fixed.** The restored table would have to copy every object and rewrite its rows, while the original goes on deleting. We did not build that. [aws.md](../docs/aws.md#dynamodb) now says to give it a copy of the bucket.

**Test.** `dynamo.TestTheOriginalsSweepLeavesARestoredTablesValues` is expected to fail.

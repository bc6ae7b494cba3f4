# Z39. The original's sweeps deleted objects that a restored DynamoDB table needed

**Showed.** A table was copied, and both used one bucket. A record was erased in the original, and the copy's read of it failed with `NoSuchKey`. An ordinary sweep deletes old values in the same way.
So a trial beside a running original stopped, and so might a restored cluster whose old table was run again. The reverse does not happen: see [Z11](z11-objects-from-before-a-restore.md).

**Found by** an independent tester, as a lead, and then a test.

**Cause.** A restored table refers to the original's objects, and the original knows nothing of it.

**Fix.** Of a table and its copies, only one [owns](../../store/dynamo/owner.go) a bucket. The first to be served writes its ARN to `owners/BUCKET/CLUSTER.NUMBER`. The shards of any other stay down, and say what to do:
give the table a copy of the bucket, or delete that object if the owner has stopped for good. A sweep reads the object last of all, and deletes nothing unless its table is named. That holds for functions too.

Other clusters, and a cluster's other tables, have other objects, so they may share the bucket as before. A copy of the bucket has another name, and so no owner.
A table that is restored under its old name has the old ARN, and its original is gone. The handover is by hand, since no table's role may ask whether another table exists. The roles are as they were.

What the original deleted between the backup and the handover must still be [undeleted](../../docs/operate/aws.md#restoring-a-table), as in any restore. An older program neither looks for the owner nor names one, so an original that runs it still sweeps.
If a trial takes such a bucket first, the original is refused once it is upgraded, until the object is deleted.

**Cost.** A restore has one more step. A shard needs S3 in order to start. A sweep that finds garbage makes one more call. While a bucket has no owner, nothing is swept and routes' deletions wait, until any shard starts.

**Test.** `dynamo.TestTheOriginalsSweepLeavesARestoredTablesValues` and `shard.TestAShardStaysDownWhileItsBucketIsAnothers`, each of which failed without its half of the fix.
Also `dynamo.TestOnlyCopiesOfOneTableContendForABucket`, `dynamo.TestTheOwnerSweeps` and `e2e.TestATableAndItsCopyDoNotShareABucket`.

# Z28. A DynamoDB table that was refused kept the right one from its bucket

**Showed.** A bucket had no owner yet, and a start named an old copy or an empty table by mistake. That was refused. The right table's shards then stayed down, until the object under `owners/` was deleted.
The fix of [Z39](z39-two-tables-and-one-bucket.md) brought it in.

**Found by** an independent tester, on real processes.

**Cause.** A shard took the bucket before its table was judged.

**Fix.** It only looks at the owner before, and [takes](../../internal/shard/refusal.go) the bucket after. It still serves only once its table is the owner.

**Cost.** One more call to S3 as a shard starts.

**Test.** `shard.TestATableThatIsRefusedDoesNotTakeTheBucket`. In `TestAShardStaysDownWhileItsBucketIsAnothers` the first table must now pass its gate, in order to own the bucket.

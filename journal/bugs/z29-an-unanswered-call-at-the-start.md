# Z29. One unanswered call keeps a starting shard down on DynamoDB

**Showed.** Shards were restarted while S3 read requests and never answered them. Writes came back 7 to 10 s after S3 was well. The fix of [Z39](z39-two-tables-and-one-bucket.md) brought that in.
With DynamoDB silent too it took 12 s, which is older.

**Found by** an independent tester, on real processes. What is left was found by its fix's author.

**Cause.** A starting shard made one try at a time, and waited 10 s for S3 and 15 s for DynamoDB.

**Fix.** Its calls to S3, and its first to DynamoDB, get the 1.5 s that a worker's do, and are then made again. That cures a shard which starts during the fault.

**What that left.** If DynamoDB fell silent in the moment between that first answer and the shard's first count, the shard could still wait for 15 s.
Those calls stamp the table and claim the entry in code that every store shares, and a count waits long on purpose, so that an overloaded store is not made a dead one.

**Closed.** A shorter limit would have kept a shard from ever starting on a slow table. So the table's own code now repeats a patient caller's read or claim every 1.5 s, leaves the earlier tries open, and takes the first answer.
That replaced the loop around the first call. A write cannot be repeated so, and ends after 3 s. The wider test showed that this ended a shard which was stamping its table, so the stamp is now tried again.

**Cost.** A shard does not start while its calls to S3 always take over 1.5 s.

**Test.** `shard.TestAShardStartsThoughItsFirstCallIsNeverAnswered` and `TestAShardStartsThoughALaterCallIsNeverAnswered`.

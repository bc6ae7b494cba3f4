# Z29. One unanswered call keeps a starting shard down on DynamoDB

**Showed.** Shards were restarted while S3 read requests and never answered them. Writes came back 7 to 10 s after S3 was well. The fix of [Z39](z39-two-tables-and-one-bucket.md) brought that in.
With DynamoDB silent too it took 12 s, which is older.

**Found by** an independent tester, on real processes. What is left was found by its fix's author.

**Cause.** A starting shard made one try at a time, and waited 10 s for S3 and 15 s for DynamoDB.

**Fix.** Its calls to S3, and its first to DynamoDB, get the 1.5 s that a worker's do, and are then made again. That cures a shard which starts during the fault.

**Still open.** If DynamoDB falls silent in the moment between that first answer and the shard's first count, the shard can still wait for 15 s. Nothing is lost. No fix has been tried:
those calls stamp the table and claim the entry in code that every store shares, and a count waits long on purpose, so that an overloaded store is not made a dead one.

**Cost.** A shard does not start while those calls always take over 1.5 s.

**Test.** `shard.TestAShardStartsThoughItsFirstCallIsNeverAnswered`, and `TestAShardStartsThoughALaterCallIsNeverAnswered`, which is expected to fail.

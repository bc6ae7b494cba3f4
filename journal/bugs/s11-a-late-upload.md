# S11. An upload that came after its route's deletion could stay in S3 for ever

**Showed.** In a test: a writer uploads after the eraser's sweep, and dies before its write is refused. This is what [S8](s8-objects-of-a-deleted-route.md)'s fix had left.

**Found by:** not recorded.

**Cause.** S3 has no fence, and nobody looked at an erased record again.

**Fix.** Once an hour the first shard of each table lists the bucket's folders, and sweeps those of erased records. That also takes what routes left that were deleted before S8's fix.

**Cost.** A read of the table each hour for each record that has objects. Such an upload stays until that shard has run for an hour.

**Test.** `dynamo.TestAnUploadThatOutlivesItsRecordAndItsWriterIsSwept`, and `shard.TestTheFirstShardOfATableSweepsItsBucket`. Each fails with its part of the fix taken out.

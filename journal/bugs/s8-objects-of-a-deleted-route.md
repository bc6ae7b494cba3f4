# S8. A deleted route's objects stayed in S3 for ever

**Showed.** After a keeper had erased a record, all its objects were left, with the customers' details in them. This is also C9.

**Found by** the first search of `52f117e`.

**Cause.** Only every fourth claim started a sweep. The eraser's is not one, and none follows it. A sweep also kept the objects of rows that the head had overruled.

**Fix.** A read that finds an erased record empty sweeps it, and fails unless the sweep succeeds. The eraser reads until it finds nothing, so a
shard that dies meanwhile only makes it try again. A write that finds its record erased sweeps up its own upload.

What a worker leaves that dies between such a late upload and its write is [S11](s11-a-late-upload.md).

**Cost.** A deletion waits for S3, and does not end while that refuses to delete.

**Test.** `dynamo.TestAnErasedRecordLeavesNoObjects` and `steward.TestAnErasedRecordLeavesNothingInS3`.

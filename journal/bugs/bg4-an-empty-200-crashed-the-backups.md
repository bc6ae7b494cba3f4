# BG4. An answer of 200 with no result crashed the backups

**Found by** a model tester, who answered one UploadPartCopy so.

**Showed.** `backup --every` panicked. By reading, a shard took such an answer to a PUT for a stored slot, and to a deletion for done. So did the store on DynamoDB, for its objects.

**Cause.** S3 sends the status of a slow request before it knows the outcome. The SDK lets an answer that ends there pass as a success.

**Fix.** `s3url.DemandResults` fails each try whose answer lacks its result. All three of our S3 clients have it.

**Cost.** DeleteObjects is no longer quiet, so its answer repeats the keys.

**Tests.** `backup.TestAnAnswerWithNoResultIsTriedAgain` and `bucket.TestAnAnswerWithNoResultConfirmsNothing`.

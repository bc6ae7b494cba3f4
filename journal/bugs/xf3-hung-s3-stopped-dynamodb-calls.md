# XF3. While S3 hung, routes that needed only DynamoDB stopped too

A model tester had S3 answer nothing while large appends went on. Small holds on another route stopped for 11 s at a time.

**Cause.** Both services shared one limiter and one breaker. A read also kept its place among the reads while it waited for S3.

**Fix.** S3 has a sender of its own, and a read gives up its place before it fetches objects.

**Cost.** A process may have twice as many requests under way.

**Test.** `dynamo.TestCallsThatNeedNoObjectGoOnWhileS3Hangs`.

# XF3. While S3 hung, routes that needed only DynamoDB stopped too

A model tester had S3 answer nothing while large appends went on. Small holds on another route stopped for 11 s at a time.

**Cause.** Both services shared one limiter and one breaker. A read also kept its place among the reads while it waited for S3.

**Fix.** S3 has a sender of its own, and a read gives up its place before it fetches objects.

**Cost.** A process may have twice as many requests under way.

**Test.** `dynamo.TestCallsThatNeedNoObjectGoOnWhileS3Hangs`.

**A later gap of 10.6 s was probably not this bug.** It was seen once, on busy cores. We ran the same script on two cores, which the emulator shares, beside six spinning processes and the simulator:

| S3 | the longest gap in the holds, in two runs |
|---|---|
| hangs | 0.9 s, 1.9 s |
| is well | 14.4 s, 6.7 s |

So starved cores give such gaps with no fault, and a hang of S3 does not add to them. One further run had a gap of 59 s, which began as three more clusters started on those cores. Its log shows calls to the emulated DynamoDB taking seconds, and then timing out.
The first run's log was not kept.

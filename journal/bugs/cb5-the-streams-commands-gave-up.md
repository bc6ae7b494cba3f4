# CB1, CB5. `mayfly append` and `mayfly tail` gave up beside dead gateways, and on a slow link

**Showed.** With two gateways of five silent, and next to each other in the list, both commands failed (CB1). Over 720 kbit/s, neither got a file of 1.9 MB through (CB5).

**Found by** a model tester, on real processes.

**Cause.** Their client had the mistakes of [BE7](be7-an-answer-that-was-arriving-was-given-up.md) and [BJ5](be2-a-slow-watcher-got-old-maps.md). Each try had 15 s, whether its gateway was dead or its answer slow, and a call 30. An append was up to 1 MiB, which a gateway gives 10 s to arrive.

**Fix.** It shares the booking client's `balancer.Attempt`, and the commands ping their gateways. Appends begin at 64 KiB, and grow to what the link takes in a second.

**Cost.** A ping a second to each gateway, if there are several. A large input takes one or two appends more. A single line or value that takes the link over 10 s still fails, and so does a batch during which the link slows tenfold.

**Test.** `cli.TestAFileIsAppendedAndReadOverASlowLink` and `cli.TestTheCommandsPassGatewaysThatHaveVanished`, in `internal/streamapi/cli`.

# TD5. A resumed gateway made answered appends a second time

**Found by** a model tester, on real processes. An image of a gateway's memory was taken while 64 clients appended. All got 204, and the stream had each append once. After the image was resumed, 5 to 18 were there twice.

**Cause.** An op gets its ID only [as its batch leaves](../internal/streamapi/group.go), so the resumed gateway sends what it had queued under a new one.

**Not yet fixed.** [Limitations](../docs/limitations.md) has the remedy.

**Test.** `streamapi.TestAResumedGatewayAppendsNothingAgain` is expected to fail. Its image is only the gateway's queue.

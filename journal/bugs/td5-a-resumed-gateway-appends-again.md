# TD5. A resumed gateway made answered appends a second time

**Found by** a model tester, on real processes. An image of a gateway's memory was taken while 64 clients appended. All got 204, and the stream had each append once. After the image was resumed, 5 to 18 were there twice.

**Cause.** An op gets its ID only [as its batch leaves](../../internal/streamapi/group.go), so the resumed gateway sends what it had queued under a new one.

**Fix.** A gateway numbers its commands to each group, and draws a nonce for each. Each command ends with [a trail](../../internal/streams/trail.go) of the recent ones, and the group keeps the latest trail of each gateway.
Two runs from one image give some number two nonces. The group refuses the run that comes second, and that gateway exits. This needs no word from a hypervisor, and no clock.

| other option | why not |
|---|---|
| An ID from the connection, and the request's place on it | Each append would need a receipt of its own, for as long as an image may be kept. |
| Numbers alone, with no nonces | The resumed gateway may batch otherwise, and so use a number that the first never did. |
| Dropping ops whose client has hung up | A resumed machine learns that only later. |

**Cost.** About ten bytes in a command for each one that is in flight, and one more row written by each. It has not been measured. Each start of a gateway leaves a small row in each group, of 65,536 at most. Two gateways that draw the same one of those go unchecked.
Version 2 of the machine has one more verb.

**Tests.** `streamapi.TestAResumedGatewayAppendsNothingAgain`, whose image is now the gateway's trail as well as its request, and `streams.TestAGroupFollowsOneRunOfEachSender`. The tester's script passes its six attempts.

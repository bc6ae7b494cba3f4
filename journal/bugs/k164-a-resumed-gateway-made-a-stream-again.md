# K164. A resumed gateway made a deleted fork or long stream again

**Found by** a model tester, by reading. A package test shows it. It has not been staged on real processes.

**Cause.** [TD5](td5-a-resumed-gateway-appends-again.md)'s trail was on appends and short creations, but not on a creation of over 120 KB, nor on any step of a fork.

**Fix.** A long creation has it too, and a fork's claim now goes in a batch, which has it. A fork's last step has no room for one, and needs none, since its claim can be taken only once.

**Cost.** A fork may wait 2 ms for its batch.

**Test.** `streamapi.TestAResumedGatewayBringsBackNoDeletedStream`.

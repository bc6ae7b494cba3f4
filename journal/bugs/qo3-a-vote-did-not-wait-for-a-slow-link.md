# QO3. A vote no longer waited for a machine with a slow link

**Found by** a model tester, as [QO1](qo1-a-stutter-cost-a-machine-its-time.md) was. It was never released.

**Showed.** A bystander's answers have long taken over 50 ms, and it alone knows that the rest have gone back. A busy shard answered a vote in all 32 stories, against none before [QD1](qd1-one-bad-machine-held-up-every-call.md)'s fix.

**Cause.** A census gives such a machine 20 ms, and a canvass 50 after the last answer. But under load the answers to censuses had kept each canvass open for 250 ms, and that had heard it.

**Fix.** A canvass gives 250 ms to each machine whose last answer to one was late. One that lets those pass is not waited for again, so a dead machine costs no more.

**What is left.** The first canvass after a link has become slow takes that machine for a dead one. Its answer still stops the shard. That is the manual's rule, and part of [N4](n4-memory-goes-back.md). To close it, the first votes after each death would wait 250 ms.

**Test.** `rollback.TestACriticalCallWaitsForAMachineWithASlowLink`.

# QM4. A harmless call is held back after leaders have died beside it

**Open.** It is as old as the fix of [K121](k121-a-call-that-ends-its-worker.md).

**Showed** in one fresh seed of 700, in which 17 leaders came and went in 16 s. One release of a booking was on trial alone as three of them were lost. Ten seconds after the faults, a new call to release that booking was still not sent, while all others were answered.

**Cause.** A group client cannot tell a call that ends its leader from one that was only there. The third failed trial bars a command for 19 s, and the fourth for 60, with up to half as much again.

**Why it is not fixed.** A shorter bar has a fatal call end a worker every few seconds. To tell the two apart, a worker or its launcher would have to say in which call it ended.

**Test.** `sim.TestACallThatLeadersDiedBesideIsSoonAnswered` is expected to fail.

# QO1. A machine that stuttered lost its time in every census

**Found by** a model tester, who ran the same simulated stories before and after the fix for [QD1](qd1-one-bad-machine-held-up-every-call.md). It was never released.

**Showed.** A bystander runs for 10 ms in every 80, and alone knows that the rest have gone back. A call was answered in 12 stories of 16, against 1 before.
Two seconds after its last pause, one answer of 40 ms hid what it knew in all 16, against none.

**Cause.** Its delays added up, and it then had 20 ms for 100, until five seconds after the last. That was a new wait which ran out in a call's favour.

**Fix.** That rule is gone. Only three late answers in a row shorten a machine's time, and one prompt answer restores it.

**Cost.** Beside such a machine a call waits out its pause, for up to 100 ms. `TestOneBadMachineCostsACallOnlyItsOwnWait` now allows that.

**What was left.** Rounds overlap, so one stall made three late answers in a row. On a slow or lossy network the next stall could begin before a prompt one came. [A stall now counts once](../decisions/steady-census.md#what-the-first-version-gave-away).

**Tests.** `rollback.TestAMachineThatStuttersKeepsItsTimeInACensus` and `TestOneStallCostsAMachineNoneOfItsTime`.

# TE6. The default state machine was one that no group had run

**Found by** a model tester, on real processes. A program dropped its unused first machine, and new routes never served.

**Cause.** SM13's fix lists the program's first machine for good.

**Fix.** A creation passes over that machine if the program lacks it and no entry has it.

**Cost.** None. The machine's version is still that of when it was listed, until an upgrade raises it.

**Tests.** `TestAMachineThatWasDroppedUnusedIsNotTheDefault`.

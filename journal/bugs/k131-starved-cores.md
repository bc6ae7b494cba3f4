# K131. On starved cores, recoveries and answers are late (not fixed)

**Found by** a model tester, in [the independent check](../measurements/independent-check.md). With a load of 200 to 800 on 28 cores, or on four shared ones, recoveries took up to 44.7 s and calls up to 12.7 s.

**Cause.** Starvation is inferred: the same faults [keep their limits with cores to spare](../measurements/starved-check.md).

**Fix.** None. A process that gets no core cannot keep a limit of time, so this is a fault that has not stopped. [O7](o7-restart-of-a-busy-machine.md) and [A402](a402-a-restart-reads-whole-logs.md) are the part that less work at a restart could shorten.

**Test.** Only those of O7 and A402.

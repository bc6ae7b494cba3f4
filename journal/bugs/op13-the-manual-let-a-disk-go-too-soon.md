# OP13. Step 5 of "Replace a disk" passed while nothing could refill

**Found by** a model tester, on real processes. With the launcher down, no route was "serving, but" in trouble, since none was serving.

**Cause.** As for [MV12](mv12-status-called-a-refill-over.md).

**Fix.** The step is `mayfly refilled`.

**Cost.** None.

**Test.** `TestTheManualWaitsForARefill` stages it on real processes, with the command that it reads from the manual.

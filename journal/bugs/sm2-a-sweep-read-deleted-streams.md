# SM2. After many small streams were deleted, no source was freed

**Found by** a model tester, on real processes. It took 3,000 streams of 30 KB in one group.

**Cause.** A scan ended only at the next living key. So the one for claims walked all the dead rows that follow them, read over 32 MiB, and failed. The error was dropped.

**Fix.** The streams' scans see deleted keys too, and end at the first key of either kind beyond their prefix. The rows of finished chores are deleted as a range. Failures show, with the [sweeps that need no caller](op2-nobody-swept-an-idle-group.md).

**Cost.** None.

**Tests.** `TestASweepReadsNoDeletedStreams`.

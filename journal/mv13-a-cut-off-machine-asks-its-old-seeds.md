# MV13. A machine that was cut off never finds the new seeds

**Found by** a model tester, on real processes. All five seeds were replaced while a gateway's machine was cut off. A minute after its link came back it was still `dead`, and its calls timed out.

**Cause.** `Member.Watch` asks only the seeds that it knows. The new ones do call, but `noteCaller` passes over a caller that is on the machine's list.

**Not yet fixed.** `instance.TestAMachineThatWasCutOffFindsTheNewSeeds`, expected to fail.

**Test.** `Watch` could ask around while most seeds are silent, as `Join` does.

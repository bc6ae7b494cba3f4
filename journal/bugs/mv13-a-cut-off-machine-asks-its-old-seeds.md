# MV13. A machine that was cut off never finds the new seeds

**Found by** a model tester, on real processes. All five seeds were replaced while a gateway's machine was cut off. A minute after its link came back it was still `dead`, and its calls timed out.

**Cause.** `Member.Watch` asks only the seeds that it knows. The new ones do call, but `noteCaller` passes over a caller that is on the machine's list.

**Fix.** A machine that is no seed calls back any other that names a newer list, unless that is one of its seeds. The new seeds call it, whether it counts as dead or not.

**Cost.** None that we know of.

**Test.** `instance.TestAMachineThatWasCutOffFindsTheNewSeeds`.

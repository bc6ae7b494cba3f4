# M8. Writes wait while a record that the majority needs is copied

**Open.**

**Showed.** In the simulator. Two nodes missed 3 MB, and then two of the others lost their disks. With the workers' bandwidth cut to make that as if a gigabyte were missing, a write waited 32 s. Nothing was lost.

**Cause.** Only one record has all that was saved. A follower acknowledges an entry only once it has everything before it, and a write needs three.

**Fix.** None was built. The followers could acknowledge new entries ahead of their copy. But a write that three records had confirmed would then be lost with the one disk that has what
comes before it, and [promise 1](../docs/promises.md#1-an-acknowledged-write-is-never-lost) rests on each of the three being whole. No copy can be quicker than its link.

**Cost.** None.

**Test.** `sim.TestARouteWritesWhileItsMajorityIsCopied`, which is expected to fail.

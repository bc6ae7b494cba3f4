# TS5. A wiped trial machine joins an original that has not run since it was copied, and every disk is condemned

**Found by** a model tester, on real processes. It is [TM1](tm1-a-wiped-trial-machine-condemned-every-disk.md), but the machine is there when the original first starts again.

**Cause.** Its landmark knows of runs that began exactly where the original's disks end, so those have plainly missed work.

**No fix is safe.** Take two runs.

1. The folders are copied, the copy sells a seat as a trial, and its folders are deleted. The original starts with one of those machines.
2. The folders are copied to move the cluster, which sells that seat to a customer, and then loses its folders. The old machines start with one of the new.

Every byte is the same. The second has lost most disks, and a machine that answers knows it, so it must not serve. Only the operator knows which it is.

**Test.** `progress.TestAnOriginalStartsBesideAMachineThatRanItsCopy` is expected to fail.

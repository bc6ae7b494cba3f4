# TS8. A restore in place never opened if only joined machines were left

**Found by** a model tester, on real processes.

**Cause.** The seeds had only their file's list. They called back a machine with a newer one only once they had a cluster.

**Fix.** Those that are restored in place now do so too. It costs nothing.

**Left.** The tester's script still fails, one step later. Its joined machines have no keeper, so with every seed's folder lost, their disks are refused: that is XA1. With the new `--cluster-id` on those machines, the cluster opened, and had its sale.
With a keeper on one of them, it opened unaided in one run of two. In the other, a seed's empty shard began to count before that machine was heard, and was then refused as another copy's. That was [WN1](wn1-an-empty-disk-counted-too-soon.md).

**Test.** `e2e.TestARestoreInPlaceTakesInJoinedMachinesThatNoSeedRemembers`. Two of its checks were dropped because of WN1, which was wrong, and are back.

# XA1. Two lost disks make an intact third count as a copy

**Found by** a model tester, on real processes. A shard restarted while two of five machines were off. After a power cut the other two came back empty. The shard's disk, which had the only copy of a sale, was refused, and no route served.

**Cause.** A new run counts once one other witness has saved it. `progress.Judge` wants another witness to know of the run, and all who did have lost their folders.

**A fix was tried, and undone.** A disk kept the names of the witnesses that saved its run before it counted. The fix let it serve unvouched if its own folder knows the run, every seed has answered, some witness remembers nothing of the shard, and none of those named remembers anything.
To let any empty folder vouch would have been simpler, and would have let in a disk from a trial of the cluster.

A model tester then [sold a seat twice](tp3-a-reverted-machine-vouched-for-itself.md) by it.

**No fix is safe.** D and E are off, A's shard restarts, and A, B and C serve until a time T. Take two runs.

1. The power fails at T. B and C come back empty, beside A, D and E.
2. A's whole machine is snapshotted at T, and the three sell a seat. The power fails, A is reverted, and B and C come back empty.

A has the bytes of T in both, D and E heard nothing in either, and B and C have nothing. So whatever serves in the first sells that seat again in the second, and the disk waits for an operator.
Without the restart, D and E know of A's run and it does serve, which is a case of [N1](n1-all-who-knew-went-back.md). A fix would widen that loss to end a stop.

**Tests.** `progress.TestAnIntactDiskServesThoughTheWitnessesOfItsLastRunAreLost` and `TestAnIntactDiskServesThoughTheWitnessesOfItsLastRunGoBack`, both expected to fail.

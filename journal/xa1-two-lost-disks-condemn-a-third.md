# XA1. Two lost disks make an intact third count as a copy

**Found by** a model tester, on real processes. A shard restarted while two of five machines were off. After a power cut the other two came back empty. The shard's disk, which had the only copy of a sale, was refused, and no route served.

**Cause.** A new run counts once one other witness has saved it. `progress.Judge` wants another witness to know of the run, and all who did have lost their folders.

**A fix was tried, and undone.** A disk keeps the names of the witnesses that saved its run before it counted. The fix let it serve unvouched if its own folder knows the run, every seed has answered, some witness remembers nothing of the shard, and none of those named remembers anything.
To let any empty folder vouch would have been simpler, and would have let in a disk from a trial of the cluster.

A model tester then [sold a seat twice](tp3-a-reverted-machine-vouched-for-itself.md) by it. No process can tell this case from that one, so the disk waits for an operator again.

**Tests.** `progress.TestAnIntactDiskServesThoughTheWitnessesOfItsLastRunAreLost` and `TestAnIntactDiskServesThoughTheWitnessesOfItsLastRunGoBack`, both expected to fail.

# XA1. Two lost disks make an intact third count as a copy

**Found by** a model tester, on real processes. A shard restarted while two of five machines were off. After a power cut the other two came back empty. The shard's disk, which had the only copy of a sale, was refused, and no route served.

**Cause.** A new run counts once one other witness has saved it. `progress.Judge` wants another witness to know of the run, and all who did have lost their folders.

**Fix.** A disk keeps the names of the witnesses that saved its run before it counted. It may serve unvouched if its own folder knows the run, every seed has answered, some witness remembers nothing of the shard, and none of those named remembers anything.
To let any empty folder vouch would have been simpler, and would have let in a disk from a trial of the cluster.

**Cost.** A new member in the shard's count. If those named come back with old folders, not empty ones, the disk is still refused: a trial on those three machines leaves the same bytes.

**Tests.** `progress.TestAnIntactDiskServesThoughTheWitnessesOfItsLastRunAreLost` and `TestAnEmptyFolderVouchesForNoCopy`.
The case of old folders is still open: `progress.TestAnIntactDiskServesThoughTheWitnessesOfItsLastRunGoBack` is expected to fail.

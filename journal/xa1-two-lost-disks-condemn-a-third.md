# XA1. Two lost disks make an intact third count as a copy

**Found by** a model tester, on real processes. A shard restarted while two of five machines were off. After a power cut the other two came back empty. The shard's disk, which had the only copy of a sale, was refused, and no route served.

**Cause.** A new run counts once one other witness has saved it. `progress.Judge` wants another witness to know of the run, and all who did have lost their folders.

**Not yet fixed.** `progress.TestAnIntactDiskServesThoughTheWitnessesOfItsLastRunAreLost`, expected to fail.

**Test.** A run could note which witnesses saved it, or count only once three have. Neither has been tried.

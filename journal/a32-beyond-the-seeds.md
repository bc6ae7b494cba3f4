# A32. A machine that is no witness hears only of the seeds' shards

**Open.**

**Showed.** In a test. Every witness goes back, and so does a shard's machine that is no seed. A launcher's machine has stayed up, and that shard's old disk is let in. The seeds' disks are
[found out](a31-a-bystander-knew.md), so the catalog stops, but a route with most of its records on other shards does not. By reading, the seeds' are missed too if that machine comes late,
or if they go back by less than the five seconds that it takes to hear from each.

**Cause.** Only witnesses hear of every shard.

**Fix.** None yet, though one is possible: every machine could be a witness. Each shard would then call each machine every second, and each that starts would ask them all, which grows with the square of
the cluster. It needs a short digest of all the histories that the seeds hand on, and we have not built that.

**Test.** `progress.TestAShardBeyondTheSeedsGoesBackWithEveryWitness`, which is expected to fail.

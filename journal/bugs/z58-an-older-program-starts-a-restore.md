# Z58. A restored cluster waits for an operator if an older program starts it

**Showed.** A restored cluster on PostgreSQL was stopped, and one seed went back to `552bef5` and started first. The others would not join it. With the new program again it stayed out, and their shards waited to hear from it.

**Found by** an independent tester, on real processes.

**Cause.** An older program draws an instance without a lineage, and leaves a folder that looks like the original's.

**Tried.** Letting the others follow such an instance if it has a date of restore. That lost a booking: see [Z56](z56-a-trial-joined-a-left-out-seed.md). Comparing dates cannot tell either: each machine has its own, and an older program takes any that it hears.
So the cluster refuses. Give that seed this program and a new data folder.

On disks, keep its folder: the others follow it ([Z70](z70-parted-on-disks.md)), though machines without shards wait until some seed has this program. The lineage changes, so library clients must dial again.

**Test.** `instance.TestASeedThatAnOlderProgramStartedRejoinsItsRestoredCluster`, which was expected to fail.

**Closed.** There are no lineages any more, and an older program refuses the data folder, whose format is now 4. So it cannot start the cluster. Test: `e2e.TestProgramsOfTwoProtocolsRefuseEachOther`. See [A restore makes a new cluster](../decisions/new-cluster.md).

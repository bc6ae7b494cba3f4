# ZH2. Workers that had lost a shard which nearly all had lost were moved to its machine (fixed in part)

**Found by** `sim.TestOneMachineThatLosesLongPacketsStopsNoRoute`, when other changes had shifted its seeds. It is a remainder of [PR1](pr1-one-wrong-mtu.md): in 4 of 256 seeds a write waited over 5 s.

**Cause.** Every sound host had lost the bad machine's shard. Whenever one of a crew's routes was electing, the keeper held that against them all, and the bad machine seemed best. Two or three workers were moved there.

**Fix.** A worker is not moved for a shard that most hosts have lost, unless a route that is down has no vote to spare. Ranking the hosts by that same condition, and moving as before, left three of the four seeds late.

**Cost.** If only a minority of hosts reach a shard, its nodes may stay out for up to four minutes while their routes serve.

**A second fix.** Two seeds of 700 were still late. The first hosts to notice the shard's loss look like a few, so two workers were moved to the bad machine within 0.4 s. While its routes do without a shard that two hosts have lost, a crew's workers now move one at a time, 4.4 s apart. That left one seed of 1,600. Spacing all such moves, whoever had lost the shard, made `sim.TestACrewIsMovedInTimeFromThatMachineOnASlowNetwork` late.

**What is left.** One worker is on the bad machine already, and another is sent there. Once the crew is down, every sound host counts as having lost a shard that it needs, so successors go to the bad machine too, even just after one has fallen silent there. All such seeds are of those without a catalog, whose failing launches give every host a score.

**Tests.** The same, whose seed 6 failed, and `keeper.TestWorkersThatLoseAShardAreMovedOneAtATime`. For what is left, `sim.TestNoWriteIsEverLateBesideAMachineThatLosesLongPackets` is expected to fail.
It searched up to 2,000 seeds, which could take six minutes and would now often find none. Its workers last 15 s instead of an hour, and 7 seeds of 120 are late.

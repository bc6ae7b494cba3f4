# ZH2. Workers that had lost a shard which nearly all had lost were moved to its machine (fixed in part)

**Found by** `sim.TestOneMachineThatLosesLongPacketsStopsNoRoute`, when other changes had shifted its seeds. It is a remainder of [PR1](pr1-one-wrong-mtu.md): in 4 of 256 seeds a write waited over 5 s.

**Cause.** Every sound host had lost the bad machine's shard. Whenever one of a crew's routes was electing, the keeper held that against them all, and the bad machine seemed best. Two or three workers were moved there.

**Fix.** A worker is not moved for a shard that most hosts have lost, unless a route that is down has no vote to spare. Ranking the hosts by that same condition, and moving as before, left three of the four seeds late.

**Cost.** If only a minority of hosts reach a shard, its nodes may stay out for up to four minutes while their routes serve.

**What is left.** One seed of the 256 still waits 8 s. There the workers are moved for getting no votes, and that was not traced. All four seeds are of those without a catalog, whose failing launches give every host a score.

**Test.** The same, whose seed 6 failed. For what is left, `sim.TestNoWriteIsEverLateBesideAMachineThatLosesLongPackets`, which is expected to fail, and today does so in seed 102.

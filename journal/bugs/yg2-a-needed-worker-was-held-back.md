# YG2. A worker that a rejoin needed was held back as a spare

**Found by** seed 1191 of `sim.TestSeeds`, once our own Raft had changed what the seeds draw. The code is older than that. A route was still down 5 s after its faults had ended.

**Cause.** While workers start slowly, a keeper lets the quorums start first, and gives 2.2 s more to a slot whose worker may only be paused.
The route had four workers, so its fifth counted as a spare. But two records were suspect, and it could not serve without the fifth.

**Fix.** That wait does not apply to a crew that is down with a suspect record.

**A wrong guess.** A late worker had answered old roll calls, which the keeper took for congestion, and which lengthened that wait. We first bounded each answer by its worker's age. The seed still failed, so that was taken out.

**Test.** `keeper.TestAWorkerThatARejoinNeedsIsNotHeldBack`, with the guard `worker-that-a-rejoin-needs-is-no-spare`.
The first fix has since given way to [the order of places](../decisions/one-order-of-places.md), in which every slot that a rejoin needs is pressing.

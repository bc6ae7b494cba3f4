# L11. A leader that had lost its peers and their shards held up their rejoins for seven seconds

**Showed.** In one random seed, 700005133 of the time. As a story it took 6.5 to 8.1 s in 100 seeds of 100: the leader's machine keeps only its
keeper and its own shard, and two other shards restart.

**Found by** the simulator.

**Cause.** The rejoins need that node, so its worker must be moved. But a leader reads no other record, so it learned of its dead links only once it
had resigned, stood back, and lost two campaigns. Its successor then waited for a handover that it could not ask for, since
[L8](l8-deaf-predecessor.md) released it only if the lost shard was the node's own.

**Fix.** A leader that resigns reads its peers' terms at once, as in [L6](l6-deaf-worker.md). And while a group is down, the keeper releases the
successor of a worker that has lost any shard. The first alone left 5.4 to 5.9 s, and both 3.0 to 3.4 s. Neither bears on safety.

**Cost.** Five small reads for each resignation.

**Test.** `sim.TestAWorkerThatHasLostItsPeersHoldsUpNoRejoin`.

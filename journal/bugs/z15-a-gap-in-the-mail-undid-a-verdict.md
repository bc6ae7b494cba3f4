# Z15. A gap in a worker's mail made the keeper doubt a dead link that it had already found

**Showed.** In the simulator's seed 493, once the last fix for [A24](a24-only-others-know.md) had reshuffled it. One shard kept restarting, a machine with two of the route's workers lost its links to all the shards,
and 5% of all packets were lost. The route had no leader for five seconds, and the keeper moved neither worker.

**Found by** the simulator.

**Cause.** After 1.5 s the keeper had found one worker's links to three shards dead. The link to its own shard, which calls for a move, was 0.2 s short of that. Then a packet was lost several times, and held up that machine's mail for 1.4 s.
The keeper takes such a gap for a partition, after which a worker may need three seconds to reconnect. So it dropped its verdict, and began to watch again.

**Fix.** A gap [excuses](../../internal/keeper/worker.go) no worker whose link to a healthy shard had been found dead while its mail still came. The seed's write is now answered after 3.9 s.
A gap that begins before any such verdict still starts the watch again, since that is just how a partition looks. [A442](a442-a-gap-before-the-verdict.md) has since narrowed that.

**Cost.** A worker with a dead link to a peer's shard may be moved needlessly when a partition heals.

**Test.** `keeper.TestAGapInTheMailExcusesNoWorkerThatWasCutOffBefore`.

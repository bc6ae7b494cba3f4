# L62. A few quick calls kept a long replay on a slow shard

**Showed.** `sim.TestALongReplayIsNotLeftToASlowShard` failed when its seeds were reshuffled. In 5 seeds of 300 a write took over five seconds, and up to 6.4. At `552bef5` it was 1.

**Found by** the simulator.

**Cause.** A leader's fetches count as progress unless its shard is three times slower than a majority's. Both latencies are those of a few calls, so that verdict came and went. Each time that it went, one fetch wiped out the whole debt, and the leader stayed for another second.

**Fix.** The verdict [stands for 0.9 s](../../internal/node/watchdog.go). None of 400 seeds is late now, and the longest takes 4.7 s. Much of that goes by before the followers' figures show that their shards are quick again.

**Cost.** A replaying leader whose shard seems slow twice within a second may resign where it stayed.

**Tests.** `node.TestAFewQuickCallsWipeOutNoDebt` fails if the verdict does not stand. `sim.TestAFewQuickCallsKeepNoReplayOnASlowShard` fails if there is no verdict. Its replay is long by a costly state machine, since [none waits for flushes](l71-a-leader-whose-copies-lagged.md).

# TZ2. At full launchers, a restart of the shards is late if one disk comes back empty

**Found by** a model tester, in one run on real processes. With two of five launchers stopped, all shards lost power, and one came back empty. Nine routes wrote after 6.2 to 8.3 s, against 1.6 to 1.8 s with every disk whole.

**Cause.** The fix of [MV8](mv8-shards-restart-at-full-launchers.md) stores no term in a lost record. So each route needs a worker there, and the keeper takes five seconds to share out the places.

**Open.** Two options were rejected by reading, and neither was run.

- The keeper could store the term in lost records too. But a rejoin takes that term as proof that the record's worker has [stored its memo](../../internal/node/rejoin/savedtails.go). A worker that the keeper does not hear may be the last to know of a write.
- The keeper could dismiss crews sooner. Duplicates and predecessors fill the launchers for that long too, and each round would still take a worker's start.

**Test.** `sim.TestShardsRestartInTimeAtFullLaunchersWithAnEmptyDisk`, expected to fail: four of eight routes have no answer after 5 s. With room for all, none is late.

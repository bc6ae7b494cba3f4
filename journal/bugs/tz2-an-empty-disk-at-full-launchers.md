# TZ2. At full launchers, a restart of the shards is late if one disk comes back empty

**Found by** a model tester, in one run on real processes. With two of five launchers stopped, all shards lost power, and one came back empty. Nine routes wrote after 6.2 to 8.3 s, against 1.6 to 1.8 s with every disk whole.

**Cause.** The fix of [MV8](mv8-shards-restart-at-full-launchers.md) stores no term in a lost record. So each route needs a worker there, and the keeper took five seconds to share out the places.

**Fix.** The keeper now learns which records it cannot stand in for. For its first five seconds, a crew needs a worker only there, where it used to want one in every slot. So each free place completes a route,
and that route then has a worker to spare for the next. Spare workers go after 1.3 s, and not 2.2. See [the order of places](../decisions/one-order-of-places.md).

**What is left.** The routes take turns at the spare places, so many routes with very few such places still take several rounds.

Two options were rejected by reading, and neither was run.

- The keeper could store the term in lost records too. But a rejoin takes that term as proof that the record's worker has [stored its memo](../../internal/node/rejoin/savedtails.go). A worker that the keeper does not hear may be the last to know of a write.
- The keeper could dismiss crews sooner. Duplicates and predecessors fill the launchers for that long too, and each round would still take a worker's start.

**Test.** `sim.TestShardsRestartInTimeAtFullLaunchersWithAnEmptyDisk`. Before, four of eight routes had no answer after 5 s.

# MV8. At full launchers, a restart of the shards keeps routes down

**Found by** a model tester, on real processes. With two of five launchers stopped, all shards restarted. The first routes wrote after 7 s, and the last after up to 23 s.
The test found worse in the simulator: with under two places beyond a majority of each route, the last route was still down after 80 s.

**Cause.** Each route needs all five workers to rejoin. The keeper waits five seconds before it sees a shortage, and then completes a few crews in each round.

**Fix.** Passing the places on sooner would still take a worker's start for each round, and cannot help with under two to spare. But the two missing workers are needed only to store a term.
So the keeper [does that for them](../../internal/keeper/unstaffed.go): it claims the record, reads it, and writes the highest term of the group, as a worker would that then died. It does so only while launchers are full, the route is down, and a majority of its workers wait.

**Cost.** The keeper reads two logs for each such route. A launch that was already waiting bids one higher.

**Test.** `sim.TestShardsRestartInTimeAtFullLaunchers`, now with no place to spare too.

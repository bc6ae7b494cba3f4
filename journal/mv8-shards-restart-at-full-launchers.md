# MV8. At full launchers, a restart of the shards keeps routes down

**Found by** a model tester, on real processes. With two of five launchers stopped, all shards restarted. The first routes wrote after 7 s, and the last after up to 23 s.
The test found worse in the simulator: with under two places beyond a majority of each route, the last route was still down after 80 s.

**Cause.** Each route needs all five workers to rejoin. The keeper waits five seconds before it sees a shortage, and then completes a few crews in each round.

**Not yet fixed.** `sim.TestShardsRestartInTimeAtFullLaunchers`, expected to fail.

**Test.** Places could be passed on as soon as a crew is known to be suspect, or `safe-to` could demand room for every worker.

# S14. With L6's fix, a group that had no leader used up a slow database's connections

**Showed.** With 1.2 s added to each of PostgreSQL's answers, two routes made 15 holds in a minute, where they had made 32 before that fix (one run each, and runs differ widely).
In the simulator, with three routes, 11 connections a shard and the leaders killed, 11 seeds of 20 had a write that waited a minute. Without L6's fix none had.

**Cause.** Each node whose campaigns had failed read all five records every second. That is five calls a second to each shard for each group, and 12 connections carry ten. The votes were refused.

**Fix.** A node leaves eight store calls' time after it last heard a leader, and between two rounds. On a usual store that is less than the second. Two seeds of those 20 now wait a minute:
the pool is too small with or without these reads, which is [S15](s15-a-pool-that-runs-out.md).
The real routes made 31 and 32 holds in a minute (two runs).

**Cost.** On a slow store, a rejoin that waits for a deaf worker takes up to eight calls longer.

**Test.** `sim.TestAGroupWithNoLeaderLeavesASlowStoreItsConnections`.

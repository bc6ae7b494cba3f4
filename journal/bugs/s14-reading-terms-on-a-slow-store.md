# S14. With L6's fix, a group that had no leader used up a slow database's connections

**Showed.** With 1.2 s added to each of PostgreSQL's answers, two routes made as a rule fewer holds than before that fix. Runs differ widely: see the table.
In the simulator, with three routes, 11 connections a shard and the leaders killed, 11 seeds of 20 had a write that waited a minute. Without L6's fix none had.

**Found by:** not recorded.

**Cause.** Each node whose campaigns had failed read all five records every second. That is five calls a second to each shard for each group, and 12 connections carry ten. The votes were refused.

**Fix.** If store calls take over 300 ms, a node leaves twelve calls' time after it last heard a leader, and between two rounds. The figures here were taken with eight. Two seeds of those 20 then waited a minute:
the pool is too small with or without these reads, which is [S15](s15-a-pool-that-runs-out.md).

[A16](a16-a-look-held-up-the-count.md)'s count also keeps one connection busy on such a server, so five shards now have 13 each, and not 12.

| holds in a minute, on real processes | runs |
|---|---|
| before L6's and A16's fixes | 32, 43, 43, 50, 55 |
| with them | 15, 20, 50 |
| and fewer reads | 31, 32 |
| and 13 connections | 6, 43, 45, 49 |

**Cost.** On a slow store, a rejoin that waits for a deaf worker takes up to twelve calls longer. Five shards take 65 of a server's connections, where they took 60.

**Test.** `sim.TestAGroupWithNoLeaderLeavesASlowStoreItsConnections`.

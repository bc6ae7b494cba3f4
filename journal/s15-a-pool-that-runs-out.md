# S15. A slow PostgreSQL stopped routes, though it answered within 1.5 s

**Partly fixed.** What is left is a [known issue](../README.md#known-issues).

**Showed.** With 1.2 s added to each answer, two routes had gaps of up to 20 s, and once of over 40 s. With 1.4 s they decided nothing. The code from before these fixes had gaps of over 20 s too, and decided as little at 1.4 s. They were back within two seconds of the server's speed.

**Cause.** A shard has 12 connections besides the one that its count takes, and those then carry ten calls a second. Two routes, the catalog and the keeper asked for fifteen, and for more once calls were refused.
A call may also wait 250 ms for a connection, so one of 1.4 s that has waited ends after its caller has gone.

**Fix.** Once eight transactions in a row have taken over 100 ms, the calls that are waiting [share the next](../store/postgres/share.go). Those begin at even intervals, so that a connection is always about to come free.
Claims share their own, and take their locks in the order that writes do. On real processes, with one client a route and a proxy that delays each answer, each route saved so many writes in 25 s:

| routes | delay | before | now |
|--:|--:|--:|--:|
| 2 | 1.2 s | 2 and 6 | 18 |
| 2 | 1.4 s | 1 and 0 | 15 |
| 2 | 1.45 s | not run | 0 |
| 10 | 0.5 s | 9 to 19 | 43 to 45 |
| 10 | 1.2 s | 0 | 19 |

Slow commits hold their locks, which a late answer does not. So that was tried too, with a trigger that sleeps at each commit, and ten routes. At 0.8 s each saved 16 or 17 writes in 15 s, against 11 to 15 before.
At 0.6 s, with every worker killed, all were back in 14 s, and before not within 40 s. The server logged no deadlock.

**What is left.** A call waits up to a thirteenth of the server's time for its turn. In the simulator, 1.40 s elects in time and 1.43 s does not, with 3 routes or 30. On real processes, three routes whose workers had all been killed took [50 s at 1.4 s](s18-a-claim-takes-two-calls.md). To wait for nothing, a call
needs a connection of its own, or must be sent behind another on the same one. That would help with a distant server, but double the wait where it is the commits that are slow. We have not built it.

**Cost.** On a slow server, that wait, and one error fails all the calls of a transaction. On a quick one, nothing.

**Test.** `postgres.TestASlowServerCarriesMoreCallsThanItHasConnections` and `TestConformanceOfSharedTransactions`, on a real server. `sim.TestASlowDatabaseStillElects`, whose model of the pool now shares too.
`sim.TestADatabaseAtTheEdgeOfTheTimeoutStillElects` is expected to fail.

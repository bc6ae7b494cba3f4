# S15. A slow PostgreSQL stopped routes, though it answered within 1.5 s

**Showed.** With 1.2 s added to each answer, two routes had gaps of up to 20 s, and once of over 40 s. With 1.4 s they decided nothing. The code from before these fixes had gaps of over 20 s too, and decided as little at 1.4 s. They were back within two seconds of the server's speed.

**Found by:** not recorded.

**Cause.** A shard has 12 connections besides the one that its count takes, and those then carry ten calls a second. Two routes, the catalog and the keeper asked for fifteen, and for more once calls were refused.
A call may also wait 250 ms for a connection, so one of 1.4 s that has waited ends after its caller has gone.

**Fix.** Once eight transactions in a row have taken over 100 ms, the calls that are waiting [share the next](../../store/postgres/share.go). Those begin at even intervals, so that a connection is always about to come free.
Claims share their own, and take their locks in the order that writes do. On real processes, with one client a route and a proxy that delays each answer, each route saved so many writes in 25 s:

| routes | delay | before | with sharing |
|--:|--:|--:|--:|
| 2 | 1.2 s | 2 and 6 | 18 |
| 2 | 1.4 s | 1 and 0 | 15 |
| 2 | 1.45 s | not run | 0 |
| 10 | 0.5 s | 9 to 19 | 43 to 45 |
| 10 | 1.2 s | 0 | 19 |

Slow commits hold their locks, which a late answer does not. So that was tried too, with a trigger that sleeps at each commit, and ten routes. At 0.8 s each saved 16 or 17 writes in 15 s, against 11 to 15 before.
At 0.6 s, with every worker killed, all were back in 14 s, and before not within 40 s. The server logged no deadlock.

That left the wait for a turn, of up to a thirteenth of the server's time, so that from about 1.4 s a call still ended after its caller had gone. The timeout had no room for it.
Now a caller [waits 375 ms longer](../../store/remote/conn.go), unless the last call that succeeded on its connection was quick. And the shard gives a claim, which is [two calls](s18-a-claim-takes-two-calls.md), twice that whole time: it had 3 s.
On real processes, with one run of each:

| | routes | delay | writes a route | all write again after every worker is killed |
|---|--:|--:|--:|--:|
| `552bef5` | 3 | 1.47 s | 0 in 20 s | not in 35 s |
| now | 3 | 1.47 s | 4 to 9 in the same 20 s | 21 s |
| now | 3 | 1.49 s | 19 or 20 in 30 s | 25 s |
| now | 10 | 1.47 s | 19 or 20 in 30 s | 18 s, and one in 25 s |

Every acknowledged booking was read back. The leap from no delay to so much is still rough: the keeper moved some workers, and the last route first wrote 27 s after it. The 30 s began 32 s after it.
The keeper's look for new routes timed out meanwhile, as it did before.

The promise is of a leader, so later runs counted that. After every worker was killed, each route had one within 9.9 calls at 1.2 s, and within 10.4 at 1.47 s (two runs). After the leap, every route wrote within 7.3 s.
At 1.49 s, on cores that were busy with other work, three routes of ten lost their first election and took 12 to 15 calls. That leaves 10 ms for the proxy and the server's own work, and we did not measure whether its answers came within 1.5 s.
So that run shows no broken promise, which is only for a store that does: in the simulator, with calls of 1.49 s and every worker killed, three routes had leaders within 5.7 calls in each of five seeds.

**Cost.** On a slow server, that wait, and one error fails all the calls of a transaction. On a quick one, nothing. A shard that accepts a connection and then says nothing is given up after 1.875 s, and not 1.5 s.

**Test.** `postgres.TestASlowServerCarriesMoreCallsThanItHasConnections` and `TestConformanceOfSharedTransactions`, on a real server. `remote.TestACallToASlowShardHasTimeForItsTurn` and `TestOnlyAQuickSuccessEndsTheGrace`.
`sim.TestASlowDatabaseStillElects` and `TestADatabaseAtTheEdgeOfTheTimeoutStillElects`, whose model of the pool shares too, and has the longer wait. No seed has a pool.

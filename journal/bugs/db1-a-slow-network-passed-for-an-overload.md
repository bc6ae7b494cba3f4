# DB1. A slow network passed for an overload, for good

**Found by** a model tester, who read [QO4's fix](../decisions/one-budget.md). No release had it.

**Showed.** Fourteen idle machines were 60 ms apart there and back, and one was dead. A write took 1.5 s, for 0.55 before the slack. After all workers were killed, routes were down for 7.7 to 8.5 s, for 2.6 to 3.1.

**Cause.** The whole round trip counted as lateness. Fetches of counts were spaced by the same mistake.

**Fix.** A network takes about as long each time, but a starved machine's turn may come at once. So an answer counts only beyond one and a half times the least of that chief's last eight, if most of those or the last four agree. A least of over 250 ms is taken for a queue. Fetches are no longer spaced.
The tester's script then gave writes of 0.5 s, and routes were back in 2.3 to 2.6 s.

| tried, in simulated time | slack where answers take 0 to 200 ms from the start: least, median | slack after two zones of three have moved 120 ms away |
|---|--:|--:|
| the whole round trip | 331, 999 ms | 884 ms, for good |
| beyond the least of eight | not measured | up to 831 ms, after 2 s too |
| that, or beyond the least of four if they agree | 6, 324 ms | up to 140 ms, for 2 s |
| **that, and a lucky answer is judged by the median of eight** | 90, 650 ms | under 200 ms, and none after 3 s |

**Cost.** A starved cluster has a third less slack, as the table shows. Eight shards among 100 such machines ask about 1,800 questions a second, for 1,300.
An overload whose delay is steady and under 250 ms brings none, and a network whose delay varies threefold still brings one. The tests that staged an overload by a fixed delay of 60 or 100 ms now draw each delay, with a mean of 80 or 100.

**Tests.** `rollback.TestASlowNetworkKeepsNoSlack` and `TestAClusterThatIsStarvedFromItsStartHasASlack`.

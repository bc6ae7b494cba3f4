# BA1. One shard's restart stopped the routes of a slow state machine

**Fixed, unless a worker was behind already.**

**Found by** a model tester.

**Showed.** 20 routes shared five workers, and a command took 20 or 100 ms. After one shard's restart, some route answered no write for 5 to 12 s.

**Cause.** Each rejoin ends its route's term. A leader that stepped down dropped its state, so every route replayed up to 0.5 s of commands, though the same node was elected. Those replays made turns long, so elections took over a second too.
The tails were budgeted for a worker that leads an even share, and these led up to 9 of 20.

**Fix.** A leader whose entries are all committed [keeps its state](../../internal/node/apply.go), as a candidate does that has replayed. It is dropped as soon as another node leads. A worker's 2 s of replay are shared among the groups that it really leads.

These are the longest silences, in seconds, with other clusters on the same cores. Each row has the rejoins' turns of [BJ2](bj2-a-zones-return-stopped-routes.md).

| | commands of 20 ms | of 100 ms |
|---|---|---|
| before | 9.6, 4.4, 3.8, 5.9, 5.0, 6.4 | 5.4, 6.0, 4.8, 4.0, 11.4, 6.0 |
| the budget alone | 7.2, 5.3, 5.4, 4.9, 4.9, 5.8 | 3.6, 3.8, 3.4, 3.0, 6.9, 3.7 |
| and half of the time for old replays, which was not kept | 4.0, 6.9, 4.9, 4.4, 4.1, 5.4 | 6.3, 5.6, 4.4, 3.7, 6.9, 5.2 |
| and the state is kept, with four clusters on two cores | 4.0, 3.2, 2.9, 4.9, 3.3, 4.9, 3.5, 4.1 | 12.3, 10.3, 4.5, 6.1, 4.1, 4.6, 4.8, 5.2 |
| the same, alone on five cores | | 3.6, 2.2 |

**Cost.** A worker that leads more than its share of a slow machine's groups takes snapshots more often.

**Left.** The tester's script passes, but it leaves out the tries in which a call took over a second before the fault. Those were seven of twelve, and had silences of up to 8.6 s.
Leaders are balanced by requests and not by time, so one worker may lead more than its core carries.

**Test.** `sim.TestALeaderThatIsElectedAgainAfterARejoinReplaysNothing`. The guard `deposed-leader-drops-its-state` still holds. The budget has no test.
`sim.TestAShardsRestartStopsNoRouteOfABusySlowMachine` shows what is left, and is expected to fail.
While it was written, some simulated routes were silent for 5 to 8 s with no fault at all, once a load began. In most of those, deaths had left one worker leading all 20. That was not traced.

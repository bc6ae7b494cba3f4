# The faster write path on real machines

Since [the last runs](real-machines.md), a shard answers a frame's parts before it indexes them, and keeps new kinds of file. A write makes fewer round trips, and a restart has fewer waits.
One host cannot answer these questions. They were written down before the runs.

1. **Does the new disk store survive real power cuts?** Five machines lose their unsynced writes under load: one, a majority, and all. Nothing acknowledged may be lost, and with syncs turned off the same test must fail. Every busy route must write within 5 s of the restart. It was 5.7.
2. **Does the peak hold on a real network now?** 42 machines in three zones, default settings, followers, routes with a past, two lifetimes, and two machines slow. The goal is a write p99 of 50 ms, and it was 84. Then every route must write within 2 s of a storm, and 5 s of a zone's loss. It was 3.7 and 7.5.
3. **Does it grow?** Forty machines should carry 3.4 times what ten do, at that p99.

**Nothing was lost, and no answer was wrong. Every goal for time was missed, and a zone's loss did more harm than before.** [The manual](figures-up-to-0.3.0.md#separate-machines) has the main figures.
Each test ran once, at `ba4351f7`, with the machines and faults of last time. The [results](results/real) are named `again-*`. They took 117 core-hours. A run marked † is invalid, since a generator was late.

## Power cuts

`mayfly bench` found all its 1,705,469 writes in the logs (`again-power`†). The checker that shares no code with Mayfly found all 150,146 of its own.
With syncs turned off, `mayfly bench` alone was run, and one cut of all five lost 28,773. As before, no block was torn, and the syncs of folders were not tested.

This time a sweep also sent one write to each of the 200 routes, just before each restart. Times run from when the restart was ordered. `up` began 0.3 to 0.6 s later.

| what lost its power | the second checker's ten routes had all written, s | the same at `66192982` | the sweep's last write was decided, s |
|---|---|---|---|
| three, for 3 s | 4.5, 3.9, 4.8 | 3.2, 4.0, 4.1 | **5.7, 5.8, 6.4** |
| two, and then a third | 4.98 | **6.0** | **5.4** |
| all, for 3 s | 4.7, 4.1, 4.4 | **8.5**, 3.9, **5.5** | **5.2**, 4.7, **5.4** |
| two, and then the rest | 4.2 | 4.0 | **5.3** |
| all, and again 4 s into the restart | 4.6 | 3.7 | **6.4** |

The old 8.5 s was the test's own doing. **By the old measure all nine are in time.** But that takes the first of a route's many writes, and its median rose from 4.0 s to 4.5. The sweep takes one write that was waiting, as a customer's would be.
We read the gateways' slow calls for one restart of 6.4 s. The first routes answered after 2.4 s. The last calls had waited up to 3 s for room at the leader's worker, behind the backlog.
Round trips took 2.9 ms at p50 and 16 at p99, and the VMs' tunnels and agents took over a core of each machine's four.

Four cuts of one machine left gaps of 0.6 to 2.6 s. The second checker made the same two complaints as last time:

- 458 calls had no answer in time. We looked up the 467 that took over 11 s, and all but one had gone to a gateway that then lost its power.
- 180 times, an open watch was silent. Those were not traced.

## The peak

All 59.7 million writes were in the logs, and all 118 million answers were right (`again-peak`). The generators kept up. `mayfly bench` still fails the run, for a gap that no fault known to it excuses.

| | `66192982`, 20 minutes | `0136e37c`, 35 s from empty routes | `ba4351f7`, 20 minutes |
|---|---|---|---|
| round trip p50, p99, ms | 1.9, 10 | | 2.3, 13 |
| write p50, p99, p99.9 | 41, 84, 175 | 45, 90, 127 | 44, 102, 291 |
| with a slow shard and launcher | 40, 86, 166 | | 46, 111, 311 |
| with a slow gateway and mailbox server | 42, 81, 184 | | 42, 91, 266 |
| cores; GB at most | 23; 16 | 21; 13 | 25; 16 |
| every route had written after a storm, s | 3.7, 1.7, 1.8 | 0.9, 1.8, 1.9 | 3.1, 3.3, 3.6 |
| and after a zone was cut off | 7.3†, 7.5† | 3.5† | 10.1, 5.4 |
| write p99 from 10 s after that cut, ms | 136, 182 | 96 | 2,490, 8,323 |

Each storm killed 9 of the routes' 30 workers and 2 of the catalog's 5. Before the storms, the longest gap on a route was 2.2 s.
[Sizing](../../docs/operate/sizing.md#roles) has each role's cost. At `66192982`, launchers and workers had taken 10.3 cores and 7.6 GB, shards 4.7 and 2.7, gateways 4.7 and 2.1, and mailbox servers 2.0 and 0.5. The fullest shard had held 6.4 GB.

### What is the network's doing

The VMs' tunnels and agents took 35 cores. Here are the twenty minutes in stretches of 10 s, sorted into quarters [as before](real-machines.md#what-is-the-networks-doing):

| cores that the hosts took from the 42 machines | round trip, ms: mean, p50, p99 | the median second's write p50, p99 |
|---|---|---|
| 7.3 to 9.9 | 2.8, 2.1, 10.7 | 42, 74 |
| 10.0 to 11.3 | 3.0, 2.3, 11.3 | 44, 76 |
| 11.4 to 12.6 | 3.1, 2.3, 13.0 | 45, 78 |
| 12.6 to 16.0 | 3.4, 2.4, 16.2 | 46, 104 |

**These lie within 1 ms of the old line, 20 ms plus eight mean round trips.** So the slower network explains the higher median. But we had expected 3 ms less, for [the round trip that was removed](../decisions/round-trips.md), and that does not show.
The best single second had a p99 of 55 ms. One second in ten was over 150 ms, which was not traced.

### A zone's loss

**Some routes stopped again and again for as long as the zone was away.** After the second cut every route had written in 5.4 s, but ten seconds later one stopped for 12.4 s. Waits were back to normal 6 and 7 s after the zone returned.
The logs show this:

- Of 41 refusals that the gateways logged, 38 were on two crews of six in the first cut, or on one in the second. We took a route's crew from its number.
- Slow calls mostly waited for room at the leader's worker, or for the store. Store reads rose by half. No worker took more than three quarters of a core, over 14 s.
- Keepers said 20 times that `a worker gets no votes from a majority that could give them`, 15 of them about two of those crews. 13 workers were moved during the two cuts.
- In the second cut, one of the remaining shards lost 1.7 of its four cores to its host, and its round trips took 8 ms.

**Our guess** is a loop. A crew with two workers in the lost zone has no vote to spare. Its links fill with the backlog, as in [A400](../bugs/a400-a-backlog-fills-the-link.md), so its elections are late. A keeper then moves a worker, which stops the crew while 333 nodes load.
That was not reproduced, and nothing was tried. One run of each commit, on different hosts, cannot say whether the code has become worse, or when.

## Growth

The units are [those of last time](real-machines.md#growth), and each run lasted 30 s. We ran 1,000 writes a second in place of 22,000, to find a load that meets the goal. None did.

| writes a second, for each unit | 10 machines: write p50, p99 | cores | round trip p50, p99 | 40 machines: write p50, p99 | cores | round trip p50, p99 |
|--:|---|--:|---|---|--:|---|
| 1,000 | 32, 59 | 5.1 | 2.3, 10.7 | 34, 69 | 17.8 | 2.0, 14.5 |
| 4,000 | 32, 55 | 6.3 | 2.0, 9.5 | 38, 62 | 23.8 | 2.3, 12.5 |
| 10,000 | 42, 77 | 7.8 | 2.7, 19.3 | 51, 91 | 30.5 | 3.2, 14.6 |
| 16,000 | 41, 86 | 8.9 | 2.5, 9.8 | 60, 113† | 34.9 | 3.4, 15.1 |

Both sizes decided all that they were offered, and four times the load took 3.5 to 3.9 times the cores. Each load took 6 to 15% more cores than at `66192982`, on VMs whose speeds differ by more than that.

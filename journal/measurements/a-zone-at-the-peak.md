# A zone's loss at the peak

On 42 real machines, [cutting off a zone](real-machines-again.md#a-zones-loss) stopped a route for 12 s, and kept write p99 at seconds until the zone was back.

## Reproduced

| where | the old code | now |
|---|---|---|
| 36 machines as processes at the peak, with 12 frozen (`bench --zones 3 --phases hung-zone`); one invalid run | no fault: a gap of 1.6 s, and then a write p99 of 52 ms | not run |
| `sim.TestABusyCrewOutlastsItsZone`: 24 routes, whose bookings take a fifth of each link | a route was silent for 7.1 to 13 s, and workers were moved, in all four seeds | 1.1 to 1.8 s in six, and none moved |

The simulator shows the loop that we had guessed. With no vote to spare, each write waits for the busiest of three links. Once one is behind, values grow, elections are late, and the keeper moves workers.

**[The budget for a worker's link](../bugs/a400-a-backlog-fills-the-link.md#what-each-change-gained) ends it by itself.**
The keeper had a fault too. It timed a worker's wait for votes across all its routes, and among hundreds with a backlog, some route is always electing. It now [leaves a worker alone](../../internal/keeper/votes.go) while the same bare majority serves any route.
By itself that gained nothing in the simulator, and workers were still moved. Only its unit test shows what it changes.

## The question for real machines

It was written before the runs. One host does not show the fault at the peak, and the simulator shows it only on a thin link.

**With [the bound on a worker's link](../bugs/a400-a-backlog-fills-the-link.md) and the keeper's new rule, does every route write within 5 s of a zone's cut at the peak? Is write p99 under 0.2 s from 10 s after it, as at `66192982`?**

**In the final code, yes.** The machines and the load were [as before](real-machines-again.md#the-peak), but none was made slow, and only two calm minutes went before the faults. Each cut lasted 25 s.
Both runs are invalid, since generators stalled for 2 s in the first cut. Each found all its 11.9 million writes in the logs, and no wrong answer. They took 46 core-hours.
The first had the trace built in, and [longer turns at the gate](../bugs/a400-a-backlog-fills-the-link.md#what-is-left-a403) that were not kept. Each route was sent a write 1.2 s after each cut was ordered, and times run from that order.

| | `ba4351f7` | `d2a4ba80` with those ([`zone-traced`](results/real/zone-traced.json)) | `8af98b0a` ([`zone`](results/real/zone.json)) |
|---|---|---|---|
| round trip p50, p99, ms | 2.3, 13 | 2.6, 23 | 2.0, 13 |
| calm write p50, p99, ms | 44, 102 | 50, 98 | 37, 65 |
| every route had written after a storm, s | 3.1, 3.3, 3.6 | 0.7 | 1.8 |
| and after each cut | 10.1, 5.4 | 3.1, **5.3** | 2.7, 3.0 |
| the longest gap on a route in each cut | 6.9, 12.4 | 2.6, 3.8 | 2.3, 2.5 |
| write p99 from 10 s after each cut, ms | 2,490, 8,323 | 151, **365** | 146, 163 |
| times that a worker was said to get no votes | 20 | 0 | 0 |

The old code was not run again on these hosts, and much else has changed since. So these runs show that the fault is gone from this test, and not which change ended it.

**The traced run's second cut was slow, but not for its links,** which carried 11 to 25 MB/s. Hosts took two of the four cores from a shard's machine and from a launcher's.
And 18 of the 20 workers that could store ran in one zone, up to six on a machine, probably because the keepers still avoided the zone that had been cut off 30 s before.

It also shows two costs that we left. The remaining workers read 28,000 records' terms a second in a cut, for 1,000 before, probably as the proofs of reads are late. And workers whose shard is cut off bid 13,000 times a second in all, each bid by itself.

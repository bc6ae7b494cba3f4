# Runs on many machines

These runs are from before `52f117e`. [The manual](../../docs/reference/performance.md) has the present figures.

Ferrybook's peak is 2,000 routes, 40,000 writes and as many reads a second. On 120 machines, with heavy traffic and one node a worker,
**Mayfly misses its goals for the tail and for the loss of a zone.** No run found a wrong answer or a lost write.

Every figure is from a single run, on one set of machines. `mayfly bench report` shows any of the [results](results/scale) again.

## The peak on 120 machines, seven of them slow

Three zones of 40, 2 ms apart. Lives are ten minutes, with random kills and the default delays. Every route has a follower.
A gateway, a mailbox server, a shard and a launcher send everything 60 ms late; a launcher loses 5% of its packets; and a shard and a launcher
are stopped for 60 ms in every 80. Then 30% of the workers are killed at once, and then a zone is cut off for 25 s.

**The routes are small.** They begin at 100 kB in the long run, and empty in the others. The disks would take about 45 MB a route, which would take hours to grow.

![Write latency and throughput over the long run, with the faults marked](img/scale.svg)

A short rehearsal led to one fix, and the long run to [three more](../decisions/scale.md#120-machines-in-three-zones), and **has not been repeated since.** The short runs last 100 s, and came before and after all four. Their churn is only
15 s, with no burst and no planned replacement in it, so compare them with each other.

| | goal | **15 minutes** | short, before the fixes | short, after them | the same, 50 nodes a worker |
|---|---|--:|--:|--:|--:|
| commit | | `c8049bb` | `854ed27` | `cd36950` | `cd36950` |
| result | | `peak-15m` | `short-before` | `short-after` | `short-shared` |
| churn: write p50, ms | | 57 | 89 | 52 | 40 |
| p99 | 50 | **291** | 717 | **124** | **87** |
| p99.9 | 250 | 598 | 2,982 | 313 | 235 |
| longest gap on a route, s | 1 | 1.7 | 0.7 | 0.4 | 0.3 |
| storm: every route had written after, s | 2 | 2.4 | 2.8 | 1.6 | 1.0 |
| zone cut off: longest gap, s | 5 | 8.4 | 16.4 | **6.4** | **6.2** |
| writes decided a second meanwhile, of 42,000 | | 27,900 | 12,800 | 27,300 | all |
| zone back: longest gap, s | | 6.6 | 7.7 | 4.8 | 0.7 |
| the same for new holds | | 11.4 | 9.2 | 6.8 | 0.8 |
| cores in Mayfly's processes | | 94 | unknown | 92 | 44 |

- **Two zones of this size cannot carry the peak with one node a worker.** Refused customers keep trying, the gateways refuse half a million tries a second,
  and waits reach a minute. After the fixes the backlog was gone about 25 s after the zone was back. With shared workers it was gone 10 s after the cut.
- **From the cut on, every run is invalid,** because those retries made the generators late. In the first two they dropped calls: 181,000 of 75 million, and 477,000 of 6.6 million.
  The churn and the storm are valid.
- **Promises 1 to 4 were kept.** The long run replayed 77.9 million answers, and found all 39.5 million writes in the logs. The verdict on promise 5 is NOT CHECKED in all four,
  for the gaps of over 5 s and the dropped calls, and in the long run for one follower that never caught up.
- The storm is timed by a write to every route, sent 0.2 s after the kill, which is counted. In the long run, 30 seconds of the churn's 785 were touched by a gap of over 1 s.
- A follower stays with its gateway, even the slow one. So followers' delay has a p99 of 180 ms or more.

![The short run with shared workers](img/scale-shared.svg)

### What is the test network's doing

The machines are virtual, with 4 AMD EPYC cores and 16 GB, and no TLS. Their traffic goes through tunnels that run on their own cores. At the peak they were 55 to 64% busy,
and only a third of that was in Mayfly's processes. At any time, 10 to 49 of the 120 were also losing over a tenth of their CPU to their hosts, and the worst lost 31 to 51%. Which ones changed by the minute.

| ping between two machines, ms | p50 | p90 | p99 |
|---|--:|--:|--:|
| at 12,000 writes/s | 2.6 | 7.9 | |
| at the peak | 3.1 to 7.3 | 11 to 23 | 33, in the run with no slow machine |

A booking makes six round trips, and waits for a store whose share of p99 is 31 ms. So at this load the network alone rules out 50 ms.
But the load is Mayfly's: a write, with its read and its follower, cost 13 letters and 9 store calls, before each call had to [ask the time](../bugs/m10-two-frozen-machines.md). These runs had no slow machine, and came before the fixes:

| load, for 20 to 30 s | write p50 | p99 | result |
|---|--:|--:|---|
| the peak | 61 | 217 | `no-faults` |
| the peak, on machines that had just started; invalid | 73 | 2,073 | `no-faults-first` |
| the peak without followers; five of the six generators | 56 | 305 | `no-faults-unfollowed` |
| half the peak; five of the six | 37 | 96 | `no-faults-20k` |

## One slow machine of five

Five machines each have a shard and a launcher, and three more a gateway, a keeper and a mailbox server. Traffic is heavy, without followers: 2,000 writes/s on 100 routes, or
6,000 on 500 with 50 nodes a worker. The figures are write p99 in ms for 20 s before the fault, and for 30 s from its fifth second on. The goal is a ratio of 1.25. The results are `eight-*`.

| one of the five | one node a worker | shared workers | commit |
|---|--:|--:|---|
| sends everything 60 ms late | 48.6, 41.5: **0.85** | 43.8, 52.0: **1.19** | `df615ea` |
| loses 5% of its packets, with Linux's usual 200 ms before it resends | 41.0, 54.5: 1.33 | 43.3, 137.2: 3.17 | `df615ea` |
| the same, with [20 ms](../decisions/scale.md#packet-loss), as now | 35.1, 45.8: **1.30, missed** | 52.5, 50.7: **0.97** | `3bb2724` and that change |

The figure before a fault varies from 35 to 49 ms, and from 43 to 55, with the machines' hosts. The ratios are no more exact than that.
The late machine had lost all its workers when we looked, after 20 s. Resending sooner needs Linux 6.15.

**When all eight send 60 ms late,** nothing flaps: in 23 s no worker was moved, and one route held an election (`cd36950`). But the gateways took the delay for overload, and refused calls:
p50 was 737 ms, and p99 3.7 s.

**Not yet run:** the peak on PostgreSQL and an ordinary NATS cluster, shared workers at three sizes with heavy traffic, a second set of machines, and 1,000 machines.

## Repeating it

```toml
[settings] # workers live 10 minutes
routes = 2000
store-latency = "10ms,80ms"
worker-bandwidth = 75
random-kills = 0.1
secret-file = "secret"

[[machines]] # and the same for zones b and c
hosts = ["a[01-40]"]
zone = "a"
[[machines]]
hosts = ["a01"]
keepers = 1
[[machines]]
hosts = ["a[01-04]"]
gateways = 1
[[machines]]
hosts = ["a[05-11]"]
mailboxes = 1
[[machines]]
hosts = ["a[12-20]"]
shards = 1
[[machines]]
hosts = ["a[21-40]"]
launchers = 1
```

With `MAYFLY_TOKEN` and `MAYFLY_ADMIN_TOKEN` set everywhere, as in [the manual](../../docs/operate/deploy.md), and six eight-core machines outside the zones for the load:

    mayfly up --cluster cluster.toml                  # on every machine
    mayfly init --admin a01:8081                      # once
    mayfly bench --admin a01:8081 --rate 40000 --warmup 30s --duration 15m \
        --start-at $T --sweep-at 815.2s --part $I/6 --out $I.json     # on each generator
    mayfly bench report [1-6].json --window churn:30-815 --window storm:815-845 --out all.json
    scripts/plot.py time all.json > scale.svg

Inject the faults with whatever manages your machines; `tc netem` can delay or lose packets. For the storm, each launcher's machine sent SIGKILL to 30% of its workers at `$T` + 815.
Zone c, which had the launcher that stutters, was cut off from second 856 to 881. The short runs have `--past 0 --warmup 20s --duration 80s`, the storm at 35 and the cut at 56.

## Old: light traffic on 156 machines

One run at commit `a929b87`, with **light traffic, no followers, no zones and no machine made slow.** It had 79 launchers, 40 shards, 27 mailbox servers and 10 gateways, and routes of 10 MB,
or 200 MB for the busiest 20. In the churn, write p50 was 21.8 ms and p99 38.1, on 57 cores. **That did not repeat:** another set of 150 machines gave 51 to 74 ms.

It is still the only run at this size with the faults below ([plot](img/scale-156.svg)). All 97.9 million answers were right, and all 48.9 million writes were found in the logs.

| fault | seconds | write p99, ms | p99.9, ms | longest gap on a route |
|---|---|--:|--:|--:|
| SIGKILL to 30% of the workers | 660-690 | 57.6 | 328 | 0.8 s |
| 4 workers' machines paused, and woken at 750 | 720-755 | 37.4 | 57 | 0.7 s |
| power lost on 2 shards' machines, unsynced writes dropped; back at 801 | 785-810 | 38.9 | 69 | 0.6 s |
| 16 machines cut off: 1 gateway and keeper, 3 mailbox servers, 4 shards, 8 launchers; healed at 867 | 846-873 | 15,794 | 20,447 | 21.1 s |
| the like one way only; healed at 927 | 906-933 | 12,845 | 20,578 | 21.4 s |
| clocks an hour out for 30 s: 2 launchers (one each way), a shard, a gateway and keeper | 966-1000 | 37.1 | 48 | 0.5 s |
| a workers' machine destroyed | 1023-1043 | 38.9 | 197 | 0.7 s |
| a mailbox machine destroyed | 1053-1073 | 38.1 | 61 | 0.6 s |
| a gateway and keeper's machine destroyed | 1083-1103 | 38.1 | 62 | 1.9 s |
| a shard's machine destroyed | 1118-1138 | 39.4 | 53 | 0.5 s |
| an empty machine in its place, refilling | 1163-1190 | 38.9 | 51 | 0.8 s |
| **the whole run** | 30-1230 | **41.0** | 8,716 | 21.4 s |

The partitions cut off more than a route is built to ride out, so some routes waited for the healing. After the first, gaps ended up to 5.2 s later, which was not traced, and which the simulator [does not repeat](../decisions/admitted-limits.md).
After the second, gaps of up to 3.6 s went on for 9 s, for a reason that has [since been fixed](../decisions/lasting-faults.md#the-gaps-after-a-partition). Promise 3 was checked only as one write an index.

## How it grows

**Old: light traffic, at commit `e4969a0`, and not repeated.** Workers are shared. A unit is 15 four-core machines and 1,000 routes: 2 gateways, 2 machines with two mailbox servers each,
5 shards and 6 launchers. Each figure is a single run of only 20 s, on routes that start empty, with every answer right. The load is flatter
than the default, so that no one route is the limit:

    mayfly bench --admin front1:8081 --rate $RATE --zipf 0.8 --old 0 --warmup 12s --duration 20s --start-at $T --part $I/$N

Writes a second, in thousands, with as many reads; and the write p99 in ms. The highest rate that held 50 ms is in bold.

| machines | `--nodes-per-worker 200` | `--nodes-per-worker 100` |
|--:|---|---|
| 15 | 14: 41.0, 18: 42.2, 22: 45.1, **26: 45.3** | 16: 43.8, 20: 43.8, 24: 45.3, 28: 45.6, **32: 46.3** |
| 30 | 28: 43.8, **36: 46.6**, 44: 59.9, 52: 58.4 | 32: 48.1, **40: 48.4**, 48: 50.7, 56: 50.9, 64: 53.2 |
| 60 | 56: 46.6, **72: 48.1**, 88: 52.7, 104: 52.7 | 64: 50.2, 80: 56.1, 96: 58.9, 112: 60.9, 128: 70.7 |
| 135 | **90: 49.4**, 135: 74.2, 216: 66.0, 306: 95.7 | |

15 machines never reached their limit, so 60 carry **at most 2.3 times** their load at 50 ms, against a goal of 3.4.
Throughput does grow with the machines; it is the wait that creeps up. At about 25,000 writes/s a unit, p50 is 28 ms on 15 machines,
33 on 60 and 39 on 135, which leaves no room under a p99 of 50. [The journal](../decisions/scale.md) has what is known of why.

**20,000 routes** (100,000 nodes, 250 a worker) on the 135 machines were offered 405,000 writes/s and as many reads, after a warm-up of 20 s.
They decided 401,500, on 123 cores of their own and with every answer right, but were falling behind: p50 56 ms, p99 2.8 s.
The busiest workers' machines were at 90%.

## 1,000 machines: simulated

Nothing has run on more than 156. These use the real code against fakes, in one process:

| | |
|---|---|
| one keeper, 100,000 nodes, 1,000 launchers ([journal](../decisions/keeper.md)) | half a core, and 1.8 s of CPU to replace 30,000 workers |
| the admin port, 1,000 machines, 100,000 nodes (`go test ./internal/cluster/admin -run '^$' -bench Views`, 32-core AMD EPYC VM) | every route in 0.31 s, every process in 0.13 s, `/metrics` in 0.02 s |

## What each role used

This is from the runs on 120 machines, with one node a worker. They were enough to carry the load, and too few to hold p99 at 50 ms or to lose a zone.

| role | for 2,000 routes, 40,000 writes/s and as many reads | how busy | cores in Mayfly's processes |
|---|--:|--:|--:|
| launchers | 60, with 167 workers each, at up to 10 MB | 65% | 64 |
| shards | 27 | 50% | 11 |
| mailboxes | 21; a server uses one core | 50% | 10 |
| gateways | 12 | 50% | 7 |
| keepers | 3, beside gateways, so that any two machines can be lost or cut off; one can keep 20,000 workers (simulated) | | 1 |

With 100 nodes a worker and light traffic, 15 such machines took 32,000 writes/s on 1,000 routes, and 30 took 40,000 on 2,000.
With 10 MB routes and twenty of 200 MB, the fullest of 40 shards ended at 7.8 GB, and two without a very busy route at 5.2 and 5.5.

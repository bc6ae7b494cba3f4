# Ten thousand workers, and a destroyed shard

One host cannot answer these questions. They were written down before the runs.

1. **Does one node a worker still carry the peak?** That is 10,000 workers for 2,000 routes and 40,000 writes a second, with 30% of them killed at once, and with zombies that wake after 30 s.
   It took 92 cores [before frames, circles and the round of clocks](runs-on-many-machines.md), and has not run since. Every answer must be right, and every route should write within 2 s of the storm.
2. **Does the cluster heal when a shard's machine is destroyed at the peak?** A destroyed machine refuses nothing and closes nothing, and the copies cross a real network. Its records should be rebuilt with nobody's help, while every route serves.
3. **Why did memory grow from 9 to 15 GB** in [23 minutes at the peak](real-machines.md#faults), and does it stop?
4. Added during the second run: **what do cues, and mail that stays in its zone, gain when zones are farther apart than the machines within one?** On one host every hop costs the same.

**No answer was wrong, and nothing was lost. Both shapes carry the peak and recover in time, and both miss the p99 of 50 ms.**
The first three were run once each, at `71ba4439`, on four-core AMD EPYC VMs. `mayfly bench report` shows the [results](results/real) `single`, `single-quarter` and `heal` again.
The runs took 209 core-hours. For 40 of them the large cluster stood idle, because we were late in giving it back.

## One node a worker

A rehearsal on one core, with 16 machines as processes and six routes, took 0.80 cores where `52f117e` took 0.57. Its workers, mailbox servers and shards took 1.2 to 1.3 times as much. So the 120 machines of last time become 156.
Each of three zones had 4 gateways, 10 mailbox servers, 12 shards and 26 launchers. Six more machines made the load. None was made slow. All 10,000 workers served 8 s after `init`.

Routes began at 20 kB. The load lasted 210 s, so it saw planned replacements, but no whole lifetime. **The run is invalid,** since one generator of six was 12.4 ms late at p99, where 10 is allowed.

| seconds | what happened at their start | write p50, p99, p99.9, ms | every route had written after |
|---|---|---|--:|
| 15 to 94 | nothing, but 22 workers are replaced each second | 77, 198, 281 | |
| 94 to 124 | 30% of each launcher's workers were killed | 78, 270, 946 | 1.6 s |
| 124 to 154 | 3,010 workers were paused | 89, 758, 2,392 | 3.7 s |
| 154 to 184 | the 2,996 that still lived were woken | 79, 213, 565 | no gap over 0.7 s |
| 184 to 210 | 30% were killed again | 87, 408, 1,360 | 1.9 s |

All 17.5 million answers were right, and all 8.8 million writes were in the logs. The shards refused about 4,100 calls as the zombies woke. The keepers counted all 2,996 as they left, and none was running after 5 s.
A pause costs more than a kill, since nobody reports it. A sixth of the routes lose their majority, and must wait out the keeper's 2.2 s of silence.

### Where the time goes

| writes a second | Mayfly's cores | all else on the machines | taken by the VMs' hosts | round trip p50, p90, p99, ms | write p50, p99 | read p50 | letters a write |
|--:|--:|--:|--:|---|---|--:|--:|
| 0 | 18 | 41 | 23 | 1.9, 4.6, 15 | | | |
| 10,000, in a valid run of 20 s | 72 | 133 | 58 | 2.0, 6.9, 20 | 37, 98 | 28 | 22.7 |
| 40,000 | 122 | 200 | 45 | 4.2, 13, 35 | 77, 198 | 58 | 13.5 |

There were 648 cores. Most of "all else" is the tunnels that carry the test network. At the peak one round trip alone had a p99 of 35 ms, and a write makes eight. So this network cannot show whether the goal is within reach.
But the packets are ours: 560,000 letters and 320,000 store calls a second. Shared workers carry the same load with 190,000 and 30,000, on 22 cores.

Older code sent as many letters, and had a p50 of 52 ms on 92 cores. Its writes took 6 ms longer than its reads, and they now take 19, which fits the two round trips for asking the time.
We did not go to 1,000 machines. At a quarter of the load, round trips were nearly as short as on the idle cluster, and p99 was still twice the goal. Whether it works at that number of real machines is still unknown.

## A destroyed shard

The [42 machines of last time](real-machines.md#the-peak) had default settings but for `--move-after 20s`, and workers with a heap profiler built in. The peak ran for 14 minutes, from 100 kB a route, and the run was valid.
First a seed's machine was destroyed, with a record of the catalog and a keeper. Four minutes later so was a shard's machine in another zone.

| | the seed | the other |
|---|--:|--:|
| records | 1,001 | 953 |
| listed as silent after, s | 20 | 20 |
| the first move began after | 30 | 29 |
| all were rebuilt after | 101 | 69 |
| write p99 in the minutes before, ms | 103 | 98 |
| until the first move | 96 | 114 |
| while records moved | 89 | 158 |
| longest gap on a route, s | 0.5 | 1.3 |

All 70.9 million answers were right, and no call was refused or retried. At the end all 10,000 nodes led or followed on the ten shards, and `mayfly drain` took each dead machine off the list in 2 s.
The last five minutes had a p50 of 53 ms and a p99 of 140. Ten shards then did the work of twelve, the routes were older, and round trips had risen from 2.1 to 2.4 ms at p50. We did not tell these causes apart.

It showed three things that one host had not:

- **Counters fell when the dead machine left the map.** `/metrics` summed them over the machines, and Prometheus takes a fall for a restart from zero. So it would count every election, crash and panic since the start as new, and alert on them.
  A restart of any `up` does the same, and so does a load balancer in front of admin ports that remember different things about a silent machine. A running sum in each port would not mend the last of those.
  So each machine now has its own series, which needs no memory. The price is about seven more series for each machine. `/v1/totals` keeps the work of a machine that has left.
- **An emptied shard showed records again:** [A290](../bugs/a290-an-emptied-shard-counts-again.md).
- **Rebuilding is paced by its steps, not by its bytes.** A shard takes 32 arriving records at a time, and each lot took about 3 s. So with one shard left to fill, ten records moved a second. Nor did we trace the 10 s before the first move.
  We left both, since together they cost about a minute, after a default wait of ten.

## Memory

| GB, at second | 26 | 187 | 431 | 814 |
|---|--:|--:|--:|--:|
| workers | 4.3 | 6.1 | 6.3 | 6.6 |
| shards, of which two were destroyed | 1.26 | 1.42 | 1.57 | 1.84 |
| gateways | 1.08 | 1.10 | 1.11 | 1.17 |
| all the rest, most of it the 42 `up`s | 3.2 | 3.4 | 3.4 | 3.4 |

**Most of the growth is the workers' caches as they fill, and that ends after three minutes.** One worker with 333 nodes had 64, 75, 91, 101 and 90 MB live at minutes 1, 2, 3, 5 and 7. About half was cached blocks, and 16 MB its logs.
It held 152, 201, 207, 216 and 219 MB, since the collector then waited until the heap had doubled.

Only the shards go on growing, by about 1 MB a second between them. Their profiles show the index of keys first, which [grows with the data](../../docs/reference/stores.md#a-shards-own-disk). That would give the 2.7 GB of the earlier run.
The gateways' further gigabyte there did not come back. That run cut off a zone twice, and we guess that it was their backlog.

A first try at the workers' profiles gave nothing, since a launcher lets no worker write a file. They went to the log instead.

## Cues and near mail: no gain that these runs can show

Another 42 machines were laid out as before, with 2 ms added to each round trip between zones. The generators were in none. Each run is 30 s of the peak on a new cluster with empty routes, in this order.
`a83f9f02` is `663d399e` and those two changes. A run marked † is invalid, since a generator was 14 to 21 ms late. No answer was wrong.

| result | commit | write p50, p99 | read p50, p99 | letters a write | cores | cores that the hosts took | round trip p50: within a zone, between zones |
|---|---|---|---|--:|--:|--:|---|
| `uncued-1`† | `663d399e` | 59, 130 | 50, 109 | 4.4 | 21.7 | 21 | 2.6, 4.8 |
| `cued-1`† | `a83f9f02` | 56, 108 | 48, 97 | 5.5 | 22.7 | 21 | 2.8, 4.9 |
| `uncued-2` | `663d399e` | 53, 96 | 44, 81 | 4.6 | 21.4 | 18 | 2.3, 4.4 |
| `cued-2`† | `a83f9f02` | 53, 98 | 46, 88 | 5.7 | 22.0 | 19 | 2.5, 4.6 |

Two runs of one build differ by more than the builds do. In both pairs a write's median came 2 ms nearer to a read's, for one more letter and 3 to 5% more cores. The newer build also met a slightly slower network both times, which may hide a gain of 1 or 2 ms.

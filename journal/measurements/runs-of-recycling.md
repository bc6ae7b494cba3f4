# What recycling costs

Every worker is replaced every few minutes, and a third of them can die at once. This page sets what
that costs against our goals.

    bin/mayfly chaos --profile light --http 0 --routes 200 --rate 1000 --past 200MB --past-routes 20 --faults goals --pause 10s

That is 1,005 workers with one node each, and 1,000 writes and 1,000 reads a second. The twenty busiest routes
hold 200 MB on each node. Delays, bandwidth and random kills are the defaults, and every answer is checked.
It needs 7 cores and 22 GB of disk. No promise was broken in any run on this page. The runs were made with `--fill`, which wrote
the past straight into the store and [has been removed](../decisions/snapshot.md#filling-routes); `--past` grows one through the API.

The machine was a 32-core AMD EPYC VM with 128 GB, **shared with other work**, which shows in the times. The first
column is commit fe07853, at load averages of 20 to 53: that command once, three more storms, and a calm
10 minutes, at whose end the load average had risen to 176. The second is
every such run from 9b645a5 to 613f2f5, at 25 to 61.

| what | goal | fe07853 | earlier, mostly busier |
|---|---|---|---|
| 30% of workers killed, until every route has written on an old sailing | 2 s | 0.79, 0.86, 0.81, 0.70 s | 1.41, 0.83, 1.83, 0.92, 0.72 s |
| the same with `--fill 2MB` | the same | | 0.90, 0.98, 0.94 s |
| write p99 over the next 30 s | 100 ms | 42, 41, 48, 45 ms | 72, 52, **330**, 59, 45 ms |
| the same with `--fill 2MB` | 100 ms | | 57, **122**, 53 ms |
| terms used, for 99% of routes | 2 | 2, 2, 2, 2 | 2, 2, 2, **3**, 2 |
| routes that used a term though their leader and a quorum lived | 0 | 0 | 0 |
| all workers killed | 5 s | 1.8 s | 2.0, 3.2, 2.8, 1.8 s |
| the storm, with starts rationed | 5 s | 0.80 s | 1.09, 1.47, 0.88, 0.78 s |
| 1,900 planned retirements: failed calls | 0 | 0 | 0, 0 |
| and the longest write | 150 ms | 99 ms | 138, 84 ms |
| leader killed, median | 300 ms | 116 ms | 128, 147, 198, 110 ms |
| and the worst of 50 | 1 s | 162 ms | 187, 213, 562, 144 ms |
| leader paused, the worst of 50 | 1 s | 720 ms | 718, 708 ms |
| leader's shard hung | 1 s | 86 ms | 93, 45 ms |
| leader paused, with no traffic and no keeper: a new one within 5 s | all | 50 of 50 | 100 of 100 |
| most read by a node before it could vote | 1 MB | 0.53 MB | 0.38 MB |
| most read by a leader before its first answer | 5 MB | 3.0, **5.6**, 3.8, 3.5 MB | 2.5 to 4.4 MB |
| most memory of any worker | 128 MB | 77 MB; 90 in the 10 minutes | 53 MB; 79 in the 10 minutes |
| bytes written to a partition for each byte logged there | 10 | 4.8; 5.8 in the 10 minutes | 5.5, 5.3 |
| an idle route, with its share of every server | 5 millicores | **6.6** | **7.2**, **6.2** |
| unplanned elections in 10 minutes (`--faults calm --watch 10m`) | 0 | 0 of 265 | 0 of 29, on 20 routes |

Misses are in bold. A leader that is cut off is tested only in the simulator: signals cannot do that.
In the calm 10 minutes the longest gap on a route was 167 ms, and 403 ms in the earlier run; we do not know whether a
handover or the busy machine caused either. Some trials restart the whole cluster, servers too, and that stopped a route
for 3.8 to 5.3 s, counted from the kill.
The idle figure is taken just after load; a cluster that has only been started takes 4.7.
[failover.md](../decisions/failover.md) has the slower storms that came before these, and why.

## One route, pushed harder

A route was grown through the API, by 875,000 writes, where a filled one has 826,000. It wrote 5.9 bytes for each byte
logged on the way, at a write p99 of 47 ms.

    bin/mayfly bench --profile light --routes 1 --rate 5000 --duration 170s --lifetime 1m --data grown
    bin/mayfly chaos --profile light --http 0 --routes 1 --rate 300 --old 0.9 --revisit --data grown \
        --faults kill-all-workers,kill-leaders,kill-all-workers,kill-leaders,kill-all-workers,kill-leaders,calm

The second command sends nine calls in ten all over the history. At 6fdcff1, and load averages of 20 to 51:

| | goal | filled, 300 writes/s | grown, 300 writes/s | grown, 5,000 writes/s, `--old 0.05` |
|---|---|---|---|---|
| all workers killed | 5 s | 0.76, 0.60, 0.66 s | 0.76, 0.58, 0.66 s | 0.68, 0.75, 0.68 s |
| leader killed | 300 ms | **352**, **359**, 277 ms | 296, 262, 154 ms | 251, **341**, 284 ms |
| read before a vote | 1 MB | 0.19 MB | 0.03 MB | 0.78 MB |
| read before the first answer | 5 MB | **9 to 15 MB** | **9 to 13 MB** | **10 to 15 MB** |
| a worker's memory | 128 MB | 62 MB | 93 MB | 98 MB |
| bytes written for each logged | 10 | 5.6 | 6.3 | |

The two kinds of route behave alike. **Under such load a new leader reads more than 5 MB**: it fetches what the log
since the last snapshot touched, and what the calls that waited for it need.

## A cold leader with a long past

A route is grown through the API to 200 MB of 1 KB bookings. Calls then range over all of them, a third being refunds, beside 400
writes a second on new sailings. The first command kills its leader five times. The second kills 30% of the workers twenty times.

    day="--profile light --random-kills 0 --reads-per-write 0 --old 0 --details 1000 --max-lag 200ms --data past"
    bin/mayfly bench $day --routes 1 --rate 400 --past 200MB --old-rate 1300 --scenario kill-leader --repeat 5 --duration 10s
    bin/mayfly bench $day --routes 10 --rate 1000 --revisit --old-rate 2000 --scenario storm --repeat 20 --duration 8s

They need 4 cores and 17 GB of disk. The load average was 36 to 55, and every answer was right. The goal is no gap over 2 s
between new holds, and one election for a killed leader.

| fault | old calls a second | commit | longest gap between new holds | elections on a route, each time |
|---|---|---|---|---|
| leader killed, once, with `--give-up 4`: **before the cure** | 1,300 | bd4673a | **5,058 ms**, and over half of the writes were never decided | **12** in 20 s |
| leader killed, 5 times | 1,300 | 505f2ed | 215, 195, 375, 347, 232 ms | 1 |
| the same | 1,300 | 354fff8 | 238, 295, 225, 226, 317 ms | 1 |
| the same | 2,000 | 505f2ed | 354, 370, 433, 403, 259 ms | 1 |
| the same | 2,000 | 354fff8 | 328, 352, 493, 307, 551 ms | 1 |
| leader killed, 3 times, with `--give-up 4` | 8,000, of which 4,400 were served | 354fff8 | 386, 514, 461 ms | 1 |
| 20 storms | 1,300 | 354fff8 | 665 ms | 1 at most |
| 20 storms | 2,000 | 505f2ed | 710 ms | 2 once, else 1 at most |
| 20 storms, with 8 nodes a worker and four routes filled by `--fill 200MB`, and `--give-up 4` | 2,000 on each of the four | 354fff8 | 1,345 ms | 2 once, else 1 at most |

The largest worker had 107 MB, or 112 with eight nodes. [cold-leader.md](../decisions/cold-leader.md) says how such a route used to fail.

## Shared workers

With `--nodes-per-worker 50` a storm kills 8 workers of 25. In six storms (613f2f5 and fe07853) every route wrote again
in 0.2 to 0.9 s, and used at most one term. The write p99 was 39 to 42 ms over 30 s; over 10 s it was 45, 43 and **532**.
A worker with 50 nodes reached 157 MB. In one storm 35 routes used a term though their leader and a quorum were
counted as alive. We did not find out why, and it did not recur in seven more. It was [looked for again](../decisions/admitted-limits.md).

## A lost disk, and workers that live too briefly to refill it

One route of 200 MB took 200 writes/s under `mayfly up --lifetime 10s --worker-bandwidth 10`, and its leader's shard was
killed and emptied (9b645a5). The node followed again after 56 s, through eight workers, each of which carried on from the last.
The route stopped for 1.3 s when it lost that leader, and for at most 0.33 s at a time during the copy, in which its
leadership changed hands about ten times.

## Garbage

Thirty minutes at 7f96ed4, with 1,887 workers started and 196 killed:

    bin/mayfly up --routes 20 --lifetime 2m --log-retention 1m
    bin/mayfly bench --profile light --admin 127.0.0.1:8081 --rate 300 --duration 30m --retire-after 30s --old 0

| minute | 1 | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|
| written to the store so far, MB | 50 | 289 | 589 | 894 | 1,201 | 1,507 | 1,813 |
| held in all partitions, MB | | | | 32 | 34 | 32 | 32 |
| the data folder, MiB | 1,479 | 2,169 | 2,283 | 2,286 | 2,285 | 2,285 | 2,284 |
| memory of the workers, MiB | 401 | 433 | 466 | 439 | 460 | 447 | 462 |
| of the 8 shards | 237 | 766 | 1,174 | 1,332 | 1,340 | 1,375 | 1,309 |
| of the gateway | 87 | 107 | 109 | 111 | 112 | 112 | 112 |

What the partitions held was read from minute 12 on, key by key, so it includes whatever killed workers left. All but
32 MB of the folder was the logs of Pebble, which the shards used then. [Their own engine](../decisions/engine.md) keeps far less.

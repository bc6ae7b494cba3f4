# The manual's figures while 0.4.0 was being written

These stood in the manual before [the final runs](runs-of-0.4.0.md#the-final-runs). **All are of earlier code,** between `17bf798e` and the release. The method is [the manual's](../../docs/reference/performance.md#method), but no VM's memory was written beforehand.

## The peak on one machine

    scripts/peak.sh peak --warmup 4s --duration 20s

That is the whole peak with one burst, a reader following every route's log, and two-minute lives. The two releases ran in turn. Every write was answered, and no answer was wrong.

| | 0.4.0 | 0.3.0 |
|---|---|---|
| write p99, ms | 36.9, 27.5, 27.9 | 311†, 71, 62 |
| write p50, ms | 19.1, 18.7, 18.8 | 40.2†, 26.9, 25.7 |
| write p99.9, ms | 467, 34, 37 | 631†, 107, 106 |
| cores | 15.2, 14.8, 14.8 | 20.6†, 21.1, 20.9 |
| cores taken | 0.0, 0.1, 0.1 | 1.0, 0.1, 0.1 |

The tail follows what the host takes. In another such comparison it took 4.7, 5.6 and 0.6 cores from 0.4.0, whose p99s were then 89, 393† and 36.
In 0.4.0 a store call takes effect only when its injected delay has ended. 0.3.0 hides part of its waits in that delay.

## Other loads

Each row is `scripts/peak.sh` with these arguments. The host took under a core, unless the row says otherwise.

| load | arguments | goal | measured |
|---|---|---|---|
| the peak for ten minutes | `peak` | p99 of 28 ms and p99.9 of 80, on 15 cores | **missed**: 44 and 86, on 16.7. p50 is 21.8 |
| the peak, with a feed in four parts | `feed --warmup 10s --duration 20s`, and `unfollowed` | p99 within 1.25 times | 27.1 ms for 26.0, on 14.8 cores for 13.5 |
| a change's way to that feed's consumer | | p99 of 100 ms | 10.0. A new consumer first lists 573,000 bookings, and in those 6 s a change waits up to 5.9 s |
| an on-sale, with half its calls by HTTP/1.1 | `on-sale --duration 15s` | p99 of 50 ms | **missed**: 72, with 1.2 cores taken |
| three times the most that it carries | `flood` | 90% of that most is decided | **missed**: 71%†, and waits were not normal 30 s later |
| a real day of 2,000 orders a second | `real-day --warmup 5s --duration 25s` | p99 of 60 ms for a journey's hold and its sale | 49 and 46, on 14.7 cores |

Two figures are single runs of earlier code. At 60,000 writes a second (`headroom`), [20 s with no kills and no past](../decisions/turns-on-a-grid.md#what-it-gained) had a p99 of 132 ms, and **the goal of 60 is missed**.
While six cores spun on other work, `peak --warmup 5s --duration 20s` had a p99 of 35 ms, for a goal of 50.

One PostgreSQL under [the same delay](../../peers/README.md), with one copy and only the writes, had a p99 of 127 ms on 1.6 cores: `cd peers && go build && ./peers -rate 40000 -measure 15s postgres`.

## Faults at the peak

Each row is `scripts/peak.sh` with these arguments: one run, in which the fault comes three times. The host took under a core.

| fault | arguments | goal | measured |
|---|---|---|---|
| 30% of the workers are killed | `storm --cold-start 200ms` | every route writes in 0.7 s | **missed**: 1.39, 0.66, 1.54. p99 is normal after 3 s |
| the same in a real day | `real-storm` | every journey settles in 5 s | 3.7, 1.1, 0.9 |
| every shard stalls for a second | `stall --cold-start 200ms` | | every route writes in 1.5, 1.5, 1.6 s. p99 is normal after 2 s |
| every process but `up` is killed | `restart-all --cold-start 200ms --duration 12s` | every route writes in 3 s | **missed**: 3.4†, 3.6†, 3.7† |

These are single runs of slightly earlier code, with shorter phases. [One journal entry](../decisions/after-a-death.md) has the method of the first two, and [another](../decisions/failures-at-the-peak.md) that of the last two.

| fault | command | goal | measured |
|---|---|---|---|
| a worker that leads 149 to 191 routes is killed | `mayfly bench --scenario kill-leader` | | every route writes in 0.28 to 0.35 s |
| a leader's worker is paused | `mayfly bench --scenario pause-leader` | every route writes in 0.7 s | **missed**: 0.58, 0.83, 0.59 |
| one machine of fifteen is dead, at half the peak | `scripts/peak.sh dead-leader`, `dead-seed`, `dead-front` | p99 within 1.25 times | **missed**: 52, 50, 49 ms, for a usual 24 to 31. In the first 5 s: 348, 119, 490 |
| or hung | `hung-leader`, `hung-seed`, `hung-front` | the same | **missed**: 47, 55, 48† ms. In the first 5 s: 375, 119, 946† |

## A store in a bucket

Ten cores of a busy host ran the cluster, the generator and an S3 server whose files were in memory, under the same delay. [The journal](../decisions/bucket.md#figures) has the command. The code was slightly earlier.
At 10,000 writes a second, write p99 was 168†, 67 and 103 ms, and p50 41†, 34 and 34. **The goal, a p99 of 50 ms, is missed.**

## More machines

    bin/mayfly bench --machines 160 --routes 200 --nodes-per-worker 20 --rate 2000 --past 0 --follow=false \
        --warmup 3s --duration 6s --phases steady

Each machine is [one `up` on this host](../../docs/internals/bench.md#many-machines), so there is no real network. Their data is in memory, so a sync costs only the injected delay.
1,000 machines add `--machines 1000 --shard-machines 50 --front-machines 12`.

| | goal | write p99, ms | cores | taken |
|---|---|---|---|---|
| 160 machines | 30 ms | **missed** in one: 29.3, 31.7 | 18.6, 19.0 | 0.2, 1.2 |
| 1,000 machines, on 0.3.0 | | 259†, 203†, 177† | 24.1†, 24.0†, 22.8† | |

## Separate machines

    bin/mayfly bench --admin HOST:8081 --rate 40000 --start-at $T --part $I/6

The machines were AMD EPYC VMs on shared hosts, which took up to 60% of their cores. Any two were at least 2 ms apart, through tunnels that ran on those cores. So the waits depend more on the hour than on the code.
Each row is one run of 20 to 40 s, with every answer right. [The journal](where-the-time-goes.md) has each wait's stages, and the commits.

| machines | a round trip: mean, p99 | write p50, p99 | cores | goal for p99 |
|---|---|---|--:|---|
| the peak on 42 of four cores, in three zones | 4.0, 17 | 81, 166 | 31 | **missed**: 50 |
| the same, on busier hosts | 7.5, 53 | 126†, 379† | 28 | |
| that, while a zone is cut off | | 137†, 524† | | **missed**: 100 |
| a quarter of the peak, on 10 | 6.3, 32 | 69, 152 | 10 | |
| 3.6 times that, on 40 | 11.9, 74 | 160†, 635† | 33 | **missed**: the same |
| the peak on 200 of two cores | 8.9, 70 | 203†, 954† | 57 | **missed**: 75 on 1,000, which were not run |

A write makes eight round trips. Above twelve machines it also waits for [the slowest of them all](../../docs/internals/rollbacks.md#above-twelve-machines), which took 20 to 44 ms on 42, and 75 on 200.

## Lists, searches and cancelling

    go test ./e2e -run '^$' -bench Line -benchtime 3x

The cluster and one client share four cores, with no other load. [The journal](../decisions/ledger-version-3.md#figures) has more sizes.

| call | ms |
|---|---|
| a manifest of 5,000 from a new leader; if 50 or 100 sailings were on sale at once | 200 to 240; 710 to 960 |
| a manifest of 50,000 from a new leader | 2,200 to 2,400 |
| a week's search of ten routes of 85 sailings, p50 and p99 | 23, 38 |
| cancelling 5,000 or 50,000 bookings | 12 to 37 |

## Sizing

On shared hosts, the wait for the slowest of all machines was a third of a write's wait. A machine with only a launcher idled on about 7 millicores and 30 MB, and took about 40 millicores while others were busy. One keeper kept 20,000 workers going in a simulation.

These four-core machines [carried the peak](#separate-machines), also with one zone of three cut off, but missed its goals for waits. Their cores include `up`'s, which are mostly for witnessing.

| role | machines | cores used in all |
|---|--:|--:|
| launchers and their workers | 15 | 13 |
| shards | 12 | 10 |
| gateways | 9 | 5.4 |
| mailbox servers | 6 | 2.6 |

All of them took 11 GB of memory after a minute. A worker with 333 nodes takes 200 to 300 MB.

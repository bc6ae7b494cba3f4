# The manual's figures up to 0.3.0

This was the manual's page on performance at `17bf798e`, which is "the present code" below. [The manual](../../docs/reference/performance.md) has today's figures.

**One 32-core machine carries Ferrybook's peak, but misses some goals for its waits, and those for its cost.** The peak is 2,000 routes with 40,000 writes and as many reads a second.
In three short runs, write p99 was 107, 115 and 46 ms, for a goal of 35, on 20 to 21 cores, for 16. **Only [one section](#what-the-present-code-takes) is of the present code.** The others are of `6a125c19` or earlier, which was faster.
`cb00b65` had 0.2† to 3.1† s, the baseline 10.9† s, and the best of [three other systems](#against-other-systems) 101 ms.
Recovery from faults at the peak misses some goals: [one restart of everything](#faults-at-the-peak) took 10.5† s. Several machines take more cores than their goal.
On [42 machines in three zones](#separate-machines), write p99 was 102 ms, for a goal of 50.

## Method

The load comes from [`mayfly bench`](../../docs/internals/bench.md), which is open-loop and checks every answer. Times run from when a call was due, through every retry.
Store calls are synced, and are delayed by 10 ms at the median and 80 ms at p99. Unless a section says otherwise, the cluster and the generator share one 32-core AMD EPYC VM, and there is one read for each write.

A run marked † is invalid, because the generator fell behind. It shows that the goal was not met on that host, but not what the cluster alone would do.
A VM's first run tends to be slow, so most runs followed one write to some 56 GB of its memory. Cores that its host took away are called *stolen*. [The journal](runs-before-the-release.md) lists the latest runs in order, with the trials between them.

## What the present code takes

Each figure is one run, taken in turn with `6a125c19` on a VM that ran nothing else. Every write was answered, and no answer was wrong. No run of ten minutes has been made.

| | `6a125c19` | now |
|---|---|---|
| `scripts/peak.sh peak --duration 15s`: write p99, ms | 34.3, 30.5, 28.5 | 107, 115, 46 |
| its p50, ms | 19.6, 18.4, 17.9 | 31.5, 30.0, 26.1 |
| its cores | 18.9, 18.5, 18.8 | 20.3, 20.2, 20.6 |
| `scripts/peak.sh restart-all --repeat 1 --duration 15s`: write p99 before the restart, ms | 30†, 29†, 28† | 62†, 48†, 59† |
| its longest gap for new holds, s | 4.1†, 3.6†, 3.5† | 4.0†, 4.1†, 3.4† |
| [160 machines](#more-machines), phase `steady`: write p99, ms | 21.8, 20.9, 21.0 | 40.2, 41.2, 39.2 |
| their cores | 13.7, 12.8, 12.9 | 17.3, 17.8, 16.8 |
| 1,000 machines, likewise | 32.0, 38.9, 44.5† | 259†, 203†, 177† |
| their cores | 19.0, 18.5, 18.5† | 24.1†, 24.0†, 22.8† |

The journal has the shares of the main causes: [every step of Raft goes through its library](../decisions/no-fast-path.md), [a write waits for its witnesses](../decisions/steps.md), and above twelve machines for [a census](../decisions/census.md). It has [other runs](what-the-fixes-cost.md) too.

## More machines

    bin/mayfly bench --machines 160 --routes 200 --nodes-per-worker 20 --rate 2000 --past 0 --follow=false \
        --warmup 3s --duration 6s --phases steady,pause-seed,hiccups

Each machine is [one `up` on this host](../../docs/internals/bench.md#many-machines), so there is no real network. Their data is in memory, so a sync costs only the injected delay.
`52f117e`, the last commit before the rules on rollbacks and clocks, ran in turn through `--program`. Each figure is one valid run at `544bd869`. A star marks one with 2 to 6 cores stolen, and the rest had 0.7 at most.

| machines | write p99, ms | at `52f117e` | cores | at `52f117e` |
|---|---|---|---|---|
| 10 | 22.8, 23.6, 23.2 | 22.9, 24.4, 24.3 | 8.1, 8.0, 8.0 | 8.1, 8.5, 7.6 |
| 40 | 21.2, 21.5, 21.4 | 23.0, 23.9, 23.8 | 8.8, 9.6, 9.0 | 7.2, 9.0, 8.4 |
| 160 | 21.1, 27.8\*, 23.0\* | 23.2, 23.8, 23.7 | 13.2, 15.6\*, 14.2\* | 11.4, 12.2, 12.4 |
| 160, with a seed's `up` paused, and a burst | 20.4, 21.8, 23.3\* | | 14.4, 15.3, 16.5\* | |
| 160, with a different `up` stalled each second | 21.9, 22.0, 27.6\* | | 13.4, 14.7, 16.2\* | |

Write p99 should be within 1.15 times that of `52f117e`, or with a fault of the calm run. Two starred figures **missed** that. Read p99 is 24 to 30 ms, where it was 33 to 37.

Cores should be within 1.4 times on ten machines, and 1.15 on more. The median ratios are 1.00, 1.07 and 1.16. But `52f117e` wastes threads when `GOMAXPROCS` is set, as it is here.
With that mended, it took 6.3, 6.8 and 10.5 cores, in one run each. **So like for like the ratios are 1.29, 1.29 and 1.26, and the goal is missed on 40 and 160 machines.**
At this load each worker leads only 40 writes a second, so [nothing is batched, and each letter wakes three processes](../decisions/fewer-wake-ups.md).

`cb00b65` is overloaded on 160 machines. One earlier run† had a write p99 of 6.1 s on 28 cores, with 5.6 stolen.

**1,000 machines** add `--machines 1000 --shard-machines 50 --front-machines 12 --victims 10`, with `--phases idle,steady,dead-launchers`. In two of these three runs, the generator fell behind once the machines had died.

| 1,000 machines | goal | each run | |
|---|--:|---|---|
| ready, s | 30 | 11.3, 13.0, 12.5 | |
| cores when idle, with 31 GB | 5 | 3.8, 4.4, 4.4 | |
| write p99, ms | 40 | 37.1, 37.1, 41.2\* | **missed** once |
| in the 5 s after ten machines die, with a fifth of the workers | | 1,147†, 733†\*, 586\* | |
| from then on, with a burst | 40 | 40.2, 225† with 11 cores stolen, 47.4\* | **missed** |

The load takes 32 GB, and 18 to 20 of the host's 32 cores: about 5 each for the `up`s, the shards and the workers, 2.4 for the mailbox servers and 1.3 for the gateways. [The journal](../decisions/circle.md#at-1000-machines) has more.

## The peak on one machine

    scripts/peak.sh peak        # for ten minutes, or with --duration 130s

That is the whole peak with its bursts, a reader following every route's log, and two-minute lives, so that every worker is replaced.
Each run had default settings, which make three crews, and a VM of its own. All were valid. In each, all 25 million writes were answered, and no call wrongly.

| | goal | `8af98b0a` | `7686c5e4` | `272ebd6e` | |
|---|--:|--:|--:|--:|---|
| write p50, ms | 16 | 18.4 | 18.7 | 18.4 | **missed** |
| write p99 | 35 | 35.1 | 36.6 | 33.8 | **missed** twice |
| write p99.9 | 100 | 76 | 95 | 66 | met |
| read p50, p99, p99.9 | the same | 18.4, 34.8, 74 | 18.7, 36.6, 92 | 18.4, 33.8, 63 | p50 **missed**, and p99 once |
| followers' p99 | 10 | 3.9 | 4.3 | 3.8 | met |
| cores | 16 | 19.6 | 19.9 | 19.7 | **missed** |
| GB at most | 6 | 6.2 | 6.2 | 6.1 | **missed** |
| longest wait of a route for a new hold, s | | 0.6 | 0.7 | 0.7 | |
| the generator's lateness at p99, ms | 10, to be valid | 2.9 | 3.1 | 2.8 | |
| stolen cores, on average | | 0.06 | 0.02 | 0.02 | |

In the first, workers took 9.1 cores, gateways 5.5, shards 3.2 and mailbox servers 1.7. It wrote 105 GB to disk, and left 31 GB there.
A second's write p99 was usually 28 ms, and 38 in a burst. Its median rose from 27 ms in the first minute to 31 in the last. The journal says [where the time goes](../decisions/the-peak.md), and [what grows](../decisions/long-run.md).

The previous release, `cb00b65`, ran just before each, with its own script and generator and `--past 20000 --warmup 5s --duration 20s`. Its write p99 was 3,080†, 229† and 590† ms, and its p50 48 to 88, on 21 to 22 cores.
The baseline, `c297808`, decided 15,330 writes a second in one run† on such a VM, at a write p99 of 10.9 s.

**Part of the gain on older runs is the generator's, and not the cluster's.** It sends the same calls, but collects its garbage more rarely, opens fewer connections at once, and asks the kernel for short time slices. It takes 3.4 cores, where `cb00b65`'s takes 4.2.
So it sends more punctually, which by itself lowers the measured waits. In [one pair of runs](../decisions/front-again.md), write p99 fell by 12 ms and its lateness by 9.

### Faults at the peak

    scripts/peak.sh storm --past 20000 --warmup 3s --duration 8s --repeat 3
    scripts/peak.sh stall --past 20000 --warmup 3s --duration 10s --repeat 1    # or restart-all, restart-shards, restart-mailboxes
    bin/mayfly chaos --routes 2000 --past 20kB --rate 40000 --gateways 8 --outage 6s --faults kill-store

The goals ask for three valid runs of each. **Each row is one short run, and only the storms' was valid.** In the others, the generator fell behind with the fault. None had a wrong answer, or over 0.2 cores stolen.
[Normal](../../docs/internals/bench.md#scenarios) means within 1.5 times the write p99 before the fault, which was 24 to 27 ms. A burst of 4 s came 4 s after the first storm, and 2 s after each stall or restart.

| fault | commit | longest wait of a route for a new hold | its goal | normal after | its goal |
|---|---|---|--:|---|--:|
| 30% of the workers killed, three times | `8af98b0a` | **1.07: missed**, 0.66 and 0.70 s | 1 s | **not within 8: missed**, 3 and 3 s | 5 s |
| every shard stalled for 1 s† | `8af98b0a` | 1.6 s | | **6 s: missed** | 5 s |
| every mailbox server killed† | `7686c5e4` | 0.7 s | 5 s | 6 s | |
| every shard killed† | `7686c5e4` | 3.1 s | 5 s | 5 s | |
| again† | `272ebd6e` | 2.9 s | 5 s | 5 s | |
| everything but `up` killed† | `8af98b0a` | 3.3 s | 5 s | 5 s | |
| again† | `272ebd6e` | **10.5 s: missed** | 5 s | not within 10 s | |
| every shard dead for 6 s† | `8af98b0a` | all had written 3.5 s after its end | 5 s | | |
| again† | `272ebd6e` | 3.9 s after its end | 5 s | | |

**That restart of 10.5 s breaks promise 5, and is the only one that was run at `272ebd6e`.** It is not traced, and may be a regression: how workers read their logs changed after `7686c5e4`. Until then they did not read them again after a shard's restart.
With six cores fewer, [older code](older-figures.md#faults-at-the-peak-at-083340f4) took 5.3† s to restart everything. The journal has [the time of each step](../decisions/restarts.md).

### One bad machine of fifteen

    scripts/peak.sh slow-leader --past 0 --warmup 3s      # or dead-, hung-, and -seed, -front

At half the peak, one of 15 machines on one host is dead, hung or slow for a minute. Write p99 over that minute should stay within 1.5 times the usual, which is that of the 15 s before.
Each row is one run, and none had a wrong answer. **Eight met the goal, and one missed it. But the host took cores away in six, so their ratios say little.** The dead leader and the dead front ran at `272ebd6e`, the slow leader at `083340f4`, and the rest at `f959a0f3`.

| the machine | is | write p99, ms: usual, that minute | ratio | in its first 5 s | longest wait of a route for a new hold, s | stolen cores |
|---|---|--:|--:|--:|--:|--:|
| that leads the most routes | dead | 22, 30 | 1.38 | 504 | 0.8 | 0.04 |
| | hung | 55, 64 | 1.16 | 545 | 0.9 | 3.9 |
| | slow | 22, 27 | 1.23 | 165 | | 0.03 |
| of a seed and its shard | dead† | 68, 57 | 0.85 | 88 | 2.1 | 3.3 |
| | hung | 44, 44 | 1.00 | 107 | 1.9 | 1.9 |
| | slow | 29, 40 | 1.37 | 27 | 0.3 | 2.6 |
| in front | dead | 22, 36 | **1.62: missed** | 98 | 0.3 | 0.01 |
| | hung | 35, 50 | 1.43 | 721 | 1.1 | 2.2 |
| | slow | 31, 33 | 1.08 | 132 | 0.3 | 0.8 |

### Half as much again

    scripts/peak.sh headroom --past 20000 --warmup 3s

The goal is 60,000 writes a second for two minutes, at a p99 of 60 ms. It is **missed**. One run† at `7686c5e4` decided them all, at a p50 of 28 ms and a p99 of 206, on 21.0 cores and 6.5 GB, with 0.01 cores stolen.
A second's p99 was usually 68 ms, and up to 942 at worst. No answer was wrong.

### A flood of retries

    scripts/peak.sh flood --warmup 3s

The generator cannot offer three times the peak. So 200 routes, with their gateway, get two cores, and the run finds the most that those carry. Three times that then comes for 30 s by HTTP/2, from customers who retry every 0.1 s for 3 s.
**The goals are missed:** 90% of the most should be decided, and waits be normal 5 s afterwards. Each row is one run, and all but the first were beside three others on the VM. No answer was wrong, and no cores were stolen.

| | the most, writes/s | decided | admitted p50, p99, s | the gateway's memory | afterwards |
|---|--:|--:|--:|--:|---|
| `272ebd6e` | 15,480 | **73%** | p99 of 3.7 | | Not normal: 3,846 more writes were given up, and a route waited 3.4 s for a new hold. |
| `9dfcd545` | 10,850 | **74%** | 0.4, 2.2 | 0.4 GB | Nobody gave up after 1 s. A second's p99 was then 109 to 578 ms, against 87 to 160 before. |
| again† | 12,092 | **63%** | 0.4, 5.2 | 0.4 GB | The same, with 54 to 889 ms, against 66 to 215. |
| with `--http 0 --rate 4000`†, which ran out of HTTP/1.1 connections | 8,772 | 82% | 0.3, 2.2 | 0.5 GB | not normal |
| `7b1d72a9`†, before [the gateway's intake](../decisions/flood.md) | 10,892 | 21% | 35, 72 | 1.2 GB | A third of the usual load was decided, and a route waited 60 s. |

## Separate machines

    bin/mayfly bench --admin HOST:8081 --rate 40000 --warmup 15s --duration 1395s --start-at $T --part $I/6

The peak ran on 42 four-core VMs in three zones, with default settings and the usual injected delay, cap and kills. Two machines sent everything 60 ms late. Six more made the load.
A round trip between any other two took 2.3 ms at p50 and 13 at p99, through tunnels on the VMs' own cores. The VMs' speeds differ, and their hosts took 11 of the 168 cores away.
This is one run at `ba4351f7`, from 100 kB a route. The generators kept up, and all 118 million answers were right. [The journal](real-machines-again.md) has more, and the earlier runs, some of which were quicker.

| | goal | measured |
|---|---|---|
| write p50, p99, p99.9 in the 20 minutes before the faults | p99 of 50 ms | **missed**: 44, 102, 291 ms |
| cores; GB at most | | 25; 16 |

A run of four minutes at `8af98b0a`, with no slow machine, [had the faults](a-zone-at-the-peak.md). All its 22.6 million answers were right, but it is invalid, since generators stalled for 2 s in the first cut.

| | goal | measured |
|---|---|---|
| write p50, p99 in the two minutes before the faults | p99 of 50 ms | **missed**: 37, 65 ms |
| 30% of the workers killed, once: every route had written after | 2 s | 1.8 s |
| a zone cut off for 25 s, twice: the same | 5 s | 2.7, 3.0 s |
| the longest gap on a route in each cut | | 2.3, 2.5 s |
| write p99 from 10 s after each cut, until it ended | the rest carry the load | 146, 163 ms |

In a trial before it, on slower hosts, the second cut took 5.3 s, and left a p99 of 365 ms.

About half of the long run's median is the test network's: it is 20 ms, as on one host, plus eight mean round trips of 3 ms. A write [makes seven](../decisions/round-trips.md) by design.

**Power cuts lost nothing.** Five machines at `ba4351f7` took 16 cuts of one, several or all of them, at 4,000 writes a second. All 1.9 million writes were in the logs. With syncs turned off, one cut lost 28,773.
Nine restarts followed the loss of a majority†. Ten routes that were called all the time wrote again in 3.9 to 5.0 s. But one waiting write on each of 200 routes took 4.7 to 6.4 s, which **missed** the 5 s eight times.

**The goal for growth is missed.** Four times the machines should carry 3.4 times the load at a p99 of 50 ms. In runs of 30 s at `ba4351f7`, neither size held that at any load, with round trips of 2 to 3.4 ms at p50 and 10 to 19 at p99.
At best, ten machines had 55 ms at 4,000 writes a second, and forty had 62 ms at 16,000.
Throughput does grow: ten carried 16,000 at a p99 of 86 ms on 9 cores, and forty 64,000 at 113† ms on 35.

### A destroyed machine

Those 42 machines carried the peak for 14 minutes at `71ba4439`, with `--move-after 20s` and none slow, while two of the twelve shards' machines were destroyed. The run was valid, and all 70.9 million answers were right.
Round trips took 2.2 ms at p50 and 17 at p99. Over the whole run, write p50 was 48 ms and p99 122, which **misses** the goal of 50.

| destroyed | records | all were rebuilt after | write p99 before, and while they moved | longest gap on a route |
|---|--:|--:|---|--:|
| a seed | 1,001 | 101 s | 103, 89 ms | 0.5 s |
| four minutes later, a machine in another zone | 953 | 69 s | 98, 158 ms | 1.3 s |

### One node a worker

With `--nodes-per-worker 1`, the peak has 10,000 workers. They ran on 156 such VMs for 210 s at `71ba4439`, from 20 kB a route. All 17.5 million answers were right.
This is one run†, in which one generator of six was 12 ms late.

| | goal | |
|---|--:|---|
| write p50, p99, p99.9 before the faults | p99 of 50 ms | **missed**: 77, 198, 281 ms |
| cores; GB at most | | 122; 105 |
| 30% of the workers killed: every route had written after | 2 s | 1.6, 1.9 s |
| 30% paused for 30 s: the same | 5 s | 3.7 s |
| those zombies had all left, after they woke | | within 5 s |

This many packets slow the test network: its round trips took 4 ms at p50 and 35 at p99. At a quarter of the load they took 2 and 20, and a valid run of 20 s had a write p50 of 37 ms and a p99 of 98.
[The journal](ten-thousand-workers.md) has more on both runs. Nothing has run on more than 156 real machines.

## An on-sale

    scripts/peak.sh on-sale-http2 --past 0 --warmup 2s --duration 10s
    scripts/peak.sh on-sale --past 0 --warmup 2s --duration 10s

Fifty routes take 10,000 writes and 250,000 reads of their seat maps a second, with 20,000 watchers, beside 2,000 ordinary writes a second on 2,000 routes.
These runs are at `7686c5e4`, and neither gave a wrong answer. **The goals were met by HTTP/2 in one valid run, where three are asked for. They are missed when half of the calls come by HTTP/1.1.**

| calls come by | write p99, ms | read p99 | watchers' p99 | cores: gateways, workers, generator | stolen |
|---|--:|--:|--:|---|--:|
| the goal | 50 | 50 | 100 | | |
| HTTP/2 | 27.5 | 33.3 | 50.4 | 6.8, 5.7, 6.6 | 0.1 |
| both† | 78.8 | 87.6 | 108 | 8.8, 5.0, 8.3 | 0.3 |

Each call by HTTP/1.1 has system calls of its own at both ends, which fills the machine. [The journal](../decisions/on-sale.md) compares the cost with the roofline.

## Beside a batch job and exports

    scripts/peak.sh neighbours --warmup 2s --duration 15s

That is half the peak, beside bursts of 2,000 holds on one route and 300 readers of whole logs. **The goals were met in one valid run, where three are asked for.** It was at `7686c5e4`, and 0.01 cores were stolen.

| write p99, ms | usual | beside them | ratio | goal |
|---|--:|--:|--:|--:|
| all customers | 21.2 | 20.4 | 0.96 | 1.25 |
| those on the batch's route | 20.9 | 21.8 | 1.04 | 2 |

The neighbours [wait instead](../decisions/fairness.md): the batch's p99 was 487 ms, and the readers got 76,000 entries a second between them.

## A hundred thousand routes

`scripts/peak.sh many-routes` has 100,000 routes with [`--idle-after 10s`](../../docs/operate/sleep.md). Of those, 2,000 take 11,000 writes a second, at a p99 of 21 ms on 15.6 cores and 4.2 GB. This is one run at `5b487302`, with no wrong answer.

| | goal | measured |
|---|---|---|
| a sleeper's first call, of 200 with up to 5 MB | p99 of 500 ms, with the cold start | 307 ms |
| 10,000 are called at once | all served in 10 s | 7.1 s |
| the others' write p99 meanwhile | 42 ms | **73 ms** |
| all asleep, from 20 s after the load, with its followers waiting | half a core and 2 GB | 0.32 cores, 1.95 GB |
| `kill -9` of everything under load, until all 2,000 have written | 10 s | 7.9† s, which is over the 5 s of promise 5 |
| the views of `mayfly status`, and of the live page | 1 s | 0.52 s, 0.21 s |
| the load returns to 2,000 sleepers at once | | p99 of 1.7 s in its first second |
| the first start, which creates the routes | | all exist after 67 s. `/readyz` also waits until each has been tried, which has not been timed |

[An earlier run](../decisions/many-routes.md#shifts-and-a-crowd) at twice the load filled the machine. The others' p99 rose to 561† ms, the restart took 10.6† s, and 2.2 GB stayed in use.

`scripts/peak.sh day` compresses a day of 5,000 routes into 96 s, with a peak of 10,000 writes a second. These two ran side by side, on 16 cores each:

| | worker-seconds | workers and cores at night | write p99: all day, at night |
|---|--:|--:|--:|
| without sleep | 4,595 | 46, 5.2 | 116† ms, 27 ms |
| `--idle-after 3s` | 3,666 | 10, 0.7 | 692† ms, 225 ms |

With so short a wait, routes sleep between their customers' calls. So sleep is off by default. Choose a wait that is far longer than the gaps in a route's working day.

## Moving records

    scripts/moves.sh drain      # or grow, or comeback
    SIGNAL=STOP ROUTES=200 scripts/seeds.sh 190 --rate 10000 --past 200MB --past-routes 2

These put 10,000 writes and as many reads a second on 200 routes, two of which have 200 MB. Each row is one run, in which every answer was right. All but `drain` shared the VM and its disk with another, which raises their waits.

| case | commit | all had moved | write p99 before, meanwhile and after, ms | longest gap |
|---|---|---|---|--:|
| `drain`: one shard of eight, whose disk is then destroyed | `71ba4439` | 146 records and 262 MB, in 37 s | 57, 40, 29 | 0.13 s |
| `grow`: 8 shards to 16, until within 20% of even | `95f4cd61` | 482 records and 1,659 MB, in 101 s | 88, 86, 47 | 0.26 s |
| `comeback`: one of eight shards' machines dies, and returns with an older disk | `b643023c` | 139 records and 409 MB, in 16 s | 35, 29 | 0.16 s |
| of ten machines, the five seeds fall silent in turn | `71ba4439` | each in 23 to 36 s | 91 meanwhile | 1.3 s |
| the same, and the rest are then killed and restarted† | `95f4cd61` | each in 26 to 37 s | 117 meanwhile | 1.1 s, and 3.9 at the restart |

A drain should keep p99 within 1.25 times its usual. It was 0.7 times that before, and 1.4 times that after, but only the time after had no burst.
In `grow` the new shards have been running, drained, since the start. An earlier run was ended after 105 s, when the shards were not yet even.

## Backups

`scripts/backups.sh with` and `without` each ran twice at `bf4b467b`: 500 routes at 10,000 writes a second, for a minute. The [series](../../docs/operate/backup.md#continuous-backups) was on the shards' own disk. Every answer was right.

| | no backups | a backup every 30 s |
|---|---|---|
| write p99 | 18.3, 18.4 ms | 18.7, 18.4 ms |
| the shards' cores | 1.57, 1.59 | 1.76, 1.67 |

An incremental backup took 4.9 to 5.3 s, so a restore would have lost 36 s at most. Each added 300 to 330 MB, which is about 38 GB an hour, and `mayfly backup` took 0.3 cores.
Restoring the last, of 840 MB, took 3.6 s. Merging all three took 12 s, after the load had ended. Pruning under load, and shards with days of data, have not been measured.

## Streams

    bin/mayfly bench --scenario streams --routes 1 --random-kills 0 --warmup 2s --duration 8s --streams 10000 --append-rate 100000 --gateways 8

Appends are of 256 bytes, there are 20 live readers, and the VM has one disk. Each run's history kept every promise. Those at `66192982` lasted 12 s.

| streams | appends/s, gateways | commit | p50, p99 of each run, ms | cluster's cores | written to disk |
|---|---|---|---|---|---|
| 10,000 | 100,000, 8 | `4c88dfd4` | 33, 59; 33, 58 | 17.2 | 715 MB/s |
| | | `66192982` | 36, 88 | 17.3 | 701 MB/s |
| 1 | 20,000, 2 | `4c88dfd4` | 29, 56† | 2.6 | 118 MB/s |
| | | `66192982` | 27, 43 | 2.8 | 115 MB/s |

Both rates are carried. **The goal of a p99 of 50 ms at 100,000 a second is missed.** An append writes 7.1 kB to disk, where a log and a table on five nodes need 2.6. [The journal](../decisions/appends.md) says where the time and the bytes go.

**Beside bookings.** 4,000 writes a second on 200 routes had a p99 of 21 ms beside 20,000 appends a second to 1,000 streams, in one run at `4c88dfd4`. A run of older code had 36 ms, against 18 alone.

**Idle streams cost disk space, and no memory beyond the workers' caches.** This is one run at `66192982` with `--idle-streams 1000000`, on three cores of a busy machine. Each has one message, so with replicas they hold 1,220 MiB.

| the idle cluster | disk, MiB | memory, MiB | cores | ready after a restart |
|---|--:|--:|--:|--:|
| without them, just restarted | 96 | 525 | 0.11 | 2.4 s |
| 25 s after they were made | 1,704 | 1,351 | 0.18 | |
| with them, just restarted | 1,632 | 485 | 0.23 | 2.4 s |

[JetStream](../../peers/README.md), with five replicas, every write synced and the same delay on its log, was given the same appends for 10 s on another VM of this kind (`peers -rate N -streams 64 jetstream-appends`).
Its p99 was 873 ms at 10,000 a second, and 3.4 s at 50,000, on 16 cores. At 100,000 it gave no result within 27 s. With 8 or 256 groups in place of 64, it fell behind at 25,000.
So Mayfly carried twice the highest rate at which JetStream gave a result, but no rate in between was tried.

## Older runs

One node a worker beside slow machines or a lost zone, 200 MB routes, and PostgreSQL as the store were measured only on [older code](older-figures.md), which missed most of its goals.

## Against other systems

    cd peers && go build && ./peers -rate 40000 -measure 15s postgres      # or dragonboat, or jetstream

[The peers](../../peers/README.md) took 40,000 writes a second under the same storage delay, at `f2e49f8e`, on another VM of the same kind. They had no reads, bursts, HTTP or replaced processes. None gave a wrong answer.

| system | write p50 of each run, ms | write p99 | servers' cores |
|---|---|---|---|
| PostgreSQL, one copy | 31, 29, 30 | 168, 101, 106 | 2.0, 2.2, 1.9 |
| Dragonboat, five replicas | 59, 61 | 193, 205 | 13.9, 12.5 |
| NATS JetStream, five replicas, synced | 560 | **overloaded:** 27,935 writes failed or timed out | 14.7 |

The VM's host was busy during the second runs. The goal is a p99 of at most half the best peer's, which makes 50.5 ms. [Each of Mayfly's runs of ten minutes](#the-peak-on-one-machine) met it. The peers have a generator of their own, and were not run again beside those.

That lead comes from a slow store whose calls overlap, while those systems sync one call at a time. Held to their rule, Mayfly [has no lead](#other-stores). On a fast local disk, we would not expect one.
And Mayfly takes about ten times PostgreSQL's cores.

### Other stores

    scripts/peak.sh together --past 0 --warmup 3s --duration 20s      # or undelayed
    bin/mayfly bench --store URL --store-latency 10ms,80ms --routes 200 --rate 2000 --past 0 --warmup 3s --duration 15s

Each is one valid run at `083340f4`, with no wrong answer and 0.01 cores stolen at most.

| store | writes/s | write p50, p99, ms | cores |
|---|--:|--:|--:|
| all shards are slow at the same moments | 40,000 | 22.9, 97.3 | 20.1 |
| no delay but the disk's | 40,000 | 11.8, 28.8 | 20.7 |
| one PostgreSQL with 4 GB of buffers, and the usual delay | 2,000, the most that was tried | 17.4, 32.0 | 6.2, and 12.4 on the whole VM |

So when the shards are slow together, Mayfly has no clear lead on PostgreSQL alone.

With `scripts/peak.sh serial`, a node's writes do not overlap, which is the peers' rule. One such run† of the peak at `f959a0f3` kept up, at a write p50 of 109 ms and a p99 of 236, on 20.6 cores with 1.5 stolen. **That is slower than PostgreSQL and Dragonboat.**

**Not run on this code:** etcd.

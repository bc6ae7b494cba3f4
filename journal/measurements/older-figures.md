# Older figures

These once stood in the manual: the first three sections until [frames](../decisions/frames.md) changed the write path. They do not describe today's code, whose figures are in [the manual](../../docs/reference/performance.md).
The goals are those of their time, and † marks a run in which the generator fell behind.

## The peak on one machine

    make build && scripts/peak.sh peak --duration 45s

That is the whole peak, at 667 nodes a worker, with a reader following every route's log. At `cb00b65`, three runs had a write p99 of **3,310 ms†, unanswered† and 166 ms†**.
The VM's host took up to 8.6 cores away in one of them. Three runs of 50 s with another generator, and no readers of the logs, were overloaded too.

## Older runs

These are from before `52f117e`, and have not been repeated. Each link has the commands, the hardware, and the runs that went worse.

| run | goal | measured | commit |
|---|---|---|---|
| [The peak on 120 four-core machines](runs-on-many-machines.md), seven of them slow, for 15 minutes | write p99 of 50 ms | 291 ms: **missed** | `c8049bb` |
| The same after three fixes, for 15 s, with 1 and with 50 nodes a worker | 50 ms | 124 and 87 ms: **missed** | `cd36950` |
| In those two runs, 30% of the workers killed at once | every route writes in 2 s | 1.6 and 1.0 s (2.4 s in the long run) | `cd36950` |
| Then one zone of three cut off | 5 s | 6.4 and 6.2 s: **missed** | `cd36950` |
| The peak with lighter traffic on 156 machines | 50 ms | 38 ms once, but 51 to 74 ms on other machines | `a929b87` |
| Four times the machines | 3.4 times the load | 2.3 times at most: **missed** | `e4969a0` |
| [4,000 writes/s on one machine](runs-on-one-machine.md), with 1,000 workers | 32 ms on 10 cores | 29 ms, but on 12.9 to 13.5 cores: **missed** | `9a77d80` |
| The peak on one machine, for ten minutes | 50 ms on 20 cores | 1.3 s† on 21 cores at best: **missed** | `36d1c83` |
| 30% of the workers killed at that peak | 2 s | 1.3, 1.2 and 2.3 s†: **missed** | `36d1c83` |
| [30% of the workers killed](runs-of-recycling.md), with 200 MB routes | 2 s | 0.7 to 0.9 s, and up to 1.8 s on a busier machine | `fe07853` |
| An idle route | 5 millicores | 6.6: **missed** | `fe07853` |
| [500 writes/s on PostgreSQL](runs-on-postgres.md), the most that has been tried | | write p99 of 34 ms, and 81 ms on a busy host | `a9a2ae0` |

## Against other systems

At `1206f33`, with 4,000 writes a second and no reads, Mayfly's write p99 was 35 to 42 ms. Under the same storage delay, PostgreSQL, etcd and Dragonboat had [147 ms or more](runs-on-one-machine.md#against-other-systems).

That lead comes from a slow store whose calls overlap, while those systems sync one call at a time. Held to their rule, Mayfly had 133 ms. On a fast local disk, we would not expect a lead.
And Mayfly costs much more: PostgreSQL took 40,000 writes a second on 1.9 cores, and Mayfly on 13.3.

## Faults at the peak, at `4c88dfd4`

    scripts/peak.sh storm --past 20000 --duration 10s --repeat 2      # or stall, restart-shards, restart-mailboxes, restart-all

The goals ask for three valid runs of each. **Each row is one short run, and all were invalid before their first fault.** None had a wrong answer.
Waits count as normal from the first second with a write p99 under 100 ms.

| fault | at | cores that the host took away | longest wait of a route for a new hold | its goal | normal after, for a goal of 5 s |
|---|---|--:|---|--:|---|
| 30% of the workers killed† | `4c88dfd4` | 2.3 | **1.5**, 0.7 s | 1 s | **6**, 3 s |
| the same, with everything on 20 cores† | `4c88dfd4` | 0 | **2.4, 3.2 s** | 1 s | **never**, nor before |
| every shard stalled for 1 s† | `4c88dfd4` | 1.1 | 1.7, 1.7 s | | 3, 3 s |
| every shard killed† | `4c88dfd4` | 1.3 | 4.2 s | 5 s | **8 s** |
| everything but `up` killed† | `4c88dfd4` | 4.1 | **6.9 s**, which breaks promise 5 | 5 s | **not in 13 s** |

## Half as much again, at `f2e49f8e`

    scripts/peak.sh headroom --duration 20s

The goal is 60,000 writes a second for two minutes, at a p99 of 60 ms. It is **missed**: one run† of 20 s at `f2e49f8e` decided 52,800 a second, at a p50 of 3.5 s and a p99 of 5.3, on 20.8 cores.
The generator was itself 5.2 s late. No answer was wrong, and the host took no cores away.

## The peak, at `f2e49f8e`

    scripts/peak.sh peak --duration 130s

That is the whole peak with its bursts, default settings, a reader following every route's log, and two-minute lives, so that every worker is replaced.
These three runs are at `f2e49f8e`. **The goal asks for three valid runs of ten minutes. These lasted 130 s, and two were valid.** Every call was answered, none wrongly, and the VM's host took no cores away.

| | goal | run 1† | run 2 | run 3 | |
|---|--:|--:|--:|--:|---|
| write p50, ms | 16 | 22.8 | 22.3 | 22.0 | **missed** |
| write p99 | 35 | 62.0 | 49.2 | 47.4 | **missed** |
| write p99.9 | 100 | 95.2 | 74.2 | 70.7 | met |
| read p50 | 16 | 22.8 | 22.1 | 22.0 | **missed** |
| read p99 | 35 | 62.0 | 49.4 | 47.6 | **missed** |
| read p99.9 | 100 | 95.2 | 74.2 | 70.1 | met |
| followers' p99 | 10 | 17.4 | 15.4 | 15.1 | **missed** |
| cores | 16 | 21.3 | 21.2 | 21.2 | **missed** |
| GB at most | 6 | 6.7 | 6.5 | 6.4 | **missed** |
| the generator's lateness at p99 | 10, to be valid | 13.5 | 9.4 | 9.3 | |

Workers took 10.4 cores, gateways 5.1, shards 3.2 and mailbox servers 2.3. A trial of 76 s on another VM had a p99 of 36 ms, which these runs did not repeat. [The journal](../decisions/the-peak.md) has it, and where the time goes.

The previous release, `cb00b65`, ran in turn with these, for only 20 s each. Its write p99 was 725†, 150† and 274† ms, and its p50 66, 37 and 54, on 21.4 to 21.6 cores.

## 1,000 machines, at `82fe275e`

With `--machines 1000 --shard-machines 50 --front-machines 12 --phases idle,steady,dead-launchers --victims 10`, at `82fe275e`, in three valid runs. The VM's host took 3 cores away in the first.

| 1,000 machines | goal | measured |
|---|---|---|
| ready | 30 s | 17.6, 10.8, 10.2 s |
| idle | 5 cores | 3.9, 3.6, 3.4, and 21 GB |
| write p99 | 40 ms | **missed**: 58, 51, 50 ms |
| with ten launchers' machines dead | 40 ms | **missed**: 51, 41, 49 ms |

The load takes 22 of the host's 32 cores: 5.7 for the workers, 5.6 for the shards, 5.1 for the `up`s, 3.4 for the mailbox servers and 1.8 for the gateways. [The journal](../decisions/circle.md#at-1000-machines) has more.

## More machines, at `2e3aafa7` to `6cb03e96`

`52f117e`, the last commit before the rules on rollbacks and clocks, ran in turn through `--program`. The rows are at `2e3aafa7`, but for the last. Each figure is one run, and all were valid.

| machines | write p99, ms | at `52f117e` | cores | at `52f117e` | ratio of cores, and its goal |
|---|---|---|---|---|---|
| 10 | 22.0, 21.0, 21.0 | 22.7, 22.7, 22.7 | 11.4, 10.6, 10.6 | 8.0, 7.3, 7.2 | 1.47 for 1.4: **missed** |
| 40 | 20.6, 20.6, 21.1 | 22.8, 22.5, 22.4 | 10.8, 11.0, 11.0 | 8.3, 7.5, 7.7 | 1.42 for 1.15: **missed** |
| 160 | 22.0, 21.6, 21.9 | 24.7, 22.9, 23.4 | 17.7, 17.5, 17.3 | 13.7, 11.8, 12.1 | 1.44 for 1.15: **missed** |
| 160, with a seed's `up` paused | 22.3, 22.4, 21.4 | | 18.8, 19.0, 17.4 | | |
| 160, with a different `up` stalled each second | 21.9, 21.9, 21.1 | | 17.3, 17.8, 16.2 | | |
| 160, at `05f7662b` on another VM | 22.9, 22.3, 22.3 | 23.4, 23.2, 24.1 | 20.4, 19.5, 19.0 | 12.9, 12.9, 12.4 | 1.51 for 1.15: **missed** |

Read p99 is 21 to 24 ms, where it was 32 to 35. Of the extra cores at `2e3aafa7`, 1.8 to 2 are the workers', 0.6 to 1 the mailbox servers', and 0.3 to 1.2 `up`'s.
At this load each worker leads only 40 writes a second, so [nothing is batched, and each letter wakes three processes](../decisions/what-else-grows.md#reads-on-quiet-workers-tried-and-left). [Each way to send less](../decisions/quiet-crews.md) that saved much made some call wait longer.

The previous release, `cb00b65`, is overloaded on 160 machines. One run† had a write p99 of 6.1 s on 28 cores, while the host took 5.6 away.

These add `--machines 1000 --shard-machines 50 --front-machines 12 --phases idle,steady,dead-launchers --victims 10`. **One valid run met the goals, where three are asked for.**
The other was invalid only in the 5 s after the kills. [Three earlier runs](older-figures.md#1000-machines-at-82fe275e) missed the goal for p99.

| 1,000 machines | goal | `05f7662b`† | `6cb03e96` |
|---|---|---|---|
| ready | 30 s | 11.7 s | 11.2 s |
| idle | 5 cores | 4.6, and 25 GB | 4.2, and 25 GB |
| write p99 | 40 ms | **missed**: 53.5 ms | 36.1 ms |
| in the 5 s after ten launchers' machines die | | 40.2 ms | 48.6 ms |
| from then on | 40 ms | 38.4 ms | 34.3 ms |

The load takes 23 of the host's 32 cores: 5.5 for the workers, 5.5 for the shards, 5.4 for the `up`s, 3.7 for the mailbox servers and 1.9 for the gateways. [The journal](../decisions/circle.md#at-1000-machines) has more.

## The peak, at `6cb03e96`

These runs are at `6cb03e96`, in their order. **The goal asks for three valid runs of ten minutes. The only valid one lasted 130 s.** Every call was answered, and none wrongly.

| | goal | 130 s† | ten minutes† | 130 s | |
|---|--:|--:|--:|--:|---|
| write p50, ms | 16 | 99.8 | 24.7 | 21.1 | **missed** |
| write p99 | 35 | 2,359 | 211 | 46.8 | **missed** |
| write p99.9 | 100 | 2,933 | 457 | 92.2 | met in the valid run only |
| read p50 | 16 | 100 | 24.8 | 21.0 | **missed** |
| read p99 | 35 | 2,376 | 211 | 47.4 | **missed** |
| read p99.9 | 100 | 2,933 | 463 | 90.6 | met in the valid run only |
| followers' p99 | 10 | 285 | 44.8 | 11.3 | **missed** |
| cores | 16 | 19.4 | 21.0 | 20.7 | **missed** |
| GB at most | 6 | 7.8 | 7.9 | 6.7 | **missed** |
| longest wait of a route for a new hold, s | | 3.2 | 0.9 | 0.5 | |
| the generator's lateness at p99, ms | 10, to be valid | 2,081 | 72 | 7.6 | |
| cores that the host took away, on average | | 3.4 | 0.4 | 0.0 | |

In the valid run, workers took 10.2 cores, gateways 5.0, shards 3.1 and mailbox servers 2.3. The median second had a write p99 of 34 ms. [The journal](../decisions/the-peak.md) says where the time goes.
A later run of 590 s was valid, with no wrong answer, but carried an instrument and trial settings. It had a write p50 of 20.6 ms, a p99 of 72 and a p99.9 of 199, on 21.4 cores and at most 5.7 GB.
It wrote 104 GB to disk and left 31 GB there, and its check took 42 s. [Its trace](../decisions/long-run.md) shows what grows with time.

The previous release, `cb00b65`, ran after each of these, with its own script and generator, for only 20 s. The first time, the host took 3.3 cores away, and the generator dropped a fifth of the calls†.
The other two had a write p99 of 222† and 672† ms, and a p50 of 36 and 42, on 21.0 and 20.8 cores.

## Faults at the peak, at `05f7662b` and `3f606496`

    scripts/peak.sh storm --past 20000 --duration 5s --repeat 4           # or stall, for 10s and twice
    scripts/peak.sh restart-all --past 20000 --duration 10s --repeat 1    # or restart-shards, restart-mailboxes

The goals ask for three valid runs of each. **Each row is one short run, and all were invalid.** In all but the first, the generator was 12 to 17 ms late even before the fault.
None had a wrong answer, and the host took 0.1 cores away at most. [Normal](../../docs/internals/bench.md#scenarios) means within 1.5 times the write p99 before the fault, which was 35 to 68 ms.
The runs at `3f606496` also [noted the time of each step](../decisions/restarts.md).

| fault | commit | longest wait of a route for a new hold | its goal | normal after | its goal |
|---|---|---|--:|---|--:|
| 30% of the workers killed† | `3f606496` | 0.3, and **1.2, 1.4, 1.8 s: missed** | 1 s | 1, 2, 2, and **not within 5 s** | 5 s |
| every shard stalled for 1 s† | `05f7662b` | 1.6, 1.5 s | | 3, 3 s | 5 s |
| every mailbox server killed† | `05f7662b` | 0.8 s | 5 s | 1 s | |
| every shard killed† | `3f606496` | 3.5 s | 5 s | 5 s | |
| everything but `up` killed† | `3f606496` | 3.5 s | 5 s | 5 s | |

## One bad machine of fifteen, at `85849a4c`

    scripts/peak.sh slow-leader --routes 667 --nodes-per-worker 667 --rate 2000 --past 0 --warmup 2s --random-kills 0 --lifetime 10m

One of 15 machines on one host is dead, hung or slow for a minute. Write p99 over that minute should stay within 1.5 times the usual, at half the peak, which is the row without those flags.
**That load has not been run for a whole minute.** These are one run each of a tenth of it, at `85849a4c`, on five cores of a busy machine. The usual p99 was 22 to 41 ms, and no answer was wrong.

| write p99, as a multiple of the usual | dead | hung | slow |
|---|--:|--:|--:|
| the machine that leads the most routes | **1.57: missed** | 1.37 | **2.60: missed** |
| a seed, which has a shard | 0.89 | 1.07 | 1.23 |
| one of three with a gateway and a mailbox server | 0.88 | 1.28 | 1.20 |

In one valid run at half the peak on 32 cores, five of these faults lasted 13 s each. From their sixth second on, p99 was 22 to 28 ms, for a usual 21.5. But it stayed at 36 ms while a machine in front hung, which **misses** the goal.

## Half as much again, at `05f7662b`

    scripts/peak.sh headroom --past 20000 --warmup 5s --duration 30s

The goal is 60,000 writes a second for two minutes, at a p99 of 60 ms. It is **missed**. One run† of 30 s at `05f7662b` decided them all, at a p50 of 37 ms and a p99 of 289, on 21.7 cores.
A second's p99 was 59 to 155 ms outside the burst, and up to 483 in it. No answer was wrong.

## An on-sale, at `4c88dfd4`

These runs are at `4c88dfd4`, and none gave a wrong answer. **The goals were met by HTTP/2 in two valid runs, where three are asked for. They are missed when half of the calls come by HTTP/1.1.**

| calls come by | write p99, ms | read p99 | watchers' p99 | cores: gateways, workers, generator | cores that the host took away |
|---|--:|--:|--:|---|--:|
| the goal | 50 | 50 | 100 | | |
| HTTP/2 | 27.4 | 32.1 | 50.4 | 6.1, 6.8, 6.6 | 0.0 |
| HTTP/2 | 26.8 | 31.5 | 49.9 | 6.2, 6.8, 6.7 | 0.1 |
| HTTP/2† | 94.7 | 96.8 | 97.8 | 5.7, 6.3, 6.5 | 4.2 |
| both† | 121 | 123 | 141 | 8.4, 5.4, 7.9 | 0.6 |

## Beside a batch job and exports, at `4c88dfd4`

That is half the peak, beside bursts of 2,000 holds on one route and 300 readers of whole logs. **The goals were met in one valid run at `4c88dfd4`, where three are asked for.**

| write p99, ms | usual | beside them | ratio | goal |
|---|--:|--:|--:|--:|
| all customers | 22.9 | 25.0 | 1.09 | 1.25 |
| those on the batch's route | 22.5 | 28.7 | 1.28 | 2 |

The neighbours [wait instead](../decisions/fairness.md): the batch's p99 was 549 ms, and the readers got 76,000 entries a second between them.

## The peak, at `143bd44d` to `8b84188b`

The default was four crews.
**The goals ask for three valid runs of ten minutes with default settings, and there is none.** The valid one had `--nodes-per-worker 667`, which makes three crews where the default makes four. In each, all 25 million writes were answered, and no call wrongly.

| | goal | three crews, `143bd44d` | four, `083340f4`† | four, `8b84188b`† | |
|---|--:|--:|--:|--:|---|
| write p50, p99, p99.9, ms | 16, 35, 100 | 19.7, 54.3, 118 | 21.6, 844, 1,212 | 19.7, 54.5, 113 | **missed** |
| read p50, p99, p99.9 | 16, 35, 100 | 19.7, 54.8, 117 | 21.6, 836, 1,204 | 19.7, 54.8, 112 | **missed** |
| followers' p99 | 10 | 10.8 | 44.5 | 12.5 | **missed** |
| cores | 16 | 21.6 | 21.6 | 21.6 | **missed** |
| GB at most | 6 | 5.6 | 7.6 | 6.2 | met with three only |
| longest wait of a route for a new hold, s | | 0.8 | 2.6 | 0.8 | |
| the generator's lateness at p99, ms | 10, to be valid | 8.9 | 457 | 10.3 | |
| stolen cores, on average | | 0.01 | 0.33 | 0.05 | |

In the valid run, workers took 10.3 cores, gateways 5.4, shards 3.4 and mailbox servers 2.3. It wrote 106 GB to disk, and left 31 GB there.
A second's write p99 was usually 35 ms, and 60 in a burst. Its median rose from 33 ms in the first minute to 44 in the last. The journal says [where the time goes](../decisions/the-peak.md), and [what grows](../decisions/long-run.md).
In the second run, that median was 65 to 145 ms in the first four minutes, and 34 or 35 in each of the last six. The host is the likely cause, since it stole 4.2 cores just before, but that is not shown.
[Two runs of 100 s](runs-before-the-release.md#three-crews-or-four) with four crews had a write p99 of 42.5 and 50.9† ms.

The previous release, `cb00b65`, ran in turn with the first two, with its own script and generator and `--past 20000 --warmup 5s --duration 20s`. Its write p99 was 1.5† and 1.1† s, and its p50 56 and 60 ms, on 21.3 and 21.5 cores. With those 4.2 cores stolen, its p99 was 9.7† s.
The baseline, `c297808`, decided 15,330 writes a second in one run† on such a VM, at a write p99 of 10.9 s. Today's generator collects its garbage more rarely than theirs, which by itself lowers the measured waits.

## Faults at the peak, at `083340f4`

    scripts/peak.sh storm --past 20000 --warmup 3s --duration 8s --repeat 3           # or stall, for 10s and twice
    scripts/peak.sh restart-all --past 20000 --warmup 3s --duration 10s --repeat 1    # or restart-shards, restart-mailboxes

The goals ask for three valid runs of each. **Each row is one short run, and all were invalid.** None had a wrong answer, or over 0.1 cores stolen.
From here on, runs of 2,000 routes on one machine at `083340f4` had **three crews, which is not the default**. In those, the generator kept up until the fault, and write p99 was 27 or 28 ms. [Normal](../../docs/internals/bench.md#scenarios) means within 1.5 times the p99 before the fault. A burst came 4 s after the first storm, and 2 s after the first stall and the restart.

| fault | commit | longest wait of a route for a new hold | its goal | normal after | its goal |
|---|---|---|--:|---|--:|
| 30% of the workers killed† | `083340f4` | **1.8, 1.7: missed**, and 0.5 s | 1 s | 3 s the second time, and **twice not within 8** | 5 s |
| every shard stalled for 1 s† | `083340f4` | 1.5, 1.4 s | | **6: missed**, and 3 s | 5 s |
| every mailbox server killed† | `05f7662b` | 0.8 s | 5 s | 1 s | |
| every shard killed† | `3f606496` | 3.5 s | 5 s | 5 s | |
| everything but `up` killed† | `083340f4` | 3.3 s | 5 s | 6 s | |

With the default of four crews, `95f4cd61` ran beside another job that took four cores. Storms† had 0.9, 0.9 and 1.6 s. A restart of everything† took **5.3 s, which breaks promise 5,** with 2.2 cores stolen.

`083340f4` also had a [rule that slowed recovery from longer outages](../bugs/a400-a-backlog-fills-the-link.md#at-the-full-size), and is gone. The journal has [the time of each step](../decisions/restarts.md).

## Half as much again, at `083340f4`

One run† of 30 s at `083340f4` decided them all, at a p50 of 25 ms and a p99 of 195, on 21.4 cores, with 0.01 stolen.
A second's p99 was 42 to 98 ms outside the burst, and up to 438 in it. No answer was wrong.

## An on-sale and neighbours, at `083340f4`

By HTTP/2, the p99 of writes, reads and watchers was 24.1, 29.2 and 48.9 ms. With both versions† it was 93.7, 108 and 149.
Beside a batch job and exports, write p99 went from 21.2 ms to 23.4, and on the batch's route from 23.4 to 25.3.

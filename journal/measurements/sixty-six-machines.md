# The peak on 66 real machines

One host cannot answer these questions. They were written down before the runs.

1. **Where does a write's time go on 66 machines in three zones, and what do fewer crews gain?** The goal is a p50 within twice the limit for the run's own round trips, and a p99 within twice that p50, on 22 cores.
2. **Why do routes stop with no fault (BJ4), when a zone leaves or returns (BJ2), and after a power cut (BJ1)?** The goals are 1, 3 and 5 s.
3. **Does one slow disk slow everyone (BJ3)?** That needs a control on the same hosts.
4. **Do the changes that follow reach those goals?** Old and new run in turn, on the same hosts.

## The runs

Each zone had 22 machines: three with a gateway (one with a keeper too), two with a mailbox server and four with a shard, of four cores, and thirteen with a launcher, of two.
Five more ran `mayfly bench --rate 40000 --past 0 --follow=false`. There were 2,000 routes, two-minute lives, random kills, cold starts, the bandwidth cap and the store's delay.

They are AMD EPYC VMs on shared hosts. Their packets go through tunnels that run on their own cores, so any two are at least 2 ms apart, and speeds vary between runs. Each machine timed five datagrams a second.
The shard's half of [an instrument](shard-trace.patch) split the store's stage. The machines' shares of time are from `/proc`. † marks a run in which a generator was late.

**The limit** for a write is eight mean round trips, 5 ms of injected delay and two syncs of 0.5, [as before](where-the-time-goes.md#the-first-table).

## The first table

This is `cb150877`, and that with [six crews](../decisions/fewer-crews.md). Waits are in ms.

| | 15 crews† | 6 crews |
|---|--:|--:|
| a datagram's round trip: mean, p50, p99 | 4.4, 3.0, 24 | 3.7, 2.6, 20 |
| the limit for p50 | 41 | 36 |
| **write p50, p99** | **119, 254** | **89, 239** |
| the typical write, and the slowest 1%: | | |
| client to gateway and back | 7, 17 | 7, 11 |
| an election, a queue or state | 0, 65 | 0, 104 |
| gateway to leader and back | 22, 66 | 15, 79 |
| telling the time | 14, 61 | 9, 80 |
| entry to commit | **75**, 125 | **58**, 123 |
| a frame's mean stay in its shard: the injected delay, the disk, the witnesses' save | 8, 3, 5 | 8, 3, 4 |
| **then the census** | **30** | **22** |
| cores: workers, `up`, shards, gateways, mailbox servers | 14.9, 4.8, 5.5, 4.3, 2.9 | 10.2, 5.2, 5.0, 4.1, 2.4 |
| all of Mayfly's cores; the tunnels' | 32.8; 26.8 | 27.3; 22.6 |
| the longest gap on a route, s | 1.0 | 2.1 |

What the machines did with six crews, in % of their cores, for half of them, 90% and the last:

| | busy | of that, Mayfly | disk in use | taken by the host | some thread waits for a core |
|---|---|---|---|---|---|
| 9 gateways | 44, 49, 49 | 14, 16, 16 | 1, 3, 3 | 5, 39, 39 | 27, 31, 31 |
| 6 mailbox servers | 44, 44, 44 | 13, 13, 13 | 1, 2, 2 | 5, 14, 14 | 28, 29, 29 |
| 12 shards | 41, 58, 59 | 14, 23, 25 | 62, 75, 75 | 2, 8, 25 | 25, 43, 46 |
| 39 launchers | 37, 66, 69 | 15, 30, 31 | 1, 1, 2 | 2, 12, 24 | 25, 50, 60 |

The rest of the busy time is sending: the tunnel and the kernel.

- **The machines mostly wait, and longest for the census.** After it come the five letters, which take 7.5 ms each for a round trip of 3.7.
- **The last writes are last** for an election after a kill, or because they met a machine whose host had taken its cores.
- **Two workers often share a launcher** while others are idle, since each keeper knows only its own. That added only 1 ms to such a machine's round trips, so we left it at first, which was a mistake.
- **Workers beside their mailbox servers** were not tried. No machine here has both, and a mailbox server on every launcher's machine would have each gateway time 39.

**A slow disk does not slow the median (BJ3).** One shard's disk did 30 operations a second for 25 s. Write p50 was 88.6 ms before, 89.1 during that and 91.6 after. p99 was 239, 414 and 676.
But that shard never caught up, which is [DA1](../bugs/da1-a-shard-that-fell-behind-stayed-behind.md). It spoiled the zone's cut and the power cut that followed, and 211 routes could not be read back. So that run's answers were not checked. All of the other's were right.

## What each change gained

Each group of rows ran in turn on the same hosts, and is comparable only within itself. Runs lasted 45 s, on new clusters. No answer was wrong in any.

| build | mean round trip | write p50, p99 | longest gap, s | Mayfly's cores | a frame's save and census |
|---|--:|--:|--:|--:|--:|
| `daaa9c4e` without [the spreading of large workers](../decisions/spreading-large-workers.md) | 3.7; 3.8 | 93, 315†; 87, 212† | 1.8; 1.8 | 25.5; 25.2 | 34; 22 |
| `daaa9c4e` | 3.2; 3.8 | 72, 150; 79, 163 | 0.5; 0.5 | 26.6; 27.1 | 28; 27 |
| that, with censuses 5 ms further apart | 3.2; 3.5 | 74, 143†; 78, 183† | 0.5; 0.5 | 25.4; 25.3 | 24; 25 |
| | | | | | |
| `cb150877` | 4.4 | 85, 387† | 0.7 | 32.1 | 23 |
| `bf2267d3`, for 125 s | 3.7 | 64, 313† | 0.9 | 27.2 | 20 |

- **Spreading the workers gained most:** about 14 ms at the median, 100 at p99, and all of the gaps of 2 s. It costs a core and a half, probably because a worker with a machine to itself takes more turns.
- **[The steady census](../decisions/steady-census.md) gained about 4 ms,** by the one comparison that we have. A slip in our script left that at a fifth of the load, with one run each: p50 was 64.5 ms before and 60.2 after, and p99 173 and 120.
- **Fewer censuses** saved 1.5 cores at the same waits. We did not take that: on a quick network it would add about 2.5 ms to every call.
- In the last two rows, the slowest writes were those of a generator whose host had taken its cores.

## The second table

This is `bf2267d3`, in one run of 380 s. All 16.1 million acknowledged writes were in the logs, and all 32.3 million answers were right.

| | the first 125 s† | 29 s after a slow disk |
|---|--:|--:|
| a datagram's round trip: mean, p50, p99 | 3.7, 2.2, 29 | |
| the limit for p50 | 36 | |
| **write p50, p99** | **64**, 313 | **63, 123** |
| the typical write, and the slowest 1%: | | |
| client to gateway and back | 8, **337** | 7, 22 |
| an election, a queue or state | 0, 6 | 0, 12 |
| gateway to leader and back | 11, 16 | 10, 19 |
| telling the time | 5, 7 | 5, 9 |
| entry to commit | **41**, 47 | **41, 83** |
| a frame's delay, disk, save, and then census | 6, 2, 5, **15** | |
| cores: workers, `up`, shards, gateways, mailbox servers | 10.6, 4.9, 5.1, 4.2, 2.2 | |
| all of Mayfly's cores; the tunnels' | 27.2; 21.3 | |
| the longest gap on a route, s | 0.9 | 0.5 |

| % of their cores, for half, 90% and the last | busy | of that, Mayfly | disk in use | taken by the host | some thread waits for a core |
|---|---|---|---|---|---|
| 9 gateways | 40, 51, 51 | 14, 18, 18 | 1, 3, 3 | 8, 34, 34 | 25, 34, 34 |
| 6 mailbox servers | 38, 46, 46 | 10, 13, 13 | 1, 1, 1 | 4, 7, 7 | 23, 29, 29 |
| 12 shards | 42, 47, 49 | 17, 21, 21 | 49, 63, 64 | 3, 8, 8 | 24, 31, 31 |
| 39 launchers | 37, 51, 55 | 16, 21, 26 | 1, 1, 7 | 2, 10, 57 | 23, 35, 39 |

| fault, later in that run | write p50, p99 | the longest gap, s | at `5edfa3ae`, on other hosts |
|---|---|--:|--:|
| a zone is cut off for 25 s; then another | 73, 803†; 66, 619 | 1.4; 1.3 | 1.6 |
| it returns | 71, 954†; 65, 201 | 2.5; 1.9 | 4.6 |
| one shard's disk does 30 operations a second | 66, 152† | 0.8 | 5.9 |
| all lose power, and are started 4 s later, twice† | | 9.6; 10.6 | 10.0 |

Those two restarts took **about 5.4 and 6.4 s** from the median machine's start to the last route's write. In the second, the last machine was started 1.6 s after the median. [A traced one](../decisions/a-restart-in-series.md) took 5.7.

## After the testers' finds

`fbf15f5e` ran once more, on other hosts, and no answer was wrong. Its disks took 7 ms a frame, for 2. The mean round trip was 3.9 ms, so the limit is 37, and it used 28.2 cores.

| | write p50, p99 | the longest gap, s |
|---|---|--:|
| 72 s with no fault† | 77, 313 | 0.9 |
| a zone is cut off† | 107, 1,073 | **3.4** |
| it returns | 78, 350 | 1.9 |

The slowest 1% of the calm writes spent 330 of their 450 ms before the gateway, at a generator that was late. The gap of 3.4 s was not traced.

## The goals, and what stands in the way

| goal | outcome |
|---|---|
| p50 within twice the limit | Met in one run of four, at 1.8 times. The others had 2.3, 2.1 and 2.1. |
| p99 within twice p50 | Met in one valid stretch of 29 s. Two valid runs of 45 s had 2.05 and 2.07 times, and late generators made it 4.9 and 4.1. |
| 22 cores | **Missed:** 27 to 28. |
| gaps of 1 s with no fault | Met in all six runs since the workers were spread. |
| gaps of 3 s as a zone leaves or returns | Met in two cuts of three, and all three returns. |
| 5 s after a power cut | **Missed** in three cuts of three. |

- **The wait.** The save and the census hold a frame for 20 ms beyond its disk, and the slowest of 66 machines sets that. The rule allows no less, short of [early acknowledgments](../decisions/early-acknowledgments.md).
- **The cores.** One host does the same work on 15.6. Here a wake-up costs far more: a machine that only answers censuses spends 0.04 cores on 330 datagrams a second. `up` takes 4.9 cores, half of them on the twelve shards' machines.
- **The power cut.** A rejoin needs all five workers, so the last route waits for the slowest worker's 333 logs.

The runs on this page took 196 core-hours. The 1,000 real machines have not been run.

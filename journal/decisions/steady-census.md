# A steady census

**Problem.** On [real machines](../measurements/where-the-time-goes.md) a write waits longest for the census. On 66 of them, with round trips of 3.7 ms on average and 20 at p99, a frame stayed 37 ms in its shard, and 22 of those for the census alone.
Each datagram also costs those machines some 150 µs, and as much again in their tunnel.

**The limit** is a census that a call has to itself: the petition's round trip, and the slowest machine's answer.

## The model

    go test ./internal/rollback -run XXX -bench Census -benchtime 1x

The real core runs in simulated time, with 12 to 24 shards that each have a write in every millisecond. Every machine stalls for a median of 2 ms, lognormally, and one datagram in 2,000 is lost. Each figure is of three seeds, for 4 s each.

| hosts | a round trip: p50, p99 | the median machine is stalled |
|---|---|--:|
| quiet | 2.3, 3.5 | 0.4% |
| busy | 2.4, 20 | 8% |
| crowded | 4.6, 40 | 25% |
| distant | 10.6, 18 | 2% |

The busy hosts match those 66 machines: the old code holds a write for 35 ms there. The model has no canvasses, and its datagrams slow no machine, so it does not credit fewer of them.

## Before and after

These are a write's stay in its shard, as p50 and p99 in ms, and thousands of questions a second of all kinds.

| | the limit | before | after | questions: before, after |
|---|---|---|---|---|
| 42 quiet | 6, 28 | 15, 38 | 13, 36 | 40, 33 |
| 42 busy | 17, 86 | 27, 90 | 24, 88 | 39, 26 |
| 42 crowded | 34, 113 | 47, 135 | 42, 124 | 34, 22 |
| 42 distant | 26, 64 | 47, 83 | 33, 69 | 20, 21 |
| 66 quiet | 6, 37 | 18, 53 | 14, 45 | 45, 39 |
| 66 busy | 20, 102 | 35, 111 | 28, 99 | 42, 28 |
| 66 crowded | 42, 120 | 70, 169 | 52, 137 | 29, 23 |
| 66 distant | 27, 68 | 59, 96 | 36, 70 | 24, 25 |
| 160 quiet | 6, 43 | 20, 56 | 20, 55 | 53, 46 |
| 160 busy | 32, 105 | 50, 134 | 46, 124 | 51, 32 |
| 160 crowded | 59, 127 | 91, 181 | 82, 169 | 44, 30 |
| 160 distant | 32, 102 | 60, 130 | 56, 124 | 38, 35 |
| 1,000 quiet | 17, 98 | 35, 114 | 33, 114 | 87, 70 |
| 1,000 busy | 75, 114 | 99, 174 | 97, 158 | 83, 64 |

What is left above the limit is half of the time between two petitions, the millisecond by which they are early, and beyond 128 machines the relays' round trip. The store's own 7 ms bound the quiet rows.
**The limit itself is most of the wait.** It is the slowest machine's stall, so no pacing brings p99 on 66 busy machines below about 100 ms. [Early acknowledgments](early-acknowledgments.md) would hide a round trip of it.

## Each change by itself

They were added in this order. The figures are the median wait for the census on 66 machines.

| change | quiet | busy | crowded | distant | questions |
|---|--:|--:|--:|--:|---|
| before | 18.0 | 35.0 | 70.0 | 59.0 | |
| An answer settles earlier rounds, only the newest question is repeated, and not before a round trip | 18.2 | 35.0 | 68.8 | 59.2 | the census's fall by 6% on busy hosts, 17% on crowded and 41% on distant ones |
| Sixteen rounds may be under way, for four | 18.2 | 33.2 | 66.2 | 59.0 | 15 to 25% more on hosts that stall |
| The chief asks up to 128 machines itself, for 64 | 15.2 | 29.5 | 55.5 | 45.0 | the same, but all from the chief |
| The median machine counts only beyond the quickest, and one slow machine in 32 is left out | 15.2 | 29.5 | 52.2 | 37.8 | more, where there was a pause |
| Rounds keep to a grid, petitions are aimed by when the last arrived and are 1 ms early for 2, and the chief looks every 0.5 ms for 1 | 12.5 | 27.0 | 50.0 | 35.2 | a tenth more, since gaps no longer overrun |
| Saves are a third of a census's time apart | 12.5 | 27.0 | 50.2 | 35.2 | saves fall from 27,000 to 11,000 on busy hosts, and a write waits 0.3 ms more |
| Eight rounds, for sixteen | 12.5 | 27.2 | 51.5 | 35.2 | in the first second of an overload of 160 machines, 16,000 for 24,000 |

**Saves were most of the packets,** which nobody had counted.

**Why a later answer may settle a round.** Its question left after the round's petitions came, and the machine was given its time from the round's beginning. It must be about the same shard and run, with the same mark or one that follows it.
The shard is shown that later standing too, in case it came from its other life. A shard already let a later census clear earlier calls, so this grants nothing new. It keeps a lost datagram from costing a machine its time.

## What the first version gave away

Every test passed, but it repeated no question that a later round carried. So a story was run 400 times on the old and the new code: a busy shard, and a bystander on a lossy path that alone knows better. These are the runs in which an old disk served, on 24 and 60 machines with round trips of 9 ms.

| the bystander | before | the first version‡ | now |
|---|---|---|---|
| loses half of its questions | 0, 0 | 0, 0 | 0, 0 |
| loses three in four | 2, 2 | 10, 16 | 1, 0 |
| loses half, and had been silent, so it has 20 ms | 7, 12 | 43, 98 | 4, 20 |
| loses half, and runs for 10 ms in every 80 | 218, 60 | 28, 23 | 0, 0 |

‡ Its losses came in bursts of 0.2 ms, under which the old code had 0, 0; 6, 3; 11, 12; and 192, 28.

- A machine that has only 20 ms now keeps every repeat. Any other is asked again by every round once it is 20 ms late. So only the repeats at 5 and 10 ms are saved, which were most of them.
- **The last row was an old hole.** One stall held up three answers or more, and so left the machine 20 ms until a prompt one got through. A stall now counts once. The wrong guess was that its last answers are always prompt.
  It costs a machine with a slow link three of its round trips to lose its time, for one.

## Faults

On 66 quiet machines. These are write p50 and p99 in ms, in the fault's first three seconds and in the next four.

| | before | after |
|---|---|---|
| a bystander hangs | 34, 109; 33, 60 | 27, 101; 27, 48 |
| the chief hangs | 35, 497; 34, 59 | 28, 278; 27, 47 |
| a bystander runs for 10 ms in every 80 | 73, 114; 74, 115 | 40, 81; 41, 81 |
| the chief does, on busy hosts | 192, 367; 192, 391 | 60, 161; 47, 108‡ |
| the chief's zone runs for 10 ms in every 900 | 161, 1,007; 31, 260 | 28, 281; 28, 108 |
| in every 300 | 316, 1,112; 142, 263 | 45, 300; 31, 110 |
| its answers take 60 ms | 163, 266; 112, 142 | 93, 156; 27, 43 |

‡ Before a stall counted once.

The first seconds' p99 is the 250 ms that a look gives a machine which was prompt, or the chief's 150 and then the census's 100. The 27 ms that remain are [A250](../bugs/a250-a-silent-machine.md), which the rule demands.
**Beside a dead zone the chief asks 14,800 questions a second, for 8,800,** since each silent machine keeps its three tries.

[WF2](../bugs/wf2-a-chief-that-paused-with-its-zone.md) and [QD2](../bugs/qd2-a-chief-that-keeps-pausing.md) have the changes in how a chief is left. Two more were needed:

- Rounds that overlap meet the same stall, so the chief gauges only one that began after the last was over. Otherwise a zone's pause passed for an overload, and the median write took 52 ms for 28.
- A shard adds a pause of its own, a third of what a petition takes beyond 60 ms. Otherwise a mild overload of 160 machines had three chiefs, and 42,000 questions a second for 19,000.

## On real processes

`mayfly bench --machines 24 --routes 30 --rate 300 --store-latency 0,0 --past 0 --follow=false --duration 6s --phases steady` ran in turn on four cores. The host's kernel had no `netem`, so there was no delay.

| | write p50, p99 | cores |
|---|---|---|
| before | 11.9, 45; 10.4, 22; 12.0, 27 | 2.69, 2.35, 2.78 |
| after | 8.8, 19; 7.9, 18; 8.6, 19 | 2.65, 2.46, 2.61 |

42 machines at 400 writes a second, with the store's delay, nearly fill those cores, and showed no gain: 17.5, 49 and 23.9, 65 before, and 17.3, 47, then 17.5, 60 and 43.8, 166 after. The host was busiest in that last run.

15 machines at 300 writes a second ran once each with `--phases steady,slow-front` and `steady,hung-front`, for 12 s. The host's speed varied, as the steady p50s show: 27 and 23 ms before, and 24 and 16 after.

| write p50, p99; p99 with the onset | before | after |
|---|---|---|
| the chief's machine stops for 60 ms in every 80 | 57, 103; 132 | 47, 101; 131 |
| it hangs | 41, 68; 508 | 28, 38; 160 |

## What lost, or was not built

| option | outcome |
|---|---|
| A spare saver | 0.8 ms on 42 busy machines, and nothing on the others, for a quarter more saves. |
| Rounds 5 ms further apart (`census.gap`) | 2.5 to 3.5 ms slower, with 37% fewer questions of censuses, petitions and looks. Worth trying where packets cost more than that. |
| Sections of 64 | The slowest of each passed for an overload: 160 crowded machines waited 99 ms for 82. |
| A relay reports its section's lag, without its own | No pause in that case, but a heavy overload kept 10,700 questions a second for 4,600. |
| The lag follows its samples' median | No gain on hosts that stall, and calls waited twice as long in an overload. |
| A glance may follow a whole look at once | Under 0.5 ms. With no looks at all, a call waits 1 ms less at most. |
| Leave any chief that owes a look for 100 ms | It split the shards in an overload. Now only one that has never answered is passed over so. |
| Wake the chief by its socket | Not built. It could gain 0.25 ms more, for a wake-up at each answer. |

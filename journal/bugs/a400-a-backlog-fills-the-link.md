# A400. After an outage of the store, a crew's backlog fills its workers' links

**Showed** in [an attack on the fast path](../decisions/attack-on-the-fast-path.md#a-collapse-on-thin-links), which has the command. With 1 MB/s a worker, some routes did not come back from `kill-store`.

## No write was lost

Those first runs were cut short. These ran to their end, at `143bd44d`.

| faults | longest gap | writes never answered | verdict on the history |
|---|--:|--:|---|
| all five | 116 s | 5,603 | no violation; all 14,452 acknowledged writes are in the log |
| `kill-store` | 77 s | 3,874 | likewise, with 3,298 |
| `kill-store`, with store calls traced | 21 s | 0 | promises 1 to 4 kept, with 6,342 |

The checker calls the first two "not checked", because of the unanswered writes. Their customers were still retrying 30 s after the load had ended.

**The zombie that did not exit was a false alarm.** Two more runs raised it too, and their logs show each zombie fenced and gone within 0.2 s.
Chaos first waited for the routes, and if that took over 10 s, it reported every zombie without looking.

## Cause

A log's value carries all that is unconfirmed. So the later a write is, the larger is the next, and each is sent again when it is overdue.
The bounds on that were for one log (six values, or 1 MB) and for one frame (six copies, or 1 MB). Nothing bounded their sum by the link, and a call that waits for the cap cannot be taken back.

In the trace, 0.15 MB/s of bookings became up to 4 MB/s of frames, and one worker had 7.5 MB waiting. Its reads of tables took up to 7 s.
Small calls pass large ones, and mostly took under 0.1 s. So the shard looks quick, which is probably why leaders are given so little time: one fault cost 79 elections.

The first guess was that calls time out. They do not, since the wait for the cap is outside their time. The second was that votes are confirmed by reading whole values. Those reads were a small part of the traffic.

## It does not take a thin link

What counts is the bandwidth for each route. A default crew at the peak has 667 routes, 20 writes a second on each, and 75 MB/s. This is a fourteenth of that:

    mayfly chaos --routes 48 --past 50kB --rate 960 --worker-bandwidth 5.4 --outage 6s --faults kill-store

It was late every time, as the table below shows, but it came back, and kept promises 1 to 4.
A link that is really slow has not been run. There a late connection is closed, and its backlog dropped.

## What was tried first

The scheduler counted all the bytes that it is charged against the whole bandwidth, with no limit on the debt. The link was *behind* while that debt was over 250 ms.

- **No copies:** while it is behind, the queue repeats no frame.
- **One value:** while it is behind, a log that has a value under way has no room (`HasRoom`). That stops its copies too.

The figures are seconds. On real processes they are until every route has written, in single runs on three cores of a very busy machine. In the simulator they are a route's longest silence in 30 s.

| | as it is | no copies | one value | as it is, with 75 MB/s |
|---|--:|--:|--:|--:|
| simulator, 1 MB/s | 22, and not drained two minutes after the load | 5.6 to 6.3 | 4.0 to 4.3 | 0.3 to 0.4 |
| the same, if small calls do not pass large ones | all 30, and likewise | 10 to 19 | 5.3 to 6.5 | |
| the first command's `kill-store` | over 20, when the tool gives up | | 4.0, and all five promises kept | 0.75 |
| a fourteenth of a crew, 6 s of outage | 6.7, 8.2, 10.2 | | 6.6, 7.0 | 1.2, 2.1 |
| the same, 20 s | 15.3 | | 7.7 | 2.3 |

Both together were no better than one value. That takes about ten lines, and changed the outcome of none of 101 seeds.

## At the full size

We put one value in (`083340f4`), and only then ran the whole peak:

    mayfly chaos --routes 2000 --past 20kB --rate 40000 --gateways 8 --nodes-per-worker N --outage 6s --faults kill-store --seed 7   # and 8, 9

These are the seconds until every route had written, on a 32-core VM of which a soak took four cores. The generator could not keep up with the backlog, so every run is invalid. None broke promises 1 to 4.

| routes a crew | as it is | one value |
|--:|---|---|
| 667 | 7.7, 8.0 | **17.1, 12.2** |
| 500 | 5.4, 5.9, 5.1 | 5.2, 5.5, 5.4 |

Three runs before those had only two gateways, and shared the machine with the independent check. None recovered in the 20 s that chaos allows.

**One value lost, and was removed.** It won in the simulator and at a fourteenth of the size. At the full size it gained nothing, or nearly doubled the wait. We did not trace why.
Our guess is that the link is then behind with the reads of 667 logs, and that holding each log to one call only slows the elections.

One machine's crews went back to 500 routes for that reason, [for a time](../decisions/cold-nodes.md#three-crews-won).

## A trace of the full size

We had every worker print its nodes' phases, and its bytes by kind of call, four times a second. These are single runs of the command above with 500 routes a crew, on a busy 32-core VM. Times run from the first new claim.

| | `f959a0f3` | with the changes below |
|---|---|---|
| sent to the dead shards, MB/s a worker | 22 to 26 | 13 to 16 |
| 98% of the logs are read | 1.25 s; 35 MB a worker | 0.25 s; 1.3 MB |
| 98% of the records have rejoined | 2.0 s | 1.25 s |
| large values and their copies meanwhile, MB/s a worker | up to 39 | up to 7 |
| every route has a leader that serves | 2.75 s | 1.75 s |
| the median route's write is decided | 2.6 s | 1.8 s |
| **the last route's** | **6.3 s** | **5.3 s** |

**Our guess was half wrong.** The link was full for about a second, with reads of whole logs and with rejoins that wrote whole logs. From 2.5 s on it was under half full on average.
The other three seconds were [the backlog at the gateways](#what-is-left-a403). So the thin link and the full size had different faults, which is probably why one value won only on the first.

## What each change gained

The simulator's figures are a route's longest silence in seconds, in four seeds, with that change alone. *Outage* is 6 s on 1 MB/s, of which 15 s are watched. *Zone* is [a zone's loss](../measurements/a-zone-at-the-peak.md) on such a link.

| change | outage | zone | at the full size |
|---|---|---|---|
| none | 11 to 15 | 7.1 to 13 | |
| **[A budget](../../internal/node/record/budget.go) for the link** | 2.8 to 3.1 | 1.4 to 2.6 | a third less is sent to dead shards |
| **[Tables wait for room too](../../internal/node/record/tables.go),** on top of all the rest | 2.3 for 3.1, in one seed | 1.2 to 2.0 | not seen apart |
| **Removed: a worker recalls its log,** and reads only the keys and the newest value | 8.5 to 15 | no change | leaders serve 0.5 to 1 s sooner |
| **A rejoin stores only the entries that differ** | no change | no change | large values fell from 39 MB/s to 5 |
| **Votes are confirmed without reading entries** | no change | no change | not seen apart. It is two words, and bounds a read that could be 1 MB |

The budget counts the bytes that are sent and not answered. From 40 ms of the link, there are no copies, and a log has one value under way. From 80 ms, logs take turns, and what waits is only a note that the log has changed.
Unlike one value's test, it counts no reads, and never holds back a vote. What stays unanswered is written off at a fifth of the link's rate, so a lost call blocks nothing for long.
It can be exceeded by one write for each shard, and by votes, which carry all that their logs have not stored. After an outage of 20 s, a link of 1 MB/s owed up to 1.2 MB. Without a budget, 6 s had made that 10 MB.

Two first forms fell short, and are not in the history. With a budget for each shard, a worker whose records were on five dead shards still filled its link. And tables were sent whole to a dead shard every 0.1 s. A large write now waits until an empty one is answered.

**Recalling a log bore on safety.** It rested on Raft's rule that two logs which share an entry share all before it, and gave only what the disk's own head showed. It had five guards, and the shorter rejoin has one.
For 10 to 15 s a record then counted as caught up although its older values were unread, as its tables always are. They were then read back, and written again from memory if they were damaged.
Most of the simulator's logs are too short to be recalled, so we lowered the threshold to zero for two soaks. 7,644 seeds recalled 58,483 logs, and broke no rule of safety. One had a late page of the history, with three nodes that lived 8.6 s, which we did not trace.
That seed passes with the real threshold, and so did 3,421 fresh ones.

## The recall lost

Those 15 s were weaker than before. If a restart had damaged a majority's logs, and the workers died meanwhile, no memo would save their entries. So we took the recall out (`5470da7e`, `d2a4ba80`), and expected to lose a second.
We lost fourteen. A trace showed idle workers and empty links, while some 3,300 nodes kept failing to read their logs. Each shard had been asked for 2,000 whole logs at once.
Its calls then took about as long as their timeout, so most reads were made again. The recall had hidden that collapse. A worker's nodes now [take turns](../../internal/node/reloads.go), 96 at a time.

These are seconds until the last route had written, with 667 routes a crew, on a busy 32-core VM. The generator could not keep up with the backlog, so all are invalid.

| | seeds 7 and 8 | the median route |
|---|---|---|
| logs are recalled | 3.7, 4.0 | 1.6, 1.7 |
| all are read at once | 18.5, 18.3 | 17.4, 18.1 |
| **they are read in turn** | 3.6, 4.3 | 1.9, 2.2 |

With 500 routes a crew, reading all at once took 3.7 s in one run. We tried no other number than 96. A test checks the turns, but only this command shows the collapse.
The turns have two costs, which are reasoned and not measured. On a slow store, 667 nodes wait for seven reads in a row. And a worker has one line for all its shards, so one that hangs just after its claims holds up the nodes on the others.

## What is left: A403

A write that is sent as the outage ends stands behind its route's 6 s of calls. Routes take equal turns at the gate, so the busiest are the last to drain. One machine decides 60,000 to 140,000 writes a second meanwhile, of which 40,000 are new.
Calls that reach their deadline come back as retries, which slows it further.

These are seconds until the last route's write was decided. All runs were invalid, since the generator fell behind or ran out of connections. Those that were checked kept promises 1 to 4. The VM's speed varied by about 1.5 times.

| | routes a crew | |
|---|--:|---|
| `f959a0f3` | 500 | 5.9, 4.9, 6.3 |
| with the changes above | 500 | 5.3; and 4.9 without the recall and the tables' line |
| and a line over a second old sends up to 64 calls a turn | 500, 667, 1,000 | 4.1, 4.5, 4.3 |
| the same, after an outage of 20 s, in which the generator dropped a quarter of its calls | 500 | 4.5 |
| such turns only within the window (`d2c209dc`), with [held refusals](../decisions/flood.md), on a slow VM | 500, 500, 667 | 6.7, 8.7, 7.9 |
| equal turns, just before the last of those | 667 | 6.0 |
| equal turns, in three runs in a row whose answers were not checked: before refusals were held | 667 | 6.2 |
| **with the gate as it is kept** | 667 | **5.7** |
| with no overload declared for 4.75 s after an outage | 667 | 6.1 |

**Longer turns lost.** The first form overran the worker's window, and failed two of the courier's tests. It is not in the history, and nor is the last row. The form that passed them gained nothing.
So the first may have won by sending more than the window allows, which is the thing to try next.

Those runs also showed that a silent route's refusals were held for up to 6 s, and so outlasted the outage. They now go at once.

On the simulator's thin link, an outage of 20 s silenced a route for 3.8 to 7.0 s. With two thirds of that link it was 7.9 to 15 s, and `sim.TestACrewComesBackInTimeFromALongOutageOnABusyLink` is expected to fail.
On four cores that two or three small clusters shared, each with one gateway, some writes were not decided within 20 s of such an outage's end, although every route was writing after 4 s.

**Tests.** `sim.TestACrewComesBackFromAnOutageOnABusyLink`, `wal.TestABacklogWaitsInItsLogsAndNotOnTheLink`, `node.TestReloadsTakeTurnsAndLeaveNoPlaceIdle`.

# A400. After an outage of the store, a crew's backlog fills its workers' links

**Showed** in [an attack on the fast path](attack-on-the-fast-path.md#a-collapse-on-thin-links), which has the command. With 1 MB/s a worker, some routes did not come back from `kill-store`.

## No write was lost

Those first runs were cut short. These ran to their end, at `143bd44d`.

| faults | longest gap | writes never answered | verdict on the history |
|---|--:|--:|---|
| all five | 116 s | 5,603 | no violation; all 14,452 acknowledged writes are in the log |
| `kill-store` | 77 s | 3,874 | likewise, with 3,298 |
| `kill-store`, with store calls traced | 21 s | 0 | promises 1 to 4 kept, with 6,342 |

The checker calls the first two "not checked", because of the unanswered writes. Their customers were still retrying 30 s after the load had ended.

**The zombie that did not exit was a false alarm.** Two more runs raised it too, and their logs show each zombie fenced and gone within 0.2 s.
`trial.wake` in chaos first waits for the routes. If that takes over 10 s, it reports every zombie without looking. Such a run has failed already. That has not been changed.

## Cause

A log's value carries all that is unconfirmed. So the later a write is, the larger is the next, and each is sent again when it is overdue.
The bounds on that are for one log (six values, or 1 MB) and for one frame (six copies, or 1 MB). Nothing bounds their sum by the link, and a call that waits for the cap cannot be taken back.

In the trace, 0.15 MB/s of bookings became up to 4 MB/s of frames, and one worker had 7.5 MB waiting. Its reads of tables took up to 7 s.
Small calls pass large ones, and mostly took under 0.1 s. So the shard looks quick, which is probably why leaders are given so little time: one fault cost 79 elections.

The first guess was that calls time out. They do not, since the wait for the cap is outside their time. The second was that votes are confirmed by reading whole values. Those reads were a small part of the traffic.

## It does not take a thin link

What counts is the bandwidth for each route. A default crew at the peak has 667 routes, 20 writes a second on each, and 75 MB/s. This is a fourteenth of that:

    mayfly chaos --routes 48 --past 50kB --rate 960 --worker-bandwidth 5.4 --outage 6s --faults kill-store

It was late every time, as the table below shows, but it came back, and kept promises 1 to 4.
A link that is really slow has not been run. There a late connection is closed, and its backlog dropped.

## What was tried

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

**Crews of 500 are the default again,** on one machine too. [Three crews](turns.md) had been chosen by calm runs of 8 s. In two runs of 100 s each, their write p99 was 69† and 40 ms, against 43 and 51† for four.
They save 0.7 cores and 0.7 GB, which is not worth 2.5 s of an outage. Promise 5 is still missed, narrowly.

**To try next.** Hold back only the logs whose own values are large, and judge the link by how late its calls are.
Then cut the reads of whole logs after a shard restarts, although the worker has just had its own in memory. In the scaled crew they took up to 4.2 MB of a second's 5.4.

**Test.** `sim.TestACrewComesBackFromAnOutageOnABusyLink` is expected to fail. In eight seeds the silence was 11 to 15 s of the 15 that it watches, and 3.8 to 4.3 s with one value.

## What is left: A403

The busiest routes are the last to drain their backlog.

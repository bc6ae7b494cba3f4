# Exports and batches wait behind customers

Unless they say otherwise, figures are single runs on four cores of a busy 32-core AMD EPYC VM, generator included.

## Readers of old pages

Three hundred readers made a gateway drop bookings' answers. It let 384 pages of 512 KB be asked for at once, and its mailbox holds 16 MB. A count was the wrong unit.

[The gateway](../../internal/gateway/history.go) now asks for 2 MB at once, in turn, and tells the leader how large each page may be. One reader still gets 512 KB, and 300 get 32 KB each.
While it has customers, pages are 128 KB at most and come at 8 MB a second, because a gateway has one thread and renders a page in one go.

With 300 readers of four logs beside 40 writes a second, no answer is now dropped, none of 681 writes was undecided, and the gateway's memory peaked at 90 MB. Write p99 was 36 to 60 ms, against 30 without the readers.
So few writes do not count as busy, and the gateway then gives the readers a whole core.

Bounding entries in place of bytes would have needed no change to the leader, but an entry may have 128 KB. A page on a route that is down gives up its share after a second, or a few such routes would stop all reading.

## How much the exports get

At half the peak, the neighbours took the customers' p99 to 1.65 and 1.9 times its usual. To see which of them did, one run on a quiet 32-core VM changed the settings every 6 s, with no bursts or kills:

| beside the customers | write p50, p99 | p99 on the batch's route | cores: gateways, workers, generator |
|---|---|--:|---|
| nobody | 15.4, 25.3 | 25.1 | 3.1, 6.3, 2.3 |
| the batch | 15.0, 25.2 | 28.5 | 3.1, 6.5, 2.3 |
| exports, at 8 MB/s for each gateway | 17.4, 34.8 | 41.7 | 4.0, 6.9, 3.2 |
| exports, at 2 MB/s in pages of 32 KB | 15.6, 26.9 | 27.9 | 3.3, 6.3, 2.5 |
| **those and the batch** | 15.6, 27.1 | 26.9 | 3.4, 6.5, 2.6 |
| the same at 1 MB/s | 15.0, 23.9 | 26.0 | 3.2, 6.3, 2.4 |
| nobody again; invalid, since the generator was 14 ms late | 15.3, 48.4 | 37.9 | 3.2, 6.4, 2.6 |

So the batch was harmless, and the exports had too much. The last row shows how far one hiccup moves so short a phase.

An export now gets 8 MB/s beside 8 calls in flight, falling to 2 beside 32. **The price is that exports take four times as long at a busy gateway.**
A follower that has fallen behind must outrun the writes, which are 4 MB/s on a route at a sale. So calls that will wait at the log's end keep 8 MB/s, under a limiter of their own, and an export that is made by following gets that much too.
We thought of telling the two apart by a page's age, but a follower that was once far behind would then never catch up.

## One caller's batch

    mayfly bench --routes 100 --past 50000 --rate 2000 --duration 6s --scenario neighbours

| rule | write p99 before, and beside the neighbours | on the batch's route | the batch's | refusals |
|---|--:|--:|--:|--:|
| none | 22, 51 ms | 287 ms | 713 ms | 14,022 |
| a run of writes to one route is read at 4,000 a second | 22, 57 ms | 305 ms | 729 ms | 5,370 |
| **it is read slowly while its route has 64 calls in flight** | 30, 45 ms | 46 ms | 676 ms | 0 |

We guessed that the batch held up the leader. The refusals more likely came from [the gateway's shedding](overload.md), which takes 200 calls in flight at one worker for a surge, and then gives the batch's route one quota for batch and customers alike.
A fixed pace, which was a trial and is not in the history, still had that many in flight, on two connections. Waiting for the route's answers does not, and the batch ends no later.

A caller is an HTTP/2 connection that sends nothing but writes to one route. A proxy's connection mixes its customers' calls, and is never held up. **A batch that comes through a proxy, or over thousands of HTTP/1.1 connections, is not told apart.**
That would take a name for the caller, such as a token of its own.

## What was not mended

[G2](../../docs/limitations.md) is still open, and the shedding has as many rules as it had. Until it has tried shedding, a gateway cannot tell a store that is slowing from a queue. It could, if each answer said how long the store had taken.
But a store that is itself overloaded would then never be relieved, unless shards reported their own queues, which outside stores do not. We did not build that.

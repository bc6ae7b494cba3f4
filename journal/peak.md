# A heavy day's peak on one machine

**This is unfinished.** The peak now runs with every answer right and no collapse, but write p99 is 55 to 56 ms against a goal
of 45, on 18.4 cores against 14. [docs/performance.md](../docs/performance.md) has the runs.

## The problem

At `bd4673a` the heavy day's peak gave a p99 of 224 ms at best, and seconds on a busy host. A shared worker made one store call for each
of its nodes, 4.5 writes a booking. One worker of each crew led nearly all its groups, on one core. And the disk wrote 10 KB a booking, at its limit.

On these 32-core AMD EPYC VMs queues form once about 25 cores are busy, and the generator takes 4.3. So the tail is mostly a matter of cores:
a burst at 1.3 times the rate has to fit too.

## What we did

Unless it says otherwise, a figure here is one run of 50 s on a quiet host. Read those for direction only.

| change | commit | what it gave |
|---|---|---|
| one store call carries many nodes' writes, or reads | `c2bf712` | 4.5 store writes a booking became 0.21 calls (three long runs), with as many parts as before |
| a crew's leaders are spread over its workers | `906d445` | crews of 667 nodes fit a core each, where 500 did not. Not measured alone |
| with those two only | `906d445` | **still a collapse** on the disk, at 10,650 B a booking; with the data in memory, p99 161 to 1,458 ms on 22.6 to 24 cores |
| a read's proof fetches 35 bytes, not a whole value; fewer allocations | `905da6b` | `BenchmarkCrew`: 435 allocations a booking became 375 |
| [an engine of our own](engine.md), and [one copy of a booking](table-bytes.md) | `21e46e6` and others | 3,720 B of disk a booking; shards 5.4 cores, then 3.4 |
| [plain HTTP/1.1, shedding](overload.md) and [shared reads](shared-reads.md) | see those | gateways 5.0 cores, then 4.4 |
| the collector gets cores of its own while it runs | `9a77d80` | heavy, 400 nodes a worker: p99 101 became 61. Light, 667: 45.3 became 39.7 |

**Multi-calls** ([store/multi.go](../store/multi.go), [batcher.go](../internal/worker/batcher.go)). The other design was one log for each
worker, with one value for all its nodes. It would save the shard's work for each part too, but the fence, trimming and recovery would all have to span nodes, and
a node could no longer move alone. We did not build it. With a claim and a verdict for each part, a node cannot tell the batcher from a slightly
slower store, so no safety argument changed. There was one trap: a node repeats a slow write to get the faster of two delays, so a repeat must never share a call with its original.

**The collector** ([tune.go](../internal/worker/process/tune.go)). A worker is cheapest on one core ([wake-ups.md](wake-ups.md)), but there the collector takes turns
with the loop for as long as it marks the heap of hundreds of nodes. The worker now starts each collection itself, and has four cores until it ends.

## Sizes and periods

| traffic | nodes a worker | a worker's period | write p99 |
|---|--:|--:|--:|
| heavy | 400 | 2 ms | 61 ms |
| heavy | **667** | **2 ms** | 61 ms |
| heavy | 500 | 1 ms | 80 ms |
| light | 667 | 1 ms | 39.7 ms, on 12.9 cores |

A shorter period does well while there are cores to spare, and on a heavy day there are none. The period is a constant in
the worker, and these trials changed only that. 667 nodes won for its fewer processes and letters.

## Wrong guesses

- *The store calls were the bottleneck.* A twentieth of the calls changed little, since the bytes stayed and the disk was full of them. The gain came only with the engine and the smaller tables.
- *A shorter nap is a shorter wait.* Not near the machine's limit, where its extra wake-ups make queues.
- *The gateway was done.* With half the calls on HTTP/1.1 it costs more than the store.

## Where the time goes, and what to try next

Between bursts p99 is 45 to 48 ms, so the bursts make the miss. Of the 18.4 cores, workers take 9.1, gateways 4.4, shards 3.4 and mailboxes 1.3.

1. Raft makes 45% of a worker's allocations, mostly for followers that only append and acknowledge. Give those a path of their own.
2. HTTP/1.1 costs a read and a write for each call. The gateways took 3.0 cores when all calls were HTTP/2, against 4.5.
3. With cores to spare, go to a 1 ms period. The median of 30 ms is mostly naps, and the goal is 22.

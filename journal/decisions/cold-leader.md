# A cold leader that keeps selling

## The problem

A route of 200 MB served 900 to 1,300 calls a second on its old bookings. Once its leader was killed, it
usually decided no new hold for 45 s. Our own benchmark had never touched enough of the past to show that.

All times here are from a 32-core AMD EPYC VM that was busy with other work, at load averages of 7 to 68.

## The cause

We had the leader and the bandwidth cap of e3668d9 print their queues each second, under 1,300 old calls and 200
new holds a second. The leader was cold because the cluster had just been started. The first two counts are running totals.

| seconds of load | pieces wanted | repeats of those reads | waiting at the cap | oldest log write | calls waiting |
|--:|--:|--:|--:|--:|--:|
| 0 | 1,217 | 1,616 | 6 MB | 0.2 s | 426 |
| 1 | 2,266 | 6,218 | 37 MB | 0.7 s | 1,927 |
| 2 | 3,204 | 11,001 | 85 MB | 1.7 s | 3,417 |
| 3 | 4,033 | 14,641 | 127 MB | 2.7 s | 4,879 |

The calls wanted about 1,000 blocks a second, or under half of the cap. **The rest was our own repeats.** A read that took
15 ms was asked of a peer too, then of another, and in the end of all five partitions. So the first short queue made
every read slow, and every slow read made the queue longer. Log writes waited in it. After a second the leader took
its store for hung, and handed over to a colder node with a longer log to replay. The term went from 12 to 17.

## What we built

- **The worker rations its own reads** ([record/scheduler.go](../../internal/node/record/scheduler.go)). Log writes, votes and
  claims go at once. Reads of tables get what those leave of 80% of the bandwidth. A replay's go first, and calls and
  background work share the rest equally. The cap itself is as it was, since it stands for a network that we do not control.
- **A slow read is repeated only with bandwidth to spare**, or once it has waited 16 times as long as usual.
- **A call is refused at once** if it needs a fetch while its node already waits for 70 ms' worth of bytes. One that
  needs none never meets that test. One that is let in keeps its pieces, and is not run again until they are all here.
- **The cache has segments.** Indexes, which every write consults, cannot be pushed out by blocks. Blocks that were used
  twice or just written cannot be pushed out by blocks that were used once.
- **Blocks are 16 KB**, not 32.

The rule that replaces a leader whose writes stall is unchanged. A busy leader's writes just no longer stall.

A limit on bytes in flight would need no figure for the bandwidth, and we thought of that first. We did not build it.
With a fast store, any window keeps the link full of small reads, which the cap lets pass a large log write for ever. And
a hung shard would fill the window. So the worker is told its bandwidth, and takes 75 MB/s if there is no cap. The
simulator's story also passes when that figure is three times too high.

## Results

[runs-of-recycling.md](../measurements/runs-of-recycling.md#a-cold-leader-with-a-long-past) has the commands and the figures.

The scheduler and the smaller blocks alone (52b82dc), with no refusals, cured the reported case: one kill each at 1,300
and 2,000 old calls a second left gaps of 290 and 392 ms. We did not measure those two apart on real processes. In the
simulator's story, whose calls want more than there is, the scheduler and the refusals are each needed: `make guards`
removes them in turn.

At 2,000 random reads a second, a read costs 38 KB in 1.75 store calls, repeats and the route's background work
included. At saturation, where nothing is repeated, it costs 23 KB in 1.0.

The hot path pays nothing that we could measure. These are two runs each, alternately, of `mayfly bench --profile light
--routes 2 --random-kills 0 --rate 200 --scenario sale --sale-rate 10000 --duration 10s`, at a load average of 65:

| during the sale | before (892e67d) | with scheduler and 16 KB blocks (52b82dc) |
|---|---|---|
| the workers' cores | 0.71, 0.75 | 0.73, 0.73 |
| the shards' cores | 0.87, 0.91 | 0.89, 0.89 |
| bytes written for each write | 3,073, 3,107 | 3,119, 3,177 |
| p99, which the busy machine decided | 116, 67 ms | 53, 108 ms |

## What we got wrong

The simulator found all three once it had a bandwidth cap.

- A replay looked further ahead than it could keep, so with a small cache it fetched the same blocks again every 5 ms.
  That had been free. Now it fetches only for commands that keep their pieces.
- The first segmented cache protected freshly written blocks and indexes alike. Refunds of old bookings write many
  blocks, which pushed the indexes out. New holds then had to fetch, and were refused like old calls.
- A call was judged by a queue that included its own fetches. A long read of the history was refused for ever.

## What is left

- Under lasting overload a block stays in the cache for only a few seconds. At 8,000 old calls a second, 1 to 2% of
  the writes on new sailings were refused four times in a row. That was [K139](../bugs/k139-old-calls-crowd-out-recent-ones.md).
- A refund of a booking of 1 KB logs a few dozen bytes and writes kilobytes. Under the load above a node wrote about 30
  bytes for each byte logged, where the goal is 10.

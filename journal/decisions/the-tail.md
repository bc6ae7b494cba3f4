# What the slowest writes wait for, when no worker dies

Ten minutes of the peak had a write p99 of 39 ms, for a target of 28. We suspected handovers, cold leaders, old bookings, merges, collections and the shards' cleaners.
**On a quiet host none of those makes the p99: it is the spread of an ordinary write. On a busy host it is a queue for cores in the bursts.** Handovers make half of the slowest 0.1%.
So the peak's p99 is not mended here. A real day had causes of its own, and is now near its 60 ms.

[The instrument](../measurements/tail-trace.patch) notes each write's stages, and every long turn, collection, sync and change of leader in every process. A write goes in the first row that overlaps its start.
Runs had 32-core AMD EPYC VMs to themselves, `--random-kills 0 --seed 7 --warmup 10s`, and lives of two minutes. **Each figure is one run,** unless three are given. All were valid, and no answer was wrong. Waits are in ms.

## The peak

The quiet run was `scripts/peak.sh feed --duration 35s`, and its host took 0.1 cores. The busy one was `peak --duration 180s`, and its host took 2.9. Both had about the code of `9539ccbe`.

| the write met | quiet: % of writes | p50, p99 at the gateway | % of the slowest 1%, 0.1% | busy: % of writes | p50, p99 | % of the slowest 1%, 0.1% |
|---|--:|---|---|--:|---|---|
| a change of leader | 0.07 | 51, 96 | 6, **47** | 0.15 | 87, 320 | 8, 28 |
| a wait for state | 0.01 | 27, 39 | 0, 0 | 0.03 | 43, 121 | 0, 0 |
| a collection in its leader | 2.5 | 20, 33 | 12, 4 | 2.8 | 31, 106 | 7, 5 |
| a turn of over 8 ms there, running | 0.13 | 39, 58 | 12, 42 | 0.5 | 68, 230 | 14, 20 |
| the same, kept from its core | 0.05 | 29, 45 | 3, 2 | 1.5 | 68, 194 | **41, 39** |
| a collection or such a turn in any gateway | 8.0 | 18, 27 | 7, 1 | 16.0 | 27 to 39, 94 | 28, 7 |
| a slow sync or turn in any shard | 0.7 | 19, 29 | 2, 0 | 8.2 | 32 to 34, 76 | 1, 0 |
| either in another worker, or the mail's collection | 33.5 | 17, 28 | 25, 1 | 25.6 | 25 to 28, 54 | 0, 0 |
| none of those | 55.0 | 16.5, 26 | **33**, 4 | 45.3 | 23, 40 | 0, 0 |
| all, at the customer: p50, p99, p99.9 | | 19.5, 31.7, 46.6 | | | 29, 108, 220 | |

- **The bursts** are 13% of the time. They had a third of the quiet run's slowest 1%, and 95% of the busy run's, whose other seconds had a p99 of 57.
- **Waits for state are no cause,** nor are flushes and merges. In three minutes about 350 of their steps took over 1.5 ms, beside 44,000 late turns. Workers went from 8.0 cores to 8.6. The later minutes, in which caches fill and shards clean, were not traced.
- The quiet run's rows include the last four seconds of its new consumer's listing. We did not tell those long turns from the heirs' replays.

## The limit

| ms | p50 | p99 |
|---|--:|--:|
| the injected delay: the third of five nodes, each the quickest of four calls 0.6 ms apart (calculated) | 5.0 | 9.4 |
| measured: from a leader's entry to its commit | 14.1 | 23 in the slowest 1% |
| the mail between gateway and leader | 3.1 | 7.6 |
| the generator and the gateway | 2.4 | 5.3 |

So a write takes over three times its limit. **With every row of the first table removed but the last, p99 would be about 29.** The target needs a quicker ordinary write: the 9 ms by which a commit exceeds its delay are [a shard's two syncs in turn, and the waits for them](the-wire.md), and two more letters.

## A real day

`real-day --duration 30s`. A search scanned its route's 84 labels in the tree, at two binary searches through cold memory and two allocations each. That was a third of the workers' time.

| | stolen | a journey's hold: p50, p99 | its sale | cores: workers, gateways, all |
|---|--:|---|---|---|
| before | 1.9 | 54, 170 | 52, 163 | 10.4, 5.2, 19.4 |
| the first two changes below | 0.3 | 37, 70 | 35, 67 | 8.9, 4.3, 17.5 |

The hosts differed, so that overstates the gain. An earlier run of the old code had 133 and 122.

A third of that load then ran on ten cores of a shared machine and its disk, on old and new code in turn. All six runs were valid. The profiles below are from like runs.

    mayfly bench --routes 667 --nodes-per-worker 667 --gateways 2 --rate 0 --orders 667 --past 0 --follow=false --lifetime 2m --random-kills 0 --warmup 4s --duration 18s

| | a hold's p99 | a sale's | cores | stolen from the whole machine |
|---|---|---|---|---|
| `536e398e` | 320, 166, 91 | 315, 169, 93 | 5.5, 5.9, 6.1 | 2.6, 1.2, 0.3 |
| `a57cabe7`, with all three changes | 68, 57, 76 | 64, 53, 77 | 5.1, 5.2, 5.1 | 2.4, 1.9, 0.7 |

| change | by itself |
|---|---|
| A tree keeps [a flat copy of the directory](../../internal/node/lsm/names.go) for queries, until a label changes. Scans copy into chunks | the walk takes 18 µs for 82, and a search 44 for 112 |
| A call on a journey no longer sends its connection to `net/http`, which then served every search on it. A search's lists are made at their size | gateways take 86 µs a search for 118, with all else that they do |
| A leader evaluates like reads of one state once | not timed. It acts when a leader is behind: in the second run one had turns of 16 ms on end, probably the hot route's |

A search still walks every label, at 0.2 µs each. An index by departure would need a new method of `Tx`, and was not built. A journey is two writes in a row, so its p99 is about twice a write's.

## The feed

A change reached its consumer in 4.5 ms at the median and **10.7 at p99**, in the quiet run. But a new consumer first lists every route's past, which took 7 s, and a write to a route that is waiting for its turn shows only then.
Nearly all changes that took over 60 ms were in those seconds. The earlier runs that had 283 to 590 ms warmed up for only 5 s, so they probably timed the listing. With a warm-up of 1 s, a third of the load had 1,614.

## Found, and left

- **In a burst on a busy host, a worker that is only busy is [judged slow](slow-workers.md),** and passes on all its groups when its crew can least take them. That was 441 of the busy run's 5,236 handovers. To stop once it is quick again would gain little, since the busiest go first and a lag is an average over two seconds. It should shed a part first.
- A handover stops a route's writes for four store calls in a row. The leader waits until its heir has stored the last entry, which the heir's vote would store anyway.
- Lost rides are no cause. In a burst on a starved host, 88% of frames still had all three.
- [QB1](../bugs/qb1-a-late-retirement-died-with-its-leaders.md) came from short lives, and is fixed.

## Wrong guesses

- *The 0.27 store reads a write draw the store's tail.* Three writes in 10,000 wait for one.
- *A search's cost is its twelve sailings.* It was the 72 that it passed over.

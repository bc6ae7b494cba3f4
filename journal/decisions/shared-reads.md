# Reads that share a request

**Problem.** With one node a worker, 20 reads a write cost 24 cores at 4,000 writes a second. Every read was a letter each way, and a busy
leader began a proof, of five store reads, every 5 ms.

**The rule.** A read may join only a request that has not yet been sent. Joining one that is under way would share more, and is wrong: its
answer may be older than a write that the newcomer has seen acknowledged. The rule is in the pure courier
([reads.go](../../internal/groupclient/reads.go)), so the simulator runs it, and a guard shows that the story *read repeated while its answer travels* fails without it.

That rule alone shares almost nothing. A turn lasts 0.4 ms, in which an average route at that load gets a sixth of a read. So a group's reads wait while earlier ones
are under way, until those are 20 ms old. They leave sooner with a write, whose entry proves them for nothing. Reads that differ gain too, since they share
the letter and the proof. A read that finds none under way goes at once. With crowded workers nothing waits, because their reads already share letters and store calls.

`bench --routes 30 --rate 600 --reads-per-write 20 --shards 5 --past 0 --old 0 --duration 10s`, which gives each route the goal's load. One run each, on a
shared 32-core AMD EPYC VM with 8 and 14 cores busy, and the data in memory:

| | cores | store reads a write | letters a write | write p99 | read p50, p99 |
|---|--:|--:|--:|--:|--:|
| before (053cccb) | 5.3 | 36.1 | 30.2 | 29 ms | 16, 27 ms |
| after | 4.0 | 16.6 | 16.4 | 30 ms | 20, 40 ms |

**Reads pay for it**, with 4 ms at the median and 13 at p99. The second row also has the cheaper [mailbox server](mailboxes.md#the-runtimes-monitor) and gateway.
200 routes were not run. In proportion they would take 26 cores, against a goal of 14, but small clusters cost more for each call: the same
proportion makes the first row 35, where 24 was measured. So expect about 18 (extrapolated), which misses.

# What the ledger and the state cost a booking

**The problem.** At the peak the ledger and its state took 40 µs of a booking, where the arithmetic needs 5. The median route has nine writes a second, so whatever a booking touches has left the processor's caches, and a miss costs about 0.35 µs.

`rsm.BenchmarkBookings` isolates that: 500 leaders in one process, and for each operation a write, a read and a follower's page, with their share of flushes and merges. It leaves out the followers' copies, and includes a store in memory.
The figures are from one core of a shared 32-core AMD EPYC VM, with both builds running at once.

| | µs | allocations | bytes |
|---|--:|--:|--:|
| before | 22.2 | 41 | 5,129 |
| after | 15.9 | 27 | 3,988 |

That is one run of each. The changes were not timed one by one. Their shares of the profile, before and after:

| where | cause | change | before | after |
|---|---|---|--:|--:|
| looking for a new ID's receipt | Each run cost a search of its tables, a look into the cache's map, and a move in its list, before the filter said no | The tree keeps the filters side by side | 16% | 5% |
| following the end of the history, and making the page | A binary search of cold notes, and two buffers | Indexes are nearly dense, so the place is worked out. One shared buffer | 7% | 4% |
| taking a command's writes | Go's map, a string for each key, and a slice for each value | A flat hash table, with bytes in chunks and values overwritten in place. All of a worker's trees share one transaction | 10% | 11% |
| the collector's marking | | Fewer objects | 6% | 3% |

On real processes, with 2,000 writes a second on 99 routes, a command went from 7.7% of the workers' time to 5.6%, and a query from 3.7% to 2.9%. Frames landed between the two profiles, and the first run was overloaded, so that is only a sign.

What is left is mostly the first touch of a route's memtable, and copies of the seat map: one for the machine, one that it writes, and one into the state. The library promises the first and the last.

The memtable hashes with XXH64, as the filters do, since a core may not use an unseeded generator. A caller who crafts collisions can slow a memtable until its next flush, which is at most 4,096 commands away.

## Memory

One crew of 666 routes, with 200 KB of past each and 1,500 writes a second, ran on three cores. The worker whose cache was full had 135 MB live: 63 of cached blocks, 40 of logs, and 23 of memtables and notes.
The collector lets that double, and the process took 331 MB. Fifteen such workers take 5 GB, so with successors and the servers **the peak probably still needs over 6 GB.** That is an estimate: the peak was not run for this entry.

A collection took about 90 ms of processor time. Collecting at 1.7 times the live heap would save about 0.6 GB at the peak, and cost about 0.4 cores and more pauses (both estimated). We left it until the peak shows which is scarcer.

We guessed that most blocks of history were written and never read, and gave those a segment of their own, of a quarter of the cache. It gained nothing: 319 MB for the workers against 325, with 99 routes and the cache in proportion.
The cache filled all the same. So it was not kept.

Packing the log's entries into chunks of 4 KB, to give the collector fewer objects, took its time from 20.3 to 18.5 s for five workers, in one run each. That is within the noise, and was not kept either.

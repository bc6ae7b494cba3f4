# Which writes are slow

Over ten minutes at [the peak](long-run.md), write p99 was 54 ms for a goal of 35, and short runs had about 40. We took the difference for old bookings, cold leaders and handovers, and traced single writes to check.

**Those are slow, but few. Nine in ten writes of over 35 ms were slow together with the whole machine.** We made the others quicker all the same, since the goal allows only one slow write in a hundred.

The runs were on 32-core AMD EPYC VMs, and waits are in ms. The generator and the leader each noted one write in four, and we joined the two by key. That instrument and its switches are not in the history.

## The trace

This is `scripts/peak.sh peak --seed 7 --warmup 3s --duration 330s` with four crews, at `f959a0f3` with the first three changes below switched on and off. Caches were cut to 70%, so that its end would be like a tenth minute.
The host took 0.2 cores. **It was invalid, and slower than other runs of that code:** write p50 was 24 and p99 88, and the generator was 16.5 late. No answer was wrong.

Each write is in the first row that fits it.

| the write | % of writes | p50, p99 | over 35 ms, as % of all writes |
|---|--:|---|--:|
| met a change of leader | 0.14 | 63, 518 | 0.11 |
| was a refund, and waited for state | 0.06 | 38, 153 | 0.04 |
| was any other, and waited for state | 0.01 | 194, 578 | 0.01 |
| waited for its answer's quotation, after its commit | 0.68 | 29, 89 | 0.19 |
| came in a burst, while its crew was replacing a worker | 4.9 | 37, 125 | 2.7 |
| came during such a replacement | 21.2 | 24, 73 | 2.7 |
| came in a burst | 11.6 | 35, 138 | 5.9 |
| none of those | 61.4 | 23, 57 | 4.8 |

In the last 90 s, the first four rows came to 0.5% for 0.35%. A write counted as slow with the machine if 30% of all that were due in its 20 ms took over 28.
In a burst the way to the leader grew most, from 5.4 to 13.3 on average, and one turn of a gateway took 378. The commit grew from 14.3 to 19.0.

3.4% of writes met a collection in their leader, and a third of those were slow. So were half of the 2.3% whose worker led over 4,500 writes a second.

## What each change gained

Switches were drawn anew every 1.5 s. Their noise is about 0.05 cores for shards and 0.1 for workers.

| change | gain | kept |
|---|---|---|
| A shard answers a short read from the page cache at once, with no goroutine | shards took 3.21 cores, for 3.45 | yes |
| A look-up asks three shards at once for state and two for history, and not a second after 3 or 8 ms | in `BenchmarkOldBookings`, a refund's p90 and p99 are 26 and 35, for 31 and 48, and a read's 23 and 33, for 31 and 47. That takes 3.2 store calls for 2.2. In the trace, 18% of all refunds were slow, for 20%, and **shards took 0.12 cores more** | yes, narrowly |
| A quotation is looked for in its two likeliest blocks, without waiting for their index | 1 ms more off those p99s, for no more bytes. Nothing clear in the trace | yes |
| A new leader warms its cache only with bandwidth to spare | in `BenchmarkColdLeaders`, 23 new holds took over 35 ms, for 40, and the longest 114, for 246. Not timed on real processes | yes |
| A replay's fetches ask three shards too | none in that benchmark | no |
| Calls take effect every 8 ms at a shard, for 4 | write p50 24.4 for 24.1, and 3.36 cores for 3.32 | no |
| A collection is lent two cores, for four | write p90 39.7 for 42.3, but 92 for 87 in the second trace | no |
| A shard preloads the ends of its indexes (`44de0a6b`) | 0 and 3.5% of `BenchmarkFrames`, and 0.02 cores in the second trace | no |
| An answer that is no news waits to share a write (`94e00dbe`) | 4 and 0% of that, and 0.04 cores | no |
| A nearly full worker passes leaders on above 1.14 times its share (`c3ac0842`) | a quarter more elections, and the workers were as busy | no |

**The second trace** had two crews and ran for 300 s. The host took 3.1 cores, so it was invalid, with a write p99 of 440, and it could show only large gains. No answer was wrong.
In its last 100 s a worker's median use of its core was about 74%, and the workers' links held back eight times as many transfers as with four crews.

**A shard is otherwise no cheaper, and a frame no quicker.** A frame waited 10.8 ms on average, of which the disk store took 1.5, with a sync of 0.9. At a fortieth of the load it waits 7.7.
A shard's syncs are 13% of its profile, its sockets 12% and writing the log 5%. The rest is flat.

## Memory

A worker's cache was 32 MB and 32 kB a node. It is now 80 kB a node, and 32 MB at least, so all caches together take the same however many crews there are. At 500 nodes that is 39 MB for 48, and at 667 it is as before.
The first trace had 33 MB, and took 5.8 GB at most. **Four crews have not been run for ten minutes with 39,** and probably take about 6.0 GB.

## A listing in fewer rounds

The new look-ups changed the simulator's draws, and a seed of `TestAFollowerThatMustCopyIsQuick` then took 5.5 s. Its followers listed a long stretch of one maker's tables nearly in turn, and the leader resigned just as they had caught up.
A listing's ranges now double, where they grew fourfold, and reach further. Over 30 seeds that recovery takes 3.1 to 3.9 s, for 3.4 to 5.5.

## Wrong guesses

- *A fifth of the p99 is not a queue for cores.* On a full machine, nearly all of it is.
- *A new hold waits for a fetch when its filter has been evicted.* That row's waits of 200 ms fit a queue behind other routes' warming, which the benchmark then showed.
- *Most of a shard's writes to sockets are wasted, so sharing them will show.* It did not.

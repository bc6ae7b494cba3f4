# Ten minutes at the peak

[The peak](the-peak.md) had a write p99 of 47 ms over 130 s, and 211 over ten minutes. The long run took 7.9 GB, wrote 106 GB, and was worst in its first half. Nobody had traced it.

**The worst minutes of a traced run were those in which the VM's host took cores away.** Memory now stays under 6 GB. **The goals for waits and cores are still missed:** the one valid run had a p99 of 72 ms, on 21.4 cores.
Bursts decide that, as a queue for cores. [One more cause](#riders-filled-the-link) was found in that run, and its fix has been timed only in simulation.

The runs were as `scripts/peak.sh peak --seed 7 --duration 590s` on 32-core AMD EPYC VMs, after 56 GB of their memory had been written once. Every process reported counters each second, beside the kernel's.
That instrument was a trial's, and is not in the history. Waits are in ms.

## The first trace

This is `71ba4439`, with the disk store's early answers and six other switches on for half of the time. The run was invalid, and its answers were not checked. Each row is 30 s.

| from second | stolen cores | write p50, p99 | workers' cores | shards' | a commit | fetches a second | copied by the cleaner, MB/s | shards' GB |
|--:|--:|---|--:|--:|--:|--:|--:|--:|
| 30 | 1.5 | 30, 128 | 10.0 | 3.0 | 1.6 | 671 | 1.7 | 0.61 |
| 60 | 11.2 | 2,212, 5,931 | 7.6 | 2.7 | 5.7 | 923 | 1.5 | 0.63 |
| 180 | 14.1 | calls dropped | 6.6 | 2.4 | 7.5 | 1,690 | 1.6 | 0.74 |
| 270 | 1.3 | 33, 227 | 10.2 | 3.3 | 1.5 | 2,937 | 1.6 | 0.82 |
| 330 | 0.0 | 22.5, 67 | 10.3 | 3.2 | 1.1 | 3,095 | 1.7 | 0.89 |
| 420 | 0.0 | 22.7, 50 | 10.8 | 3.4 | 1.1 | 3,842 | 9.9 | 0.97 |
| 510 | 0.0 | 21.6, 63 | 11.0 | 3.5 | 1.1 | 4,892 | 16.1 | 1.04 |
| 540 | 0.9 | 29, 174 | 10.9 | 3.6 | 1.5 | 4,405 | 14.5 | 1.06 |
| 570 | 0.9 | 38, 379 | 10.5 | 3.7 | 1.5 | 4,707 | 13.6 | 1.19 |

**Waits follow the cores that the host takes, and not the age of the run.** The host's own count agreed: the VM waited 2,123 core-seconds for it. With the generator, the peak fills 24.5 of 32 cores, and one stolen core triples p99.

Age did cost something:

- **Calls on old bookings.** One write in 40 and one read in 20 turn to the past, which outgrows the caches after seven minutes. At second 510, that put a further 0.5% of writes and 1.4% of reads over 35 ms.
- **1.5 cores,** between the first minute and the last. Fetches and the cleaner were all that we saw grow.
- **The generator's history** lay in the page cache until the kernel wrote 2.6 GB at once, in the last row. A sync then took 232 ms.

These suspects were cleared:

| suspect | what it took, with no cores stolen |
|---|---|
| flushes and merges | 0.15 cores together, from first to last |
| the disk | a sync of 0.8 ms throughout. Nothing was read from it |
| the workers' heaps | level at 100 MB each from the second minute |
| the page cache | it grew to 35 GB. That is harmless in memory which has been touched, and was not tried in any other |

So upkeep does not give way in a burst. It could free 0.15 cores at most.

## The roofline

A booking logs about 215 bytes. On five nodes that is 1.1 kB in the log, and about 1.0 kB more in tables, which are kept.

| bytes a booking, at second 510 | written | floor | why |
|---|--:|--:|---|
| the shards' logs | 2,600 | 1,100 | about 500 are heads, keys and names, and 120 pad commits. The rest repeat entries that are not yet confirmed (modelled) |
| tables | 1,220 | 1,000 | merges |
| the cleaner's copies | 390 | 0 | [gaps that were too small to fill](#small-tables-that-die-soon) |
| the shards' checkpoints | 160 | 0 | they list every key |

Values repeat entries so that no write waits for an earlier one, which is [most of the lead](write-path.md) over other systems. They stay.

A shard's profile is flat. Sockets and their buffers take 20%, starting calls 13%, the log's writes and syncs 10%, the index 12%, reads 10%, blob files 5% and the cleaner 4%. Most of the rest is the scheduler and the collector.

## What each change gained

### Old bookings

`BenchmarkOldBookings` in `internal/worker` is a hundredth of the peak in simulated time, so its figures repeat exactly. Each row adds to the one above, over 1,000 refunds and 2,000 reads. A new hold has 15, 20 and 25.

| | a read's p50, p90, p99 | a refund's | store calls for each |
|---|---|---|--:|
| before | 21, 40, 64 | 18, 33, 49 | 1.8 |
| a read keeps its outcome while its quotation is fetched | 20, 38, 60 | the same | 1.8 |
| **lost:** fetch the likely blocks of history, and do without their index | 19, 37, 57 | 18, 35, 53 | 1.8 |
| a look-up asks a second shard after 3 ms for state and 8 for history, not 15 | 19, 32, 49 | 18, 32, 46 | 2.2 |

The change that lost was removed after the last row. A read used to be evaluated again after the fetch. It then saw newer entries, and waited for their commit too.
With one route much busier, so that most refunds missed, a like change of patience took their p99 from 59 to 42. Outside stores bill for calls, and keep the 15 ms.

### Small tables that die soon

A flush writes about 45 kB of history, which lasts a week, and beside it 15 kB of rows, which a merge soon replaces. So a quarter of a blob file became gaps too small to fill, and the cleaner copied the rest to close them.
A batch now [says which of its puts are fleeting](../../store/store.go), and those get files of their own. Bearing more garbage would only have put the copying off.

### The frame

`BenchmarkFrames` in `internal/shard` gives one shard its share of the peak. The injected delay alone would give a frame about 5.8 ms. These ran in pairs, side by side on four cores of a busy machine.

| change | frame's p50 | cores | kept |
|---|---|---|---|
| parts are answered before they are indexed, under the readers' lock; and no last value is kept unless it is read | 7.77 to 7.50; 8.11 to 7.81 | 4% less | yes |
| three threads for five | the same | the same | no |
| two threads | 0.1 more | 13% more | no |

We did not start a call's delay from the kernel's time of its arrival. That would gain 0.3 ms, by hiding the shard's own lateness in the injected delay.

### Memory

| change | gain |
|---|---|
| a shard's index of tables is [packed](../../store/diskstore/packed.go) | 84 MB for 212, with five million keys. Opening those takes 0.73 s for 0.54 (`BenchmarkRestart`) |
| a worker collects at 72 MB of garbage, and a shard at 40, not when the heap has doubled | see below. In the first trace, half the headroom cost workers 0.44 cores |
| frames use their memory again | a seventh of a worker's garbage, by its profile |
| entries share chunks, and an index's keys one object | fewer objects to mark. Not timed apart |
| blocks on probation get an eighth of the cache, for a quarter | the cache is 8 MB smaller at 500 nodes, and holds as much state |

## The second trace

This had all of the above, and also three crews for four, and turns of 0.5 ms. Seven trial switches were each on for half of the time, and [some did harm](#settings).
It was valid, by 0.1 ms, and no answer was wrong. The host took 0.2 cores on average, nearly all in the first two minutes. Reading back and checking took 42 s.

| | the first trace | the second |
|---|---|---|
| write p50, p99, p99.9 | | 20.6, 72, 199 |
| write p99 of each 30 s with no cores stolen | 50 to 83 | 50 to 138 |
| cores | | 21.4, of which workers 10.4 and shards 3.5 |
| memory at most | 7.7 GB | **5.7 GB** |
| the workers', from the second minute | 4.8 to 5.4 | 3.6 to 3.9, at as many collections a second |
| the shards', first and last | 0.57, 1.19 | 0.45, 0.59 |
| the cleaner's copies in the last three minutes, MB/s | 10 to 16 | 1.7 |
| kept on disk, for each byte of the routes | 7.7 | 7.0 |
| written to disk, MB/s in the ninth minute | 190 | 189, which now includes the generator's history |
| a frame's mean wait, with no cores stolen | 9.8 | 9.2 |

**A shard's processor time did not fall.** Shorter turns and the switches made 70% more calls, which may have taken what was saved.
Memory still grows by 0.15 GB in ten minutes, for the index of 30 GB. It stops only when history expires.

A calm second had a p99 of 33 to 45 ms, and a burst's 55 to 115. Workers spent 6% of their time in cycles of over 4 ms. A quarter of that was during collections, and for over half of the rest they were not running at all.
Flushes and merges were about 1% of it. With three crews there are fewer caches, so by the end writes missed nearly twice as often as with four.

### Settings

Each switch was drawn anew every 3 s. These are their effects on calm seconds with no cores stolen, by regression. The noise is about 0.3 ms at p50, 2 at p99 and 0.06 cores. Bursts were too few to tell.

| switch | write p50 | p99 | a frame | workers' and shards' cores | kept |
|---|--:|--:|--:|--:|---|
| look-ups ask a second shard sooner | -0.2 | -1.8 | | -0.06 | yes: a sixth fewer slow refunds |
| six rides, for three | +0.5 | **+6.3** | +0.1 | +0.04 | no |
| a second call each turn, with the two newest frames | -0.3 | +1.5 | -0.8 | +0.21 | no |
| twelve writes of a log under way, for six | 0.0 | +0.3 | 0.0 | 0.00 | no |
| a worker's collector gets two cores, for four | -0.3 | +1.0 | -0.1 | -0.09 | no |
| shards tick every 0.25 ms, for 0.5 | +0.3 | +1.3 | -0.2 | +0.15 | no |
| calls take effect every 8 ms where they can, for 4 | -0.6 | 0.0 | -0.1 | -0.16 | no: bursts leaned the other way. It deserves another run |

In the first trace, a rest between rounds of small tables saved shards 0.11 cores, and was kept. Calls that take effect every 2 ms cost them 0.21.

### Riders filled the link

Six rides made no frame quicker, and half as many refunds again slow. Some seconds had a p99 of 150 to 240 ms with no election, no long turn and no late generator.
That suggested the worker's [scheduler](../../internal/node/record/scheduler.go), where riders go at once and their bytes hold up fetches, by up to 250 ms. Three rides would fill the link too, for the crew with the busiest routes in a burst (calculated).

So frames now lose rides as they take more than 70% of the scheduler's rate. This is `BenchmarkOldBookings`, changed to 20,000 holds a second on one crew of 200 routes, for 3 s:

| | p99 of a hold | of a refund | of an old read |
|---|--:|--:|--:|
| caches of 2 MB, always three rides | 16 | 411 | 712 |
| with fewer beyond 60% | 18 | 31 | 40 |
| **with fewer beyond 70%** | 17 | 33 | 46 |
| caches of 8 MB, always three rides | 16 | 16 | 60 |
| with fewer beyond 60% | 18 | 18 | 27 |

At 12,000 a second even 60% changed nothing. **It has not been run on the whole peak.**

## Wrong guesses

- *The long run was slow because it was long.* Its first half was the slower, which should have told us.
- *Merges grow with the tree.* They took 0.03 cores at first, and 0.05 at the end.
- *More copies of a frame can only cut its tail.* They share a link with everything else.
- *Memory leaks in the workers.* Only the shards' grew.

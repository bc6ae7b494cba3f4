# The way between the processes

At [the peak](the-cliff.md), with the honest delay and the witnesses, shards took 3.9 cores and mailbox servers 1.6. A frame took 13.7 ms to its shard and back, of which about 5.5 is the injected delay.
**Neither depended on the load:** at a quarter of it they took 3.6 and 1.4. So the cost was by the commit and by the turn.

The goals were 2.2 cores and 1. **Shards now take 2.5, and the mail takes 1.9,** since it was worth more to make it faster.

Waits are in ms. *Peak* runs had a 32-core AMD EPYC VM to themselves, whose host took up to a core. *Small* runs had nine cores of a crowded one, and shared its disk, so trust their cores and medians only. Each figure is one run, and no answer was wrong.

    mayfly bench --routes 667 --rate 13333 --gateways 3 --lifetime 2m --warmup 3s --duration 10s --past 0 --seed 7

## What a commit cost

A shard's thread read the calls, a second synced the log, and a third saved the mark. Each stage was noticed at the loop's next tick.
To wake a thread costs about 35 µs on these VMs, and Go wakes two for each goroutine that it readies. A commit took some fourteen wake-ups and 800 µs, of which the disk's two syncs need 400.

A sync is two to four requests to the disk, and its thread sleeps for each. Five processes wrote 20 to 36 kB in a loop, on ext4 with no journal:

| write and `fdatasync` | median, ms | processor, µs | sleeps |
|---|--:|--:|--:|
| at the end of a file | 0.64 to 0.81 | 130 to 165 | 3.1 to 4.1 |
| **the same, with its room earmarked** | 0.59 to 0.69 | 120 to 133 | 3.1 to 3.3 |
| the same, with zeros written ahead | 0.52 to 0.67, but the same mean | 100 to 135 | 2.3 |
| over an old file, with an `fstat` after each | 0.51 | 107 | 2.6 |
| **over an old file** | 0.37 to 0.47 | 82 to 100 | 2.1 |
| the same, with `O_DIRECT` and `O_DSYNC` | 0.40 to 0.49 | 46 to 81 | 2.1 |

The `fstat` was ours: it checked that the file still had its name. Once anyone has asked for a file's times, Linux gives the next write a time of its own, and the sync wrote the inode too.

## What each change gained

| in turn | shards' cores, small | from a delay's end to its answer, small | at the peak |
|---|--:|--:|---|
| before | 2.03 | 4.3 | 3.9 cores |
| `statx` with no times; the end of a commit or a save rings the loop; a copy of a frame goes without its body | 1.98 | 4.05 | 3.7, and the cluster 0.9 to 1.2 fewer |
| **the loop does its own syncs,** and needs no bell; it asks for the ends of a commit's indexes together | 1.68 | 3.9 | |
| another goroutine relieves it after 8 ms, for 2 | 1.55 | 3.8 | |
| calls start 2 ms apart, for 1 | 1.55 | 4.3 | 2.5 cores |

The first three were not timed apart. Bodies left out took the bytes to the shards from 11.1 kB a booking to 3.2. Preloading took applying a commit from 0.15 cores to 0.11, by profile.
The last row bounds the commits of a shard that has time for more. It gains nothing in a small run, and at the peak a cycle takes 2.9 ms anyway.

At a quarter of that load, where turns are most of the cost, four trims together took the cluster from 4.89 cores to 4.58, and write p50 from 15.6 to 15.0.
The pacer's bell is an eventfd, a runner's alarm starts no goroutine, a store call sets no deadline unless it must wait, and the file of marks stays open.

A table's write used to get a commit and a save to itself once its values were staged. On a busy shard it now waits for the loop's next. By HTTP/2, that took shards from 1.68 cores to 1.57, and such commits from 173 a second to 23.

Two changes are only reasoned, since a short run does not reach them or is too noisy. A busy log's next file is earmarked, as in the first table. And each store cleans at moments of its own, since five shards that start together wrote their checkpoints together.

**A copy without its body is no cheaper to the worker's link.** The bandwidth cap charges for all of it, and it draws its own delay, from its partitions if delays go by those.
We could have had a frame ride in every call for nothing, which would take about 1.8 ms off the store's p99 (calculated). But a cloud store cannot use the bytes of a request that is still on its way.
For the same reason a delay still counts from when the loop reads its call, and not from when the kernel had it.

## A frame and a letter at the peak

Each stage's mean, median and p99, in a run with mail rounds of 0.2 ms:

| | mean | median | p99 |
|---|--:|--:|--:|
| from the delay's end until the call starts | 1.4 | 1.3 | 4.4 |
| until it is synced, with any save that goes first | 2.1 | 1.7 | 6.1 |
| until its mark is saved, and it is answered | 1.7 | 1.5 | 5.0 |
| one sync of the log; one save | 1.1; 0.8 | 1.0; 0.7 | 3.5; 2.9 |
| **a frame, at its worker** | 12.8 | 12.1 | 25.6 |
| a letter to a worker; to a gateway | 1.1; 1.4 | 1.0; 1.3 | 3.5; 3.9 |
| a nap's overrun | 0.15 | 0.11 | 1.0 |

**So one thread trades about 0.8 ms of a frame for its cores,** since a commit no longer overlaps the save before it. With 0.8 cores stolen, those three stages took 7.9.
These runs are too short for log files to be used again. That helps less than the first table says: without a journal, ext4 also writes the inode whenever its time has changed, which at this pace is seven syncs in ten.

## Rounds and periods

Runs differ by more than these settings do. So they took turns within one small run, each for 300 ms, at 12,000 writes a second by HTTP/2. These are medians of a dozen turns, and a call is timed at its gateway.

| mail rounds, workers' turns, gateways' | call p50, p99 | mailbox servers' cores | all cores |
|---|--:|--:|--:|
| 0.4, 0.5, 0.5, as it was | 16.0, 23.8 | 0.45 | 5.58 |
| **0.2, 0.5, 0.5** | 14.6, 22.1 | 0.48 | 5.41 |
| 0.06, 0.5, 0.5 | 14.1, 23.1 | 0.58 | 5.63 |
| 0.2, 0.7, 0.7 | 14.9, 21.8 | 0.50 | 5.28 |
| 0.06, 0.9, 0.9 | 15.6, 21.7 | 0.57 | 5.33 |

In a like run at 10,000 a second, rounds of 0.7, 0.4 and 0.2 had 15.2, 14.3 and 13.2, on 0.37, 0.44 and 0.49 cores.
A round's reading and its nap's overrun add 0.3 to its period, so to halve that adds only two fifths more rounds. A write passes four.

At the peak, with 1.5 cores stolen, eight settings took turns in the same way, 17 or 18 times each:

| | call p50, p99 | a frame's p50 | mailbox servers', shards' cores | all cores |
|---|--:|--:|--:|--:|
| rounds of 0.4, and turns of 0.5 | 20.4, 30.3 | 13.9 | 1.75, 2.93 | 16.7 |
| **rounds of 0.2** | 19.0, 29.1 | 13.4 | 1.94, 2.89 | 17.1 |
| rounds of 0.7 | 21.8, 30.8 | 14.6 | 1.52, 2.93 | 16.4 |
| workers' turns of 0.9 | 21.8, 31.1 | 14.4 | 1.64, 2.84 | 16.0 |
| gateways' turns of 0.9 | 21.0, 31.1 | 13.9 | 1.71, 2.94 | 16.3 |
| both, and rounds of 0.2 | 21.0, 30.5 | 14.1 | 1.84, 2.82 | 15.6 |
| no collections of garbage | 20.7, 29.5 | 13.9 | 1.74, 2.86 | 16.4 |
| a second thread commits while the loop saves the last mark | 20.3, 31.8 | 13.4 | 1.74, 3.38 | 17.1 |

So a core buys 3.5 ms in the rounds, and 1.3 in the turns. We took the first, which moves the mail further from its goal, and left the turns alone. A second thread buys almost nothing.

## What lost

| tried | why it lost |
|---|---|
| The committer and the saver [wait on a futex](../measurements/futex-waits.patch) of their own, so that one thread is woken and not two | 1.97 cores for 1.98. |
| A worker naps until its mail comes, so that a crew keeps step with its server's rounds | A letter took 0.97 ms for 1.05, but write p50 was 17.9 for 17.2. The server must then wake its listeners. |
| Zeros written ahead of a growing log | Twice the bytes, for the same mean. |
| `O_DIRECT` for the log (not built) | A new worker reads hundreds of values for each node, and would find none in the cache. |
| A NATS client of our own (not built) | It might save 0.3 cores, by profile, and would take on the protocol, TLS and credentials. |
| Another congestion control than BBR (not built) | It is 0.4% of a mailbox server, and paces nothing. |

**The mail has no waste that we could find.** A server spends 44% in the kernel's TCP and naps, and 35% in NATS, at 4.5 µs a letter. Nearly all of both is cache misses on a core that has just woken. Only fewer letters would help.

## Wrong guesses

- *Ticks were the cost, so ring a bell.* The bell's two wake-ups cost what the rest saved.
- *A Go timer that is only ever put off costs nothing.* The runtime wakes for each old deadline. At 2 ms that was 0.13 cores.
- *A count in a message is never more than the bytes that follow.* That is how the reader bounds one, so a frame of many parts and no body was refused, and no cluster started. Every test had one part.

## Checks

`mayfly chaos --routes 60 --nodes-per-worker 60 --rate 600`, with a hung shard, hung and dead stores, a full disk and rollbacks, broke no promise. No run of ten minutes was made here, and no real disk was made to hang.

## Tests that were rewritten

`shard.TestACopyOfAFrameWaitsForTheFirst`, `TestOnAnOutsideStoreACopyMayOvertakeTheFirst` and `TestACallKeepsNoneOfTheBytesThatWereLent` called a landing's methods, which are gone. They keep their names, and now send calls to the loop.
`diskstore.TestSyncsReachTheSystem` builds its file in another way.

# A shard that writes each byte once

**A correction.** The tables below count the bytes that the kernel charges to the process. Counted at the device, with the file system's own writes, an outside review found **1.7 bytes for each that
is sent, against Pebble's 2.6**. So the gain is a third, and not the half that 1.24 against 2.28 suggests.

**Problem.** On Pebble a booking of light traffic cost 6,400 to 7,500 bytes of disk writes, over twice what the shards were sent, and at the
peak the disk set the tail. Routes grown to hundreds of megabytes took 45 times their size, half of it garbage in blob files. Each shard
kept 300 to 400 MB of memory.

A shard gets two kinds of value. Log values are a few hundred bytes, are wanted on disk at once, and die within a minute or two. Pieces of tables
come many at a time, are never changed, and die together, after seconds or after months. Neither gains from being sorted on disk, which is what a
log-structured tree writes everything again for.

All figures are from a 32-core VM with ext4, while other jobs kept 20 to 32 of its cores busy. Bytes can be trusted, cores roughly, and waits hardly.

## Could a library do it?

An engine of our own is a liability, so a library would have won if it had come within a fifth. We recorded every call to one of five shards in two
runs, and replayed them at their own pace on each candidate. 8e9073c has the recorder and all four, in `trial/`.

    mayfly bench --profile light --routes 667 --nodes-per-worker 667 --shards 5 --rate 13000 --lifetime 2m --duration 160s
    mayfly bench --profile light --routes 3 --shards 5 --rate 30 --random-kills 0 --past 100MB --details 1000

| a third of the peak: 1,331 MB sent, 486 alive at the end | written, for each byte sent | room, for each live byte: at most | a minute after | cores | memory, MB |
|---|--:|--:|--:|--:|--:|
| Pebble, as it was | 2.28 | 2.07 | 2.07 | 0.26 | 341 |
| two Pebbles, the tables' with prompt collection of blobs | 1.99 | 2.77 | 2.77 | 0.30 | 598 |
| Badger, with all values in its value log | 3.56 | 1.57 | 1.58 | 0.37 | 897 |
| **diskstore** | **1.24** | **1.44** | **1.16** | **0.20** | **98** |

| growing routes: 3,055 MB sent, 1,246 alive | | | | | |
|---|--:|--:|--:|--:|--:|
| Pebble, as it was (a fifth of the recorded run itself) | 2.04 | 2.17 | | | 401 |
| two Pebbles | 1.94 | 2.24 | 1.95 | 0.80 | 517 |
| Badger | 1.39 | 1.83 | 1.70 | 0.33 | 2,328 |
| **diskstore** | **1.03** | **1.35** | **1.13** | **0.17** | **62** |

Each is one replay, with the cleaner half as patient with log files as it is now, and its cores and memory include the replaying. Badger's memory includes the files that it maps. The two challengers were
flattered: the Pebbles were told our keys' names and shared no fence, and Badger had no fences and answered no reads. Each had one set of options,
chosen by reading and not by search. Tuning might have found them some room, but not the writes: whatever Pebble keeps goes through its log and then a flush.
Badger does write a value once, and came nearest on tables. On small commits it did worst, and its small writes took twice as long.

We did not try a write-ahead-log library. One gives appending and cutting off the front, which is the easy part. The index, the checkpoint, the
survivors and the fence across two stores would all still have been ours.

## The design

[The package's comment](../../store/diskstore/diskstore.go) has the files and five rules. These were the choices.

**A checkpoint, and no tombstones.** The plan was to rebuild the index from all the segments, as Bitcask and raft-engine do. Then a delete must be kept
as long as the put that it hides, fences must be copied forward, and a restart reads everything. With a checkpoint of the whole index, old files are only
places where values lie, and those three problems do not arise. It costs about 15 bytes a key every 30 s.

**Gaps are filled, and not closed by copying.** Tables die at all ages, so their files empty slowly. Keeping a file 85% full by copying writes
nearly six bytes for each that it frees (arithmetic). Punching holes would avoid that, but needs the file system's help, and a copy of the folder or a
sum of its files' sizes would get the holes back. So each page of a blob file has a count of the values on it, and new values go where that is zero. Files
are drained only when gaps stay. The price is that blob files are not immutable, so a bug could overwrite a live value. Its checksum would then fail, and its
node would repair it.

**Bulky is several values at once,** of 4 KB together. Size alone would have sent a busy route's log values the slow way, through two syncs.

**Whole pages.** A commit is padded to 4 KB. That wastes 2 KB on average, where writing the last page again would waste 4, and could tear it.

**Log files are used again.** For 600 writes of 8 to 24 KB, twice each:

| write and `fdatasync` | median, ms | bytes that the kernel counts |
|---|--:|--:|
| at the end of a file | 0.73, 0.59 | 1.0 |
| after `fallocate` | 0.66, 0.48 | 1.0 |
| over an old file | 0.34, 0.31 | 1.3 |
| **the same, after dropping it from the cache** | 0.41, 0.41 | 1.0 |
| the same, with `O_DIRECT` | 0.36, 0.48 | 1.0 |

**The index is packed bytes,** about 36 for a key. `go test ./store/diskstore -run - -bench Restart` opens a store with the 5 million keys of 40 GB of
tables and 256 MB of log to replay: 1.3 s and 211 MB, with the files in the cache. From a cold disk it must also read about 330 MB.

**Not built: compressing the log.** S2 over each commit of the recorded light traffic saves 38% of the log, for almost no CPU. But a new worker
reads hundreds of values for each node, each from another commit, and would have to expand all of those. That is on the path of a failover.

## In the cluster

One run each. The new build also has the smaller tables and log values of 1973768 and 905da6b, so the gains are not the engine's alone.

| a third of the peak, light traffic, 160 s | Pebble | diskstore |
|---|--:|--:|
| bytes sent to the shards for each booking | 3,381 | 2,364 |
| bytes written to the disk | 7,467 | **2,717** |
| the five shards' memory, MB | 1,484 | 454 |
| their cores | 1.73 | 1.50 |

The second had 334 nodes a worker and not 667, and so twice the store calls. Heavy traffic wrote 3,390 bytes a booking, in runs of 50 s.
Four runs at this rate collapsed, and in another the generator fell behind, while other jobs held the load average at 60 to 130; in one that we looked at, a shard had waited for a core three times as long as it ran.
So nothing here says what the waits are at the peak.

| routes grown through the API, with 1 KB bookings | times their size: at most | a minute after |
|---|--:|--:|
| Pebble, three of 100 MB | 45.1 | 45.7 after 10 s |
| three of 200 MB, on five shards | 7.2 | 6.1 |
| **ten of 200 MB, on eight** | **6.3** | **5.8** |

    mayfly bench --profile light --routes 10 --shards 8 --rate 30 --old 0 --random-kills 0 --past 200MB --details 1000 --duration 55s

**CPU gained least.** The profile of a shard is now flat: the fsync 15%, sockets 12%, applying commits 11%, the scheduler 10%, the loop's naps 9%. Most of
that is paid for each tick and each commit, and not for each byte. So the loop starts all the calls that are due before it wakes the committer, and `up` starts five
shards and not eight. Side by side at 500 writes a second, five took 0.61 cores and 244 MB, and eight 0.80 and 356. With five, every route has a
record on every shard, and there is none to spare.

## Can the tests fail?

`TestRandomCrashes` makes random calls against a model, among checkpoints, moves, slow reads and slow walks, with files of a few pages. Before every
change to its disk it cuts the power on a copy: each unsynced sector and name lands or not, and a sector may be garbage. It also has calls fail and the
process die, and a failed sync leaves its bytes in the cache and marks them clean, as Linux does. `make test` runs 6 seeds; `-crash-seeds 600` passed.
It found no bug, so twelve [guards](../../internal/verify/sim/guards/list_test.go) each remove a sync or a check, and each is caught.

`TestDamageToEveryFile` flips bits in every page, cuts files short and removes them. Pebble's log let a flipped bit pass for a crash. Here that can
happen only in the last commit, and an idle or closing store puts an empty one after it.

Those run on a folder in memory, and passed with `fdatasync` taken out of the real one. `TestSyncsReachTheSystem` now sees that, and `TestRealKills` runs a model against real
processes. Four more planted bugs passed six seeds, so CI runs a hundred. Even those missed one of them after a harmless change to the cleaner, so each is now a guard with a test of its own.

## Full, and large

**A full disk** used to stop the shard at each commit, though half of its files were garbage: a delete or a checkpoint needs room too. Now [it refuses puts first](../../store/diskstore/room.go),
by asking the system before each commit. That alone is no help if somebody else fills the disk, and a reserve file alone would be eaten by the next puts, so it has both. Five shards on
350 MB under 64 writers cleared their garbage and took 43,000 bookings, where they were first full at 23,500. Our first version drained any file, and spent the reserve on copies that
it could not finish. A bad value is in [losses.md](losses.md#damaged-shards).

| 400 GB, 51 million keys, no log to replay; five cores of a busy 32-core Xeon VM, files cached | before | now |
|---|--:|--:|
| opening | 6.0 to 7.2 s | 1.9 to 2.0 s (1.2 s on 16 cores) |
| the longest wait for the lock, at the first table after that | 2 s, in a review's run | under 1 ms |

    go test ./store/diskstore -run - -bench ALargeShard -benchtime 2x -cpu 5 -gigabytes 400

The checkpoint's frames are now decoded side by side. The lock was held by a search of all 12,500 files for a gap, each time for the best of those left. A search now tries sixteen.

## What remains

- A restart replays up to twice the checkpoint's size of log, on one core. At 400 GB that is up to 1.5 GB, or some 3 s more (extrapolated from `BenchmarkRestart`, which now takes 0.65 s), and a cold disk
  must read all that. The index takes about 5 MB for each GB of tables. Add shards if either is too much.
- A route with three full shards answers no read, since its leader must store something first. To change that, bookings would have to be refused before the disks refuse them.
- The last log file, cut short at a page, looks like an older disk. Groups bear that as they do any rollback.

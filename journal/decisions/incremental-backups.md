# Incremental backups

## The problem

A backup was a full copy, so its interval was hours, and that much would be lost. The goal is a minute at 10,000 writes a second, within 1.1 times the usual p99.

## What has changed?

These were weighed by reasoning. Only the last was built.

| option | why not |
|---|---|
| Follow each route's log, and replay it | One copy in place of five. But a restore would run the state machine, and need its own rules for moves, successions and the catalog. Leaders would do the work. |
| Copy the disk store's new files | It fills gaps in old files and cleans them, so few are fixed. A backup would be tied to the engine, and keep freed bytes. |
| The shard remembers what it has sent | Work on each write, and a full copy after every restart of a shard. |
| Compare the checksums in the store's index | See below. |
| The backup tells the shard what it has | |

The backup sends an *outline*: spans of neighbouring items, each with a digest of their keys, sizes and checksums. The shard walks its index, and sends a span's name in place of any that it still has.
It reads none of those values, and keeps nothing between backups. A dump with its spans filled in is byte for byte the full dump of that moment.
So moves, deletions and lost disks need no rules of their own, and each backup is judged as a full one is.

**The wrong guess** was that key, size and CRC-32C identify a value. But values end in a CRC-32C of their own, and a CRC over data and its own CRC is constant.
Ours is stored in the other byte order, which leaves about 16 bits. So only values that never change go into spans: tables, whose names are never reused, and a log's values until their shard restarts.
All else is copied every time. That is little: heads, memos, tables' names and the catalog's copies.
As a check, the simulator was once made to stop if such a key was ever given a second value. Its scripted scenarios and 40 seeds ran through.

## Pruning

Chains that start from a fresh full copy are the usual way. But no other backup is taken during that copy, and a chain's erased customers stay until its last backup goes.
So pruning merges the backups that go into the next that stays, from the files alone. The same merge serves a restore. Afterwards the folder has only what the remaining backups show.

A dump's base is named in its own file, so one rename changes both. Manifests never change, and machines that restore before and after a pruning agree on the backup.

Pruning first stopped at any flaw, which would have filled the disk for a week. It now spares everything up to the flawed backup, and goes on beyond it.

## Damage that nobody read

A test by someone who had not written the code found two ways in which a series said that all was well, and was not.

- **Pruning removed the last good backup.** It read only what it merged. A full copy needs no merging, so all before it went, even if it was damaged. Pruning now reads that copy first.
- **New backups rested on a damaged file for up to a week,** until its turn came to be pruned. Each was reported as checked, and kept the alerts quiet. The manual's remedy was a daily check by hand.
  `--every` now makes that check itself, and when it starts, since a series is most often harmed while it is being moved. It copies each flawed shard afresh, and one that is down once it is back.

Checking before each pruning would have closed both. But that reads everything every hour, and above 360 GB it would hold up pruning at the default bandwidth. The daily check's effect on p99 has not been measured.

These found nothing wrong. Each ran once, on real processes, at about 70 writes a second with a backup every second. Every restored log and stream was compared with what the clients had been told.

| trial | result |
|---|---|
| Six machines with sleeping routes and a stream. Shards were restarted, rolled back, emptied, drained and filled again, and a route was deleted and made again twice. A second series, with `--keep 4s`, was checked while it was pruned. | Seven restores, one of them onto six machines that each had only their own files. None lacked a write. The last had 3,678 holds and 1,133 appends. |
| A folder of `cb00b65` was upgraded, lost three of five disks, was restored in place, and had its loss accepted. | Backups were refused until the acceptance. Two from after it, and one by `cb00b65`, restored all their holds. |
| Three disks were rolled back while the other two shards were paused. | The backup was refused. |
| The series' disk filled. | The latest stayed whole. Pruning could not make room, which the manual now says. |

## Results

Write p99 was 1.00 to 1.02 times the usual, and at most 36 s would have been lost: see [Performance](../measurements/figures-up-to-0.3.0.md#backups).
A shard rests for a millisecond after each 0.3 ms of such a dump. That was there from the start, so what it gains by itself is not known.

**A minute's run does not show the saving.** The cluster was so young that the changes were most of it: each backup wrote 300 to 330 MB, while the data grew from 550 to 840 MB.
That is about a kilobyte for each write, in five copies of its log and its tables. Keeping one copy of each table, since all five are alike, is the next gain. It was not tried.

At 600 writes a second, `mayfly backup --every 1s --keep 3s` was killed 25 times at random moments, beside a `restore --check`. After each kill, every backup in the series was whole.

# What a long run does that a short one does not

The peak for 20 s had a write p50 of 18.7 ms and a p99 of 27.5, on 14.8 cores. [Ten minutes](../measurements/runs-of-0.4.0.md#ten-minutes-and-other-loads) had 21.8 and 44, on 16.7.
**We found two causes, and mended neither.** A new VM's memory is slow the first time that it is written, and the long run was its VM's first. And in the first two minutes the workers come to do a fifth more. Six changes were tried, and **none is in the product.**

[The instrument](../measurements/what-ages.patch) applies to `3f2eb2aa`. It times each write and sync of the shards, samples the customers' writes, and has the changes as switches. Its `study/rows.sh` ran the peak with `--seed 7 --warmup 4s` and lives of two minutes, on two 32-core AMD EPYC VMs.
**Each figure is one run, and none lasted ten minutes.** All four were valid, and no answer was wrong. Waits are in ms.

| run | VM | its memory | seconds | write p50, p99, p99.9 | cores | stolen | switches |
|---|---|---|--:|---|--:|--:|---|
| A | first | new | 120 | 21.4, 37.1, 58.9 | 16.7 | 0.1 | the first change, from about second 50 |
| B | first | 40 GB written once | 220 | 20.1, 32.1, 48.9 | 16.2 | 0.0 | none |
| C | second | new | 41 | 20.9, 34.3, 55.0 | 16.0 | 0.4 | none |
| D | second | 40 GB written once | 228 | 20.2, 33.0, 53.5 | 16.4 | 0.0 | the other five, by turns; no kills |

## New memory

The host gives a VM each page when it is first written, which took 10 to 14 µs, for 1.6 afterwards. The shards' tables stay in the page cache, which grows by 60 MB a second. So new pages never stop coming, and any process may be given them.

| seconds 15 to 45 (A: 10 to 40) | A | B | C | D |
|---|--:|--:|--:|--:|
| a commit's write, before its sync | 0.17 to 0.33 | 0.05 | 0.22 to 0.32 | 0.05 |
| the whole commit | 1.26 to 1.49 | 1.01 to 1.11 | 1.38 to 1.52 | 1.09 to 1.17 |
| writing tables, ms in each second | 114 to 206 | 39 to 43 | 149 to 192 | 41 to 45 |
| write p50 | 20.7 to 21.5 | 18.6 to 18.9 | 20.4 to 21.7 | 19.6 to 19.7 |
| write p99 | 33 to 37 | 27 to 28 | 30 to 37 | 30 to 31 |

**The first runs had 1 to 3 ms more at p50, and up to 9 at p99.** Both also lost more cores to the host. We did not find out whether that is the same faults, or other tenants.
A short run that follows another gets the pages which that one freed, so the manual's short and long runs were not alike. A machine that has been up for long has no such pages. To measure as on one, first write more memory than the run will use, and say so:

    head -c 56G /dev/zero >/dev/shm/once; rm /dev/shm/once

## Age

This is run B. Each row is 15 s with no burst.

| from second | write p50, p99 | a frame's p50 | workers' cores | shards' | store reads a second | a worker's collection | the log's sync, the mark's |
|--:|---|--:|--:|--:|--:|--:|---|
| 0 | 17.9, 25.0 | 10.8 | 6.5 | 2.5 | 2,800 | 19 | 0.61, 0.57 |
| 60 | 19.3, 27.9 | 11.7 | 7.3 | 2.8 | 6,000 | 22 | 0.65, 0.61 |
| 120 | 19.9, 29.2 | 11.8 | 7.8 | 3.0 | 7,900 | 24 | 0.67, 0.61 |
| 180 | 19.7, 28.4 | 11.8 | 7.6 | 3.0 | 8,400 | 25 | 0.65, 0.59 |

**So age costs 2 ms at p50, 4 at p99 and 2 cores, nearly all within two minutes.** At first a route has few tables, and its past is still in the cache of the leader that wrote it.
The growth is spread out. Between seconds 6 and 186, workers spent 0.29 cores more on running calls, 0.17 on preloading cold memory, 0.14 on collections and 0.12 on fetched pieces. Some of those overlap. Shards spent 0.12 more on starting reads.

Bursts are 13% of the time, and had 74% of the slowest 1%. Their p99 was 39, and that of the other seconds 29. Changes of leader had 41% of the slowest 0.1%, and turns of over 8 ms in the leader 35%.

## The 200 MB a second

The shards' logs are 115 to 125, tables 45 to 60, and checkpoints 4. The rest, about 25, is marks and the file system's own. That is level from the first minute, and **the syncs grow by only a tenth.**
Nearly every log file is used again. Nothing is read from the disk. A checkpoint stops commits for about 2.5 ms, every 11 s. Syncs of over 8 ms met 1% of the slowest 1%.

## What each change gained by itself

| change | with it | without | so |
|---|---|---|---|
| Files of history leave the page cache after 15 s, so that it grows less | p50 21.5 to 22.8; a commit's write 0.06 | 20.7 to 23.7; 0.21 to 0.33 | It costs 1,600 to 3,400 reads of the disk a second, and waits did not fall. Old memory would only lose by it |
| A worker passes groups on above 4/3 of an even share, for 5/3 | p99 29.4; in bursts 32.2 | 29.5; 34.0 | 23% more elections take back what bursts gain |
| 64 MB more garbage between collections | calm p99 28.6; in bursts 40.5 | 29.1; 37.1 | 59% fewer collections, for 1.1 GB more |
| No limit on a worker's link, as a bound | calm p50, p99: 19.6, 28.4 | 19.7, 29.1 | A link carries 40 MB/s of its 75. One small transfer in 200 waits, for 0.8 ms |
| Background reads keep 1 ms ahead of the link's rate, for 20 | 19.6, 28.3 | the same | within the noise |
| A look-up asks one shard at first, for two or three | 19.6, 29.2 | the same | no gain |

The second row is timed at the gateways. Each crew had both limits in turn, for 55 s, while its neighbour had the other. The third took turns of 4.9 s, and the last three of 0.41 s.
**The instrument spoilt those three's own baseline.** Each time that the garbage's limit fell, every worker collected at once, and always in that turn, whose calm p99 was 34.8. So the table gives all the turns with the usual limit, less their first half second. That also lengthened run D's tail as a whole.

## What stands in the way

Even the writes that met no collection, long turn or election have a p99 of 26 at the gateway, and so about 29 at the customer. The target of 28 therefore still needs [a quicker ordinary write](the-ordinary-write.md), and 15 cores need a cheaper one. No upkeep is large enough to give either.

A spare log file could keep its pages in the cache, so that no commit is given a new one. That would save up to 0.25 ms a commit in new memory, and nearly nothing in old. It was not tried: the system may then write synced pages again, along with their neighbours.
The one short run's p99.9 of 467 is still not traced, and nothing here shows why ten minutes had 44 where run A had 37.

## Wrong guesses

- *Tables, checkpoints and the cleaner lengthen the syncs as a run goes on.*
- *Fetches and copies hold frames up on the link.* They can, but seldom do.
- *The leader with the largest share makes most of the tail.* Workers above 0.75 of a core had 3% of the writes, and only 11% of the slowest.
- *A crew is slow while one of its workers is replaced.* Those seconds had a p99 of 30.3, and the others 29.0.

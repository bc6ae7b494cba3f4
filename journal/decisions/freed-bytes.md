# Freed bytes leave the files

**Problem.** A customer's details stayed in the shards' files after their route was deleted. The cleaner worked only for room. It bears 2 MB of garbage, and an eighth of the live
data, so on a quiet shard a freed value stayed for ever. A spare log file also kept its old bytes beyond the point to which it was used again.

**Promise.** A freed value leaves the files within a minute, plus 1.5 s for each MB of the shard's live data. That counts from the shard's last start, if that is later, since nothing on disk says which files have freed values.
It takes longer while a backup reads the shard, the disk is full, or the file has a lost value. `mayfly_store_freed_age_seconds` shows the oldest that is left.
It says nothing of keys, of a damaged store that was set aside, or of blocks that the file system or the device keeps.

## Options

| option | why, or why not |
|---|---|
| Zero each value as it is freed | Not built. It doubles the writes, and touches pages with synced bytes, which a power cut can tear. |
| Encrypt, and forget a key | Not built. It needs a new format, and a key for each thing that can be freed alone. |
| Punch holes | Not built. A full disk counts on its gaps being allocated. |
| Drain every file that has a freed value | Built, in `5bc7a1f9`. It needs no new kind of write, but an idle shard never rests. |
| Drain such log files, and zero the free pages of blob files | Taken. Live values that share a page with a freed one are moved first. |

In both that were built, a [purge](../../store/diskstore/purge.go) waits for 30 s, and a second for each MB of live data. It copies a value at most once, so purges copy at most 1 MB/s a shard on average,
and the winner also writes zeros over a freed page once. A fixed period would cost in proportion to the store: 100 GB an hour is 28 MB/s.

## Cost

These are single runs on three cores of a shared Intel Xeon VM. Five shards with 20 routes took `mayfly bench --rate 1000 --duration 60s`, and held 70 MB. The idle figure is for 100 s, from 130 s after the load.

| | written under load | written while idle | write p99 |
|---|--:|--:|--:|
| `cb00b65` | 415 MB | 31 KB/s | 77 ms |
| drain every file | 465 MB | 824 KB/s | 65 ms |
| zero free pages | 450 MB | 208 KB/s | 56 ms |

The runs were staggered, from the last row up, and each shared its cores with the idle clusters before it. So the p99s show no gain, and would hide a small loss.

`BenchmarkWritesDuringAPurge` is a worst case for one disk: all of 256 MB must move, beside 500 small writes a second. In two runs the purge copied 9 MB/s. The writes' p99 went from 5.3 to 5.9 ms and from 4.4 to 4.9, and their median did not rise by more than 0.03 ms.
The promise allows for a purge at 2 MB/s. No larger store was run, and the peak load was not.

## What went wrong

- **We guessed that an idle shard frees nothing.** It replaces its count, and a term with each new worker. Such a value is drained into a blob file beside tables, dies there, and had the whole file copied, in every period.
  What is left of the idle cost is probably the same on a smaller scale, since values that were moved together lie end to end, and move together again.
- **The first wipe moved values in the order of their offsets,** and a frame needs them in the order of their keys. The store then did not open. `TestRandomCrashesDuringPurges` found that on its third seed, and has since passed 100.
- **Two end-to-end tests of erasure passed with the zeroing taken out.** No data stays in the product: `TestFreedValuesLeaveTheFilesWithinAMinute` fails in all five of its blob cases without it, and now has a guard.
  Free pages matter only in a blob file that outlives its freed values. By reading, those tests leave none: their values are short or compress, so the wipe moves them all and the empty file is removed.
  `e2e.TestADeletedRouteLeavesAFileThatAnotherStillNeeds` fills one file with two routes' tables of random text, and deletes one route. It passes, and fails without the zeroing.

`diskstore.Compact` served only tests, and is gone. A store that is opened purges itself.

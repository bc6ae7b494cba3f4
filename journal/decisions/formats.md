# Formats are held to samples that only grow

**Problem.** A reviewer changed the filter's hash, the order of two fields in the log, and the name of a
mailed field. Every test passed, since each wrote and read with the same new code. On a cluster, the
first change made a stored receipt invisible, and one invoice number was issued twice.

**Samples.** The usual golden test has an `-update` flag that rewrites the file, and the usual response to
its failure is to use the flag. Ours can only append. A change of format leaves the old sample in place, and a test must go
on reading it. Deleting a sample by hand is still possible, and shows in review.

| option | why not |
|---|---|
| hex in the tests' source | the ledger had that, and still does. It is easily pasted over, and says nothing of new fields |
| a hash of each struct's definition | fails on a rename, which is harmless, and misses a swap in the encoder |
| the decoded fields beside the bytes, in the file | a rename would mean editing the samples |
| **bytes in a file, values in Go, and a check that the values set every field and constant** | chosen |

That check earned its place within the hour. While the samples were being written, other work added
four fields to two formats, and it named each.

Samples were replaced by hand once, before the first release, when groups were given IDs and the catalog revisions.

**Behaviour is pinned with the bytes.** Log entries now carry a digest of their effects. So the catalog's
choice of shards, which had looked like a policy, cannot change without a new version, and its sample is a run of commands.

**The filter.** A table stored the inner fields of a library's filter and asked that library about them. We could
have kept the library to build filters, and checked each against a lookup of our own. But the peeling is fifty lines, and with it the
dependency goes. Ours mixes the hash with one multiplication, and does not sort the keys by segment first, since a table's filter fits the cache.

| keys | build, library | ours | lookup, library | ours |
|--:|--:|--:|--:|--:|
| 500 | 19 µs | 15 µs | 3.8 ns | 3.3 ns |
| 5,000 | 178 µs | 145 µs | 4.1 ns | 3.4 ns |
| 20,000 | 1,063 µs | 565 µs | 4.3 ns | 3.5 ns |

That is one run on an idle 32-core EPYC VM: ours by `go test ./internal/node/lsm -run - -bench Filter`, and the
library's by the same loops. Over some 600 sizes up to 30,000 keys, ours was never larger, and in all 0.06% smaller. It admitted one
stranger in 64,400, and the library one in 67,100; theory says 65,536 for both.

**The data folder** had to hold a merge, which takes eight snapshots, and each of those takes 64 KB of log. Real
bookings would have made it megabytes. A short `--log-retention` makes a leader take a snapshot every few seconds
however little is written, and trims the history too, so the folder is under 250 KB.

The first folder had a hold with ten minutes left, by an oversight in the script. That showed when the programs were built
with their clock ten years ahead. The recorder now refuses a read that shows a live hold, and the test passes ten years ahead and two behind.

**The folders `v2-*`** were written by the programs of `cb00b65`, before eras and lineages were removed. They went through a restore (on disks, and on PostgreSQL under one machine
and five), a route's loss and the catalog's. Two were stopped before their index had leapt. Each keeps the answers that were undone too, so that new indexes are checked against those.
They have live holds: no read of one is recorded, and the test demands only that it is held until it is due. The recorder drove commands that no longer exist, and is in commit `63295a7`.

**The folders `v4*`** were written by the programs of `17bf798e`, with today's recorder copied into its tests. One lone machine could not show all of format 5. Only several machines list each other, and only a state machine that calls `Deadline` makes its notes, which the ledger does not. So there are four.
The older folders start as copies would, at a path that their card does not name. These have their landmarks, and the path is put back, so they start as an upgrade does. The five machines keep their addresses, since their catalog lists those.

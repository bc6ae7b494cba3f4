# Snapshots that nobody loads

## The problem

A route stores 200 MB on each node, 17 workers are replaced every second, and 3,000 can go at once.
A worker moves 75 MB/s. A route must answer again within 2 s, in a worker of 128 MB, and a node
may write at most 10 bytes for each byte logged.

All figures are from a 32-core AMD EPYC VM with 128 GB that was busy with other work (load average
30 to 110). Bytes, calls and simulated times do not depend on that. Real times and cores do.

## Load everything, or read on demand

A new leader, up to its first write on a random old sailing. The tables are the real ledger's; time
is simulated, with the default store delay and bandwidth, 300 draws each:
`go test ./internal/verify/bench/prefill -run - -bench FirstAnswer -benchtime 300x`.

| route | way | read, p50 / p99 | wait, p50 / p99 |
|---|---|---|---|
| 2 MB | load everything | 2.1 MB | 55 / 150 ms |
| 2 MB | on demand | 0.6 / 1.1 MB | 42 / 83 ms |
| 200 MB | load everything | 210 MB | 4,286 / 4,744 ms |
| 200 MB | **on demand** | 1.0 / 1.5 MB | 45 / 83 ms |

"Load everything" here only reads the partition, a page after another, and decodes nothing. With
pages read side by side the cap alone would still take 2.8 s, and the data would not fit the worker.

On real processes, with 1,000 workers: `mayfly chaos --routes 200 --rate 1000 --fill 200MB --faults
storm,kill-all-workers`, once each way, at load averages of 13 to 76. Commit b0665d1 has the switch
(`TRIAL_LOAD_ALL=1`): a node reads its whole snapshot, 16 pages at a time, and throws it away.

| | load everything (643be20) | on demand (7f96ed4) |
|---|---|---|
| read before a node could vote | 204 MB | 0.07 MB |
| storm, until every route writes | 6.2 s | 1.6 s |
| write p99 over the next 30 s | 4,424 ms | 532 ms |
| all workers killed, until every route writes | over 20 s | 2.4 s |

Only 20 of the 200 routes were large. Both runs came before the fixes in [failover.md](failover.md), and the
repeated calls described there will have had a part in the 20 s. [runs-of-recycling.md](../measurements/runs-of-recycling.md)
has the later figures.

## The shape

The figures here are from before a booking was stored only once: see [table-bytes.md](table-bytes.md).

One ordered key space in a size-tiered tree, eight runs to a merge, in immutable tables of 1 MB.

- **Tiered, not levelled.** A row is written once a level. Growing a route to 200 MB writes 5.2 bytes of
  tables and manifests for each byte of commands, history included, in 7 store calls for 1,000 commands
  (`-bench Invent`). The log takes most of what is left of the 10, so levelled merges were not tried.
- **A 16-bit binary fuse filter, not a Bloom filter.** The price of tiers is some twenty runs, and a new
  request ID is tested against each. At 0.1% a filter, up to 2% of writes would wait for a read, which
  decides a p99. This one errs once in 65,536.
- **A merge is a series of one-table steps**, each recorded in the manifest, so a killed worker loses
  one table's work. A step is prepared beside the checkpoint being written and rides on the next. The
  first plan ran one job at a time, flushes first; but on a hot route a flush is always due, so merges
  would have starved.
- **A call holds what was fetched for it**, outside the cache, so it finishes even with a cache of size 0.
- **Garbage is found by stamps, not by comparing manifests.** Each root stamps its tables with a rising
  number, and what is stamped below the stored root is garbage. Orphans have no stamp at all.

A write costs a warm leader 23 µs in all: dry run, real run, checkpoints and merges, and making up the
command (`-bench Command -benchtime 1000000x`, a million writes on top of 200 MB).

## Every node for itself, or followers that copy

Commit 1c944c6 has followers apply and checkpoint for themselves; the next commit removes it. Three runs
each, alternately, of `mayfly bench --routes 10 --rate 1000 --fill 200MB --filled-routes 2 --duration 30s
--random-kills 0`, and one each of `mayfly chaos` at that size with `--faults kill-leaders,storm
--duration 40s --watch 5s`:

| | followers copy | every node for itself |
|---|---|---|
| memory of all 55 workers | 435, 441, 443 MB | 669, 663, 671 MB |
| their cores | 2.15, 2.27, 2.57 | 2.74, 2.80, 2.25 |
| store writes for each write | 3.66, 3.79, 3.86 | 3.84, 3.89, 3.59 |
| bytes read for each write | 2,636, 2,662, 2,601 | 2,846, 2,645, 2,900 |
| write p99 | 47, 44, 33 ms | 41, 30, 71 ms |
| leader killed, median to write again | 90, 110, 163, 131, 142 ms | 71, 127, 128, 137 ms |
| storm, until every route writes | 366, 457, 442, 345 ms | 412, 307, 376, 476 ms |
| storm, write p99 over 5 s | 262, 174, 291, 43 ms | 51, 66, 89, 161 ms |

The last row leaned towards every node for itself, so it had a second trial with 1,000 workers and twenty
routes of 200 MB (b0665d1's `TRIAL_ALL_APPLY=1`, on the code of 9b645a5; load average 40 to 57). Two runs each,
alternately, of `mayfly bench --routes 200 --rate 1000 --duration 20s` and of `mayfly chaos` with `--faults
storm,kill-leaders,storm,storm --watch 10s`, all with `--lifetime 1h --random-kills 0 --mailboxes 6`:

| | followers copy | every node for itself |
|---|---|---|
| memory of all workers | 3,070, 3,043 MB | 4,183, 4,258 MB |
| their cores; the cluster's | 2.79, 2.78; 6.72, 6.89 | 3.14, 2.99; 7.72, 7.24 |
| store writes; reads, for each write | 4.88, 4.91; 3.82, 3.72 | 4.92, 4.93; 3.85, 3.81 |
| bytes written; read, for each write | 3,336, 2,820; 3,625, 3,092 | 2,976, 3,186; 4,103, 4,029 |
| write p99 | 47, 39 ms | 37, 38 ms |
| leader killed, median to write again | 167, 140 ms | 125, 171 ms |
| storm, until every route writes | 1.0, 1.0, 0.9, 1.2, 1.0, 1.1 s | 0.9, 0.9, 1.3, 1.9, 1.6, 1.3 s |
| storm, write p99 over 10 s | 142, 190, 147, 281, 100, 214 ms | 148, 93, 283, 362, 408, 239 ms |

We expected copying to save many cores, and to lose clearly on failover. It saves a tenth of the workers'
cores, since applying is a small part of their cost, and over a quarter of their memory. The lean on
failover did not come back: a cold leader needs only a few reads, and nodes that all apply have three
hundred tails to replay just when the machine is busiest, though we did not prove that to be the cause.

Copying stays, mostly for what the table does not show. A table has one name and one content in all five
partitions, so a slow read is repeated at a peer after 15 ms, a damaged table is repaired from a peer, and
a node that has fallen behind copies only what it lacks. Nodes that checkpoint for themselves share no
table, so each of these would mean copying 200 MB.

## What we got wrong, and what is left

- A damaged table that its owner never read was never repaired, and could block a peer's rejoin for good.
  Now a failed copy tells the owner to check it (commit 7fa32ee).
- A new leader replays the log after the snapshot, and fetches every old block that it touched. Longer logs on
  busy routes took that to 6 MB before a first answer, so a log that has read 64 blocks is now flushed at the
  usual 64 KB. Flushing sooner still (9b645a5) wrote 70 bytes for each byte logged when most calls went to old
  sailings, against 6, and did not bring that load under 5 MB.
- On a very hot route, or with most calls on old sailings, the calls that waited for the election all start their
  fetches at once, and the leader reads 6 to 20 MB before its first answer. Limiting such fetches to 64 at a time
  gave 8 to 11 MB against 10 to 15, and no faster answer (three kills each), so it was not kept. That was a
  mistake: heavier traffic on the past stopped the route ([cold-leader.md](cold-leader.md)).
- The manifest lists every table of the history, in a few bytes each, and is written whole at each
  checkpoint. Flushes grow with it, to at most 384 KB of log. Beyond 160,000 such tables it lists
  [bundles](../bugs/w3-a-busy-routes-history.md) of them. [growth.md](growth.md)
  has the other bounds.

## Filling routes

`mayfly fill` ran the real ledger and tree on simulated time, once (11 s for 200 MB: 445 sailings,
826,363 writes), and copied the result to every partition (9 s for four routes). All filled routes
therefore had the same past. Writing five records on a live route looked simple and is not: if the keeper's
workers take three back first, they elect a leader whose log the other two contradict. So the filler first
marked all five as suspect, and let the rejoin protocol choose.

It was removed, with its 700 lines, because it had to follow every change to the records, and `bench --past` grows the same routes through the API,
where the checker sees every write. Large runs take longer to set up. `51ff07e` has it, with the benchmarks that this journal quotes from package `prefill`.

# Steps: a write is answered only once it is witnessed

[N3](../bugs/n3-the-last-second.md), [A24](../bugs/a24-only-others-know.md) and [A120](../bugs/a120-sent-away-before-the-memo.md) each need a disk that loses its last moments unseen. Afterwards nothing can tell that from a power cut. So the evidence must be on another disk before the answer leaves.
[The manual](../../docs/internals/witnesses.md) has the rule.

## Options

Only the chosen one was built. The numbers in this table are worked out.

| option | why it lost |
|---|---|
| Count after each group of writes | A count is the whole history, with up to 64 runs and a list of records. It goes through `up` to 18 machines by HTTP, and each rewrites two files with four syncs. At 100 rounds a second, 160 shards would make 290,000 calls a second. |
| Wait for every witness, and drop one that is late | A deadline would then grant the answer, and each death would stall every shard. It gains something only if the drop is itself saved, and a start waits for the rest. |
| Wait for most seeds | Three hung seeds would stop every shard, which they do not now. And on five machines it still allows the three that go back to be the three that saved. |
| Have the machines in the seats witness | That spreads the load, but a shard that starts waits only for the seeds. After a power cut a seat's machine may come too late. |
| Tell the step while it is being stored | It saves one sync of the three. But after a plain power cut a witness could be ahead of a whole disk, and three such disks stop a route. |
| Store the step as a value | A write that lands late puts it back, so each failure needs a new claim. A partition's counter only rises, and a full disk takes a bid for as long as it takes a delete. |
| Raise the step in each write's own transaction | On PostgreSQL all of a shard's commits would queue for one row. |
| Show a missing step as a missing count, and leave the rule alone | The real disk would lack that made-up count too, so putting it back would not help. |
| Let reads pass | A rejoin takes a term that it reads as stored, and a keeper a record that it reads as made. |

**Chosen.** The shard's own data folder and any one other witness, which is what its lease already needs. The own folder is always heard when a disk is judged. It alone covers a database's failover, and a shard's own volume.
Three others were told at first, so that of any three machines that go back together, each has told a fourth. Four are now, so that on five machines each knows.

## Wrong turns

- A witness first saved each run's first count at once, so that a step would have a counted run to belong to. That made a new standby wait for two slow saves, and `TestAStandbyIsCoveredThoughSavesAreSlow` failed. A step now shows by itself that its run has counted.
- A frame whose writes all succeed has no verdicts, and at first passed for one whose writes were all refused. It took no step, and the tester's script sold the seat twice.
- A shard's lease holds just before its run's first count, and a step in that moment was told under the run before. Witnesses then saw that run go on beyond its end, and **whole disks were found behind** after a restart.
  End-to-end tests showed it, on busy cores. Steps now wait for the first count: `progress.TestAWriteBeforeARunsFirstCountPutsNoWholeDiskBehind`.

## Cost

Both tables are of a first version, whose steps were 2 ms apart. The runs of this one took turns on an idle 32-core AMD EPYC VM. All were valid, and every answer was right.

| three runs each | `6a125c19` | with steps, and the other fixes since |
|---|--:|--:|
| `scripts/peak.sh peak --duration 20s`: write p50, ms | 17.7, 16.9, 16.8 | 26.9, 24.4, 24.7 |
| its p99, ms | 28.0, 26.6, 26.4 | 138, 109, 68 |
| its longest gap, ms | 323, 122, 90 | 571, 569, 398 |
| its cores | 18.7, 18.0, 17.9 | 21.0, 20.8, 20.9 |
| of those, the shards' | 2.8 | 3.6 |
| 160 machines with 32 shards, at 2,000 writes a second: p99, ms | 21.1, 20.4, 21.1 | 22.4, 22.7, 22.7 |
| their cores | 13.6, 12.3, 12.5 | 19.7, 19.9, 20.3 |

With the other fixes alone, peaks of 40 s had a p50 of 19 to 20 ms and a p99 of 37 to 44, on 20.3 cores.
Seven cores for 32 shards would not have let 1,000 machines fit that VM. So steps are now at least 4 ms apart, and 0.5 ms for each shard: 16 ms for those 32. [The manual](../measurements/figures-up-to-0.3.0.md#what-the-present-code-takes) has the figures at that pace. The peak's p99 has not been traced.

Next are one client's writes in a row, with every process on the same three cores of a busy machine. These are single runs.

| | `6a125c19` | with steps |
|---|--:|--:|
| one machine, median | 5.1 ms | 8.6 ms |
| five machines on one disk | 6.7 ms | 15.8 ms |
| five machines in memory | 5.5 ms | 9.1 ms |
| PostgreSQL 50 ms away, writes in 5 s | 55 | 24 |
| 0.3 s away, in 12 s | 33 | 11 |
| 0.6 s away | 18 | 1 |
| 1.2 s away | 9 | 0 |

- A very slow database at first stopped its shard, as the last rows show: [S19](../bugs/s19-three-round-trips.md). A step there is a read, which finds a database that has gone back under its boot, and a bid.
- A disk that lacks one write refills whole. If most do, the route waits, unless its workers' memos have the writes.
- A shard at first answered nothing while its own data folder could not be written, or after a restart on a full disk: [S20](../bugs/s20-no-step-no-read.md).
- There is a new file, `progress.steps`, a counter in each store, and a member in each run. Older data has none, and opens as it is.

## What is left

- **Every folder that had saved the step loses it too.** The bytes are then a power cut's. To wait for more witnesses would narrow this. `progress.TestALargeClusterGoesBackBeforeABystandersTurn` is expected to fail.
- **A shard that is resumed with its memory** stops if a witness answers a step or a look with a step that it has not taken. One that has gone back by a single step takes that number again, and passes. That is N4.

## Tests

`tally.TestNoAnswerShowsAWriteThatCouldBeLostUnseen` drives the rule through random orders of writes, reads, late bids and lost messages.
The simulator's shards take steps too, but in no time, and only three stories have a disk judged. So its seeds run as before, and still test the nodes' own defences against rollbacks that nobody sees.
Those three stories used to expect a loss. They now demand that the route waits, and goes on with its booking once a whole disk is back.

## Measured again at `e4df6fad`

At `54b7bf5d`, write p99 at the peak was 103, 52 and 64 ms. After the later fixes it was [higher](../measurements/figures-up-to-0.3.0.md#what-the-present-code-takes), on a host where `6a125c19` was a few milliseconds slower too. The two were not run in turn, so we do not know how much is the fixes'.
On 1,000 machines it had been 47 to 50 ms, and rose likewise. Six earlier runs there gave no figure. We left out the flags that limit their shards and gateways, and the host was overloaded under both releases.

# No record rejoins without asking the catalog

**Problem.** A [succession](successions.md) or a deletion closes a group's records, but only on the disks that are in place. The real disks may return later with records that nobody closed.
If a keeper that is behind with the news staffs them, they rejoin each other, and a gateway that is behind too sells their seats. With the question taken out, the story
"real disks return after an acceptance" has those records trusted again.

**Decision.** Such a disk returns under a new boot, so its records must rejoin. A rejoin now needs the catalog's word that its group is live, from a linearizable read that
began after the node's claim. The catalog's own group is exempt: it ends only with its cluster.

**What it gives up.** No record rejoins while the catalog is down, or while its worker reaches no keeper. Trusted records serve on, and their workers are replaced as before.
So a route stops if most of its shards restart during such an outage, and goes on when it ends. A node says what it waits for after 2.2 s.

## First or last

The design had the question at the end of the rejoin. Any time after the claim is as safe. If the group is live then, its closing is yet to come, and that either reaches this record, or
finds the shard under a later boot, which has ended the claim.

Both were built. This is the time from starting `up` on a stopped cluster until `/readyz` answered: 2,000 routes, 667 nodes a worker, the default store delay, four or five cores of a busy machine, five restarts each.

| | seconds | median |
|---|---|---|
| `cb00b65`, with no registry | 3.69, 3.98, 3.77, 3.72, 3.48 | 3.72 |
| after the second read of the witnesses (`abdc3142`) | 3.73, 3.62, 3.55, 4.02, 3.97 | 3.73 |
| beside the first read, before anything is written | 3.89, 4.11, 3.93, 3.69, 3.99 | 3.93 |

With 100 routes and one node a worker, on seven cores, the median was 3.12 s with no registry and 3.15 s asking first.

Asking last lets most of a rejoin overlap the catalog's own, and may be 0.2 s quicker, which is within the spread. Asking first won all the same. A rejoin that cannot finish then costs its
route no election, and the rejoins of an ended group write no terms and copy no tables into records that an operator may want to go back to. [Moves](moves.md) do not need the later question either.

## Through the keepers

| option | |
|---|---|
| Each worker reads the catalog itself | It needs no keeper. But each worker needs a courier, and with one node a worker a restart is 10,000 reads of one leader. Not built |
| A keeper answers from its list | No read at all, but a keeper that is behind is the very case |
| The word comes with the worker's orders | It is from before the claim, and a worker outlives its shard's restart |
| **A keeper reads the catalog for all who have asked** | The nodes that ask in one turn share a letter. A keeper has one read under way, and the next answers all that came meanwhile: 10,000 questions take two reads in its test |

A worker asks its crew's keeper. After 300 ms it asks all of them, and again at intervals that grow to 900 ms, since its own may be dead or cut off and yet keep its buckets.
Any keeper answers for any crew. While the catalog is down it keeps the last second's questions, to answer them as soon as it is back. Nothing is sent while no record is suspect.

Mail can be late, and goes to a slot's next worker. So a worker numbers its questions from a random start, and an answer counts only for those asked before that number left.

**A wrong guess.** The simulator's first failures looked like the cost of two recoveries in a row. They were its own: it had sent the keepers' reads through the gateways, which one check pauses. A real keeper has a courier of its own, and now a simulated one has too.

**Tests.** The stories "catalog is down" and "registry's answer outlives its claim" or "its worker", `sim.TestAnyKeeperAnswersForTheRegistry`, and `keeper.TestAQueryIsAnsweredOnlyByAReadThatBeganAfterIt`.
Every seed asks the registry: the real catalog if it has one, or else a stand-in that is down now and then.

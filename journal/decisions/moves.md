# Moving a record to another shard

**Problem.** A dead machine's records were never rebuilt, new shards relieved no old route, and no shard could be retired. A move looks like a lost disk, which [rejoining](rejoin.md) repairs. But a lost disk is gone.
After a move the old record is still there, trusted and writable, and a worker with old orders finds it in good health. Its shard may be paused, cut off, rolled back, or dead until next month.

[The manual](../../docs/internals/moves.md) has the rules that were built. This entry says why those.

## Fence the record, or its peers

These four are in commit `c93c27e`, as models. A schedule had up to 5 moves, 12 restarts or rollbacks, and 4 campaigns. Any worker may be a zombie, or have any older placement.

| design | three nodes | five nodes | |
|---|---|---|---|
| Seal the old record with a claim that no bid can beat, and then move. | lost write in schedule 1 | stale read in schedule 129 | The seal is on the old disk, and goes back with it. |
| The same, and every rejoin asks the registry. | nothing in 500,000 | nothing in 500,000 | It waits for the old shard, so a dead one is never healed. |
| The same, but skip the seal if the shard is silent. | lost write in schedule 23 | lost write in schedule 29 | The shard comes back, and completes a majority with the two that the new record does not need. |
| **The peers leave the old placement, and every rejoin asks the registry.** | nothing in 500,000 | nothing in 500,000 | It never needs the old shard. |

Raft's own change of membership was weighed by argument only. It keeps the membership in the log, which is what a rollback forgets, so it would need the registry all the same. It would add a sixth worker, and joint majorities in the ballot, the rejoin and the reads.

## What changed in the building

**The generation is not in the term.** The design put it in the high bits. But stored terms can be dates, from which indexes take their floors, and the admin port shows terms and tools subtract them. One move would have made a term of 17 trillion.
So the generation is a field of its own, and a record adds one to its term as it enters a placement. A later placement's leaders then have higher terms, and logs compare as before. A group that has never moved stores and mails the same bytes as it did. One that has moved stores 16 more in each value.

**The registry is asked once, at the start.** The first model needed the question last. That was because it counted a move as a loss, which an old record then hid. With the next rule, the model finds no harm in an answer from any time since the claim.
So [rejoins still ask first](registry.md), and a power cut waits for one read of the catalog and not two.

**A move is neither a loss nor a silence.** Three forms were weighed for the time between the switch and the rejoin.

| the new record | a move and two rollbacks | a power cut | two other shards die |
|---|---|---|---|
| counts as lost | loses a write (model) | serves | stops |
| is no witness | waits | stops until `trust-disks` | stops |
| **is no witness, and inherits from the old one if it must** | serves, with nothing lost | serves | serves |

While a shard is drained some move is nearly always in that state, so the second form would have made most power cuts an operator's job. To inherit is the sealing design, used only where the group would have needed the old shard anyway.
The record itself says that it is new, by a mark. A flag in the orders would have been stale in both directions, and an empty disk would have passed for a new record.

**The catalog waits for an election, and not a commit.** What matters is that a majority stood in the new placement at one moment. A record shows an election, by an entry of its present term. It does not show a commit.

**A move does not change the crew.** Moving a crew's 500 records at once cannot be paced, and the peak's 20 workers do not divide over 16 shards. Giving moved routes a new crew costs a core, and a restart of all five nodes.
A worker already had a queue for each shard, so its node simply takes up another record. Neither of the others was built.

**The keeper copies the tables.** A worker has one core for hundreds of routes, and may not live to the end of a copy. This too was reasoned, and not timed.

## What went wrong

- **The model** found that a rejoin in the old placement took the closed record for an empty one. With two rollbacks, that lost a write. It showed first for the catalog, in schedule 2,746. Such a rejoin now asks the registry again.
- **Healing's seeds** found that a move stopped a route whose minority had just died. The heir had the whole log, and was a suspect all the same. The first mend that came to mind was to trust it at once. By argument that loses a write with one rollback, of the heir's own disk.
  So the mark holds its shard's boot, and the old record is read again after the others have entered.
- **Seed 1,687** stopped a route with two losses. A worker took along a memo whose snapshot it had never stored. The old log could not take it, so the heir called itself lost.
- **Seed 1,177** was late, since an heir waited 300 ms for each of a row of unfinished moves. It now inherits as soon as it has read too many suspects.
- **Seeds with both moves and accepted losses** lost a write. The admin port refuses a group whose record is new, but a switch can come between its look and the acceptance. The successor then took no account of the old record. It now closes and reads that too.
- We guessed that one move at a time was a rule of safety. The model finds nothing without it. It stays because an entry is simpler so.

## What it costs

In the simulator, with store calls of 10 ms at p50 and 80 at p99, and three seeds each (`TestAMoveCostsOneElectionAndNoWorker -short`):

| the move of | elections | launches | longest wait of a write |
|---|---|---|---|
| a follower | 1 | 0 | 57 to 73 ms |
| a follower whose shard is dead | 1 | 0 | 51 to 57 ms |
| the leader | a handover, and 1 | 0 | 94 to 114 ms |

One crew of 100 routes at 1,000 writes a second, on the same store, with one seed. The simulator does not count processor time.

| | write p50, p99, longest (ms) |
|---|---|
| each worker has one shard | 11.4, 16.3, 20 |
| three routes move each second | 11.5, 16.2, 49 |
| each worker's records are half on one shard, and half on another | 12.3, 18.5, 25 |

So moves disturb no other route there. A split costs about 2 ms at p99, presumably since a frame has fewer calls to ride in. It has not been timed at the peak.

On real processes, one crew of 500 routes went from 5 shards to 10 in 82 s at 400 writes a second, by 1,164 moves. That was on four shared cores of an overloaded machine. Two other such runs, at 800 and 2,500 a second, had not ended after 170 and 100 s.
In all three, write p99 was two to three times what it had been before, and no route waited for over 0.43 s. We did not find out how much of that was the want of cores.

## Evidence

[The model](../../internal/verify/model/moves.go) has the rules as built, and lets moves overlap. It found nothing in 400,000 schedules of each of six kinds: three or five nodes, with stray disks, or as the catalog (`go test ./internal/verify/model -schedules 400000`).
It fails without any one of its rules of moving. It has no tables, memos, deletions or warrants, and takes the registry to be right.

A third of the simulator's seeds [move records](../../internal/verify/sim/moves.go), with stale orders, zombies, power cuts and old disks. A check of its own demands that no earlier placement can elect. [The stories](../../internal/verify/sim/moves_test.go) play the model's counterexamples against the code, and each rule has a guard.
After the last mend, 3,000 fresh seeds passed with moves in each, and so did 1,000 with accepted losses as well.

## What is open

- **N6.** If a whole old placement of the catalog goes back, it founds a second one. Three retired seeds alone cannot, since the other two records send them forward. Nothing on five old disks can tell, so [a keeper is now asked](../bugs/n6-an-old-placement-of-the-catalog.md).
- If the new record's disk is lost before it has rejoined, that is one loss, though the old record is whole. With two more, `accept-loss` does not then offer the old record's log.
- A group of one node does not move. It could, by inheriting.

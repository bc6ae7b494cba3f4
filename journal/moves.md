# Moving a record to another shard

**This is designed and modelled. It is not built:** today a record stays on its first shard for ever.

**Problem.** New shards relieve no old route, and an old shard cannot be retired. A move looks like a lost disk, which [rejoining](rejoin.md) already repairs. But a lost disk is
gone, and its boot with it. After a move the old record is still there, trusted and writable, and a worker with old orders finds it in good health. That is two live records of one node.
The old shard may be paused, cut off, rolled back, or dead until next month, and we must be able to go on without a word from it.

A *placement* says which shard holds each of a group's records. Its *generation* rises with each move. The *registry* is whatever knows the newest one for certain.

## The designs

All four are in commit `c93c27e` (`go test ./internal/verify/model -v -schedules 500000`). Each begins the new record empty, and lets it rejoin.
A schedule has up to 5 moves, 12 restarts or rollbacks, 4 campaigns, and 8 terms in a placement. Any worker may be a zombie or have any older placement, and anything may happen to an old record.

| design | three nodes | five nodes | |
|---|---|---|---|
| Seal the old record with a claim that no bid can beat, and then move. | lost write in schedule 1 | stale read in schedule 129 | The seal is on the old disk, and goes back with it. A stale worker then rejoins there. |
| The same, and every rejoin asks the registry. | nothing in 500,000 | nothing in 500,000 | Safe, and the fewest rules. But it waits for the old shard, so one that is lost can never be drained. |
| The same, but skip the seal if the shard is silent. | lost write in schedule 23 | lost write in schedule 29 | The shard comes back, and its record completes a majority with the two that the new one does not need. |
| **Terms name placements, and every rejoin asks the registry.** | nothing in 500,000 | nothing in 500,000 | Chosen. It never calls the old shard. |

**Raft's own change of membership** was weighed by argument only. It keeps the membership in the log, which is what a rollback forgets, so a suspect would not know whose records are its witnesses, and
would need the registry all the same. On top of that come a sixth node with a slot and a worker, and joint majorities in the ballot, the rejoin and the confirmation of reads, none of which the library does for us.

## The winner

The old record cannot be fenced, so its peers are. A rejoin already makes a majority store a higher term. If that term also says "the placement has changed", no majority is left for the old one.

1. **A term names a placement.** Its high bits are the generation, so every term of a later placement is above every term of an earlier one.
2. **A record stores no term whose placement lacks it.** So it neither votes nor acknowledges there. Mail can go on being addressed to nodes.
3. **A worker reads the records of its term's placement,** and not those of its orders, when it confirms votes or reads.
4. **The new record starts as lost, and rejoins** in the new placement's terms.
5. **Every rejoin asks the registry, after its last read,** whether its placement is still the newest. If not, it starts again there, or stops if it has been moved.

**Why it holds.** The new record's witnesses are three of the other four, or all four. That is a majority of the old placement too, and each has left its terms. It could return to them only by forgetting, which makes it suspect, and
then the registry sends it forward. So the old placement can never again elect, take a new entry or confirm a read. The old record may still complete a majority for an entry that two others had stored before, but then a witness has that entry, and so has the new record.
Moves that race need no rule of their own: the registry puts them in order, and one that is overtaken starts again.

**We did not want the fifth rule,** since it makes a rejoin depend on something outside its group. The search refused each way round it. [The stories](../internal/verify/model/stories_test.go) keep these, with those that ended sealing.

| in its place | found, with three nodes, in schedule | story |
|---|---|---|
| Believe the witnesses: one of them will know of the move. | 21 | *The old disks found a second group.* Old records are beyond the promise that only a minority goes back. With two thrown away and one rolled back, all five of an old placement agree that nothing has moved. |
| Ask only when every record is needed. | 82,759 | *A witness forgets the move.* It is rolled back just after it was read, and rejoins with the old record as one of its own witnesses. |
| Ask when the worker starts. | 9,992 | *Moves overtake a rejoin.* An old record hides that a majority is now lost. We saw this only when moves and losses together had taken a majority. |

**What the search covered** (`go test ./internal/verify/model -deep -v`). Besides the promises, it checks that no earlier placement can elect once a new record is trusted, and that every record can rejoin when the faults stop.
It fails without any one of the five rules, with either weaker form of the fifth, and if a move does not count as a loss.

| search | bounds | result |
|---|---|---|
| random | three nodes; as above | nothing in 4 million schedules, of 290 million steps |
| random | five nodes; as above | nothing in 4 million, of 384 million steps |
| every state | three nodes; 1 move, 1 fault, 1 campaign, 1 term a placement | nothing in 10.8 million states |
| every state | three nodes; 1 move, no fault, 2 campaigns, 2 terms a placement | nothing in 26.8 million |
| every state | five nodes; 1 move, no fault, 1 campaign, 1 term a placement | nothing in 17.2 million |

The exhaustive bounds are small, so two moves, and a move with a fault among five nodes, rest on the random schedules. That is evidence and not proof.

## What it costs, and what is open

- **A pause of one election.** A refill, which is the same steps, [held writes up for at most 263 ms](rejoin.md#what-was-built) in the simulator. The question to the registry comes while the other four serve.
- **A move counts as one of the two losses that a group can bear,** from the registry's change until the new record has rejoined (story *a move and two rollbacks*). In a group of three it is the only one. So tables are copied beforehand, and a move begins only
  when the other records are trusted. If a move and two seen losses do coincide, the group stops, and `accept-loss` should be able to use the old record's log.
- **A rejoin needs the registry.** Trusted records do not, so no booking waits for it.
- **A group of one cannot move this way,** having no witnesses. It needs its old shard, sealed and copied. That is not modelled.
- **The model takes the registry to be linearizable, and never to go back.** That the one below is so is argued, not modelled. It fails if too many seeds' folders go back together, which is what [behind.md](behind.md) cannot see either. With a bare majority written, one is too many, so the seeds must pass it on to each other.

## The registry, and the catalog's own records

The catalog decides every move, its own included, as a change to an entry on condition of its revision. But it cannot vouch for itself, and routes must go on rejoining while it is down. So the seeds remember two things that only rise: the revision of the latest move,
and the catalog's placement. They decide nothing, so they need no consensus. A move is *in force* once a majority of them have synced it, and no worker hears of it before that.

To ask is to read a majority of the seeds, write the highest back if they differ, and look the group up in a list that has reached that revision: the catalog's, or a shard's copy. One question serves all who were waiting when it began.
Everyone starts from the seeds' placement of the catalog. One from a file, or shards 0 to 4, is a hint like any stale placement.

## What must change

| package | change |
|---|---|
| `proto/group` | `Group` gains a generation, and for each node the one in which its record was born. That goes into the partition's name, so a record that returns to a shard is a new one. `Catalog.Shards` becomes only the first placement. |
| `proto/mail`, `proto/invocation` | `SignalAdvanceTerm` carries its term's placement. A node drops a message of a generation that it does not know, and asks the sender for it. Incarnations start again in a new partition, so they are compared together with the birth. A question to the keeper, and its answer, carry a random number. |
| `node/wal` | The head holds its term's placement, in the same value. 44 bits of a term are left for the count, enough for the milliseconds that `accept-loss` uses. Views show the two parts apart. |
| `node`, `node/record` | Rule 2, before Raft or `advanceTerm` sees a message. A node that finds itself moved claims the new record in place. `Access.Group` follows the stored term, which gives rule 3 to `replica/ballot.go` and `readindex.go`; a round of reads keeps the placement that it began with. |
| `node/rejoin` | The target is above the placement's first term. A witness of a later generation makes it begin again. `finish` waits for the registry. |
| `node/lsm` | Copies tables into the coming partition before the move, without writing a log there. |
| `keeper/provision` | `AcceptLoss` stays in the newest generation, and `Inspect` can show the old record of an unfinished move. |
| `catalog` | Commands to plan, begin and end a move, and to mark a shard as draining. One move at a time in a group, though one whose new shard has died may be aimed elsewhere. An entry for the catalog itself. `place.go` picks the target. `Reinstate` must never use a generation twice. |
| `cluster/progress`, `cluster/instance` | The seeds' two values, synced to their folders. `topology`, `founding.go` and `shard/stamp` stop assuming that the catalog is on shards 0 to 4. |
| `keeper`, `keeper/server` | Runs moves at a limited pace, from the entry alone, so any keeper can finish one: copy, hand over if the node leads, begin, tell the seeds, tell the worker, see the record trusted, end. It then erases the old record, only to free the space. It answers workers' questions. A deletion ends moves first. |
| `shard`, `cluster/backup`, `cluster/admin` | `damage.go`, backups and `accept-loss` use the newest placement, and a restore sets the seeds' values. The calls that list and drain shards. |
| `courier`, gateways | Nothing for safety. They address slots, and read no record. |
| `verify/sim`, `verify/chaos` | Moves among the faults, with stale orders and old shards that return. The model's stories against the real code, and a guard for each rule. |

# A430. At full launchers beside a dead shard, no crew of mixed routes makes room

It showed while [A120](a120-sent-away-before-the-memo.md) was measured, and is older than that fix.

**Cause.** Under [L60's rule](l60-the-last-to-know-made-room.md), a worker stays if any one of its nodes has lost its shard and that route is down.
The simulator gave each route of a crew its shards in another order. So every worker had such a node, and the keeper had no place to share out.

Forty routes were in four crews. Each crew lost three workers, one shard died, and there was no other place. Each row is twelve runs, with the loss 5 ms to 1 s after the last bookings.

| a crew's routes have their shards | routes that serve |
|---|--:|
| in the same order, as the catalog creates them | 20, all that fit |
| each in another order | 0 |

A real crew is mixed after moves or a change of packing. So is a shift.

| option | verdict |
|---|---|
| Let such a worker go | That is L60, which loses writes. |
| Let it go if a majority of the other records are trusted, and hold all that any of them has | It should mend idle crews. But an entry on two of the four may be committed, and a large busy crew will often have one. |
| Have it keep those nodes, and take on another crew's | That frees the place, but a worker belongs to one slot. |

**Fix.** The second, and an entry on two of the four is enough. Before it dismisses a crew, the keeper [reads](../../internal/records/held.go) each route's records. If just one of five is silent and the other four are trusted, nobody need stay for that route.

No disk has gone back then, so each committed write is still on its whole quorum, and two of those answer. To lose it, all three must fail afterwards, which is beyond promise 1, and [steps](../decisions/steps.md) would have the route stop.
In L60's and A120's stories a disk has already gone back, so its record is suspect, and their workers stay as before.

A memo on two other shards was the other design. It needs a partition that is not the node's own, and rejoins and erasure that look there. It was not built.

**Cost.** Such a write used to be in the workers' memory too, for the rest of their lives. In return, the routes that get the places copy their own last writes to four records.

**Test.** `sim.TestCrewsMakeRoomBesideADeadShard`, and `provision.TestOnlyTrustedRecordsCoverASilentOne`, with a guard.

# A390. `safe-to` did not foresee later moves

**Found** by [reading the code](../decisions/attack-on-moves.md). Two machines could be called safe to stop together, and a move then give one route a record on both. If their disks were destroyed, writes could be lost.

**Cause.** The answer was about the present placements, and the planner never hears of it.

| option | verdict |
|---|---|
| Refuse while any record moves | It does not cover moves that begin later. |
| A yes reserves its shards in the catalog | A reservation needs an end, and an operator who is slower than that has the bug again. A question would also change the cluster. |
| Say yes only if no series of moves could make it wrong | Taken. It stores nothing, and never expires. |

Only the last was built.

**Fix.** The planner gives no machine, zone or database more of a group's records than the fullest has, except that a zone may get a minority. That [bounds](../../internal/keeper/placement/reach.go) how many can ever be on the shards in question.
Every group must keep a majority at that bound, even one that has no record there now. A shard that is draining gets none.

**Cost.** Three machines in different zones are now refused even if no route is on all three, and so are two beside a dead shard. The refusal says to take fewer, or to drain them.
The bound may be too high. Of 1,000 random clusters, a walk of 500 tries at a move reached it in 784, and passed it in none.
A route that is created after the answer is not weighed.

**Tests.** `admin.TestTwoMachinesThatAreSafeToStopStaySoWhileRecordsMove`, with a guard, `TestWhatIsSafeWhereverRecordsMove`, and `planner.TestNoSeriesOfMovesPutsMoreOnSomeShardsThanWasForeseen`.
The first used to demand a yes both before and after the move. After it the route would have one record of three, so no fix could pass. It now demands a no at both times.

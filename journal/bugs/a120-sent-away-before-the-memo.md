# A120. At full launchers, the keeper ended the last worker that knew of a booking just as its shard came back

**Fixed** for a worker that has been a member of its group, and for any whose shard fails before its last write. For one that has only read a suspect record, it is fixed by [steps](../decisions/steps.md), which also has their cost: the disk that went back is now found behind, and the route waits.

It is a gap in the fix for [L60](l60-the-last-to-know-made-room.md).

**Showed.** By reading, and then in the simulator: L60's story, beside a second route that lacked one place. The shard came back empty just before the keeper shared out the places.
The worker was sent away before it had stored its [memo](a24-only-others-know.md), and the booking was lost. That was in 4 runs of 90, whose shards came back at different moments.

**Found by** a review.

**Cause.** A worker kept its place only while it missed its shard. It still had to claim its record, read it and write to it.

**Fix.** It [keeps its place](../../internal/keeper/dismiss.go) for 2.2 s longer, and for as long again after it last said that it was reading its record. A write that is late starts the wait anew.

**Cost.** Another route may wait that much longer for the place.

**A shard that nobody has missed yet.** That fix did not cover one that failed or restarted just before the keeper's word. So the keeper now says if the worker's routes do not serve without it, and each node then
[leaves only as a write is confirmed](../../internal/node/node.go) under its claim, with its log and any memo stored. If the shard has restarted or is silent, the node stays, and the keeper asks again later.
In one seed, the booking was lost if the shard came back empty up to 102 ms before the worker would have ended, and now up to 7 ms, while the last answer is on its way. For a shard that died and stayed down for 5 s, that was at least 365 ms, and is now 7.

That costs one store call before the place is free. `HandoverRequest` has a new member. An older keeper does not set it and an older worker ignores it, so the gap is as it was until both are upgraded.

**A shard that is lost after the worker has ended.** Nothing can foretell that, so the only fix is to keep the worker. We first tried two forms, in the simulator:

- *No worker that has had a record is sent away, unless its route serves without it.* That undid [O11](o11-no-room-for-all.md): with room for ten routes of twenty and one keeper, none served, and two of its tests failed.
- *The same, but only for one whose record is trusted.* O11's tests passed. But with ten routes that each had two workers left, and no other place, all ten were still down after 30 s, where six serve without the rule. It also leaves the gap for a worker that is rejoining.

Either would stop every route after a plain loss of machines, to guard against three disks that fail together. Neither is kept.

We concluded that there was no fix, which was wrong. The last loss cannot be foretold, but it is not the first. A disk goes back unseen only by its last moments, and a crew is dismissed only after five seconds down.
So the disk that goes back has as a rule failed by then, and the records show that too few of them hold the write.

The keeper now [reads them](../../internal/records/held.go) before it dismisses a crew. A member stays if its log has an entry that no majority holds, unless a majority of trusted records show that it was never committed.
One that leaves has left its writes on a majority, as at any end of a worker's life. What can befall them then is [N3](n3-the-last-second.md).

| routes that serve, each with two workers left amid bookings, and no other place | before | now |
|---|--:|--:|
| ten routes, all shards well | 6 | 6 |
| ten routes, and the shard of a lost worker is dead | 6 | 6 |
| forty routes at ten a worker, all shards well | not measured | 20, all that fit |
| forty routes at ten a worker, beside a dead shard | 0 | 0 |

The last three rows are of five seeds each. The last is [A430](a430-every-worker-remembers.md). The new rule must cost something that these runs missed: beside a dead shard, a busy crew will often have such an entry.
If every stuck crew has, none makes room until a worker's life ends, or the shard is back.

**What that left.** A worker that has never been a member still goes. Take two histories in which a new worker finds its record suspect, with an entry that no other has.

1. The power was cut as the leader wrote that entry. Nothing is lost.
2. It was committed, its workers died, and the other disks that had it went back, or are still down. This disk is lost next.

The records and the processes are the same in both. The first is every busy crew after every power cut, and if those workers stay at full launchers, no route serves: that is O11.
A copy of the log on another disk would not close the gap, since the disks that answer may be those that are lost next.

**Test.** `sim.TestNoMemberMakesRoomWhileTooFewRecordsHoldItsWrites`, `TestNoWorkerMakesRoomBeforeItsMemoIsStored`, `TestNoWorkerMakesRoomJustAfterItsShardHasRestarted` and `TestNoWorkerMakesRoomJustAfterItsShardHasDied`, each with a guard. It has not been staged on real processes.
`sim.TestMembersMakeRoomAfterAPlainLossOfWorkers` is the first row of the table. `sim.TestAShardIsLostJustAfterItsWorkerHasMadeRoom` has the disk judged by its step, and fails without that.

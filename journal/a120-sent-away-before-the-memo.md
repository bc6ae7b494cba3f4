# A120. At full launchers, the keeper ended the last worker that knew of a booking just as its shard came back

**Fixed** for a shard that fails or restarts before the worker's last write. **Open** for one that is lost after it.

It is a gap in the fix for [L60](l60-the-last-to-know-made-room.md).

**Showed.** By reading, and then in the simulator: L60's story, beside a second route that lacked one place. The shard came back empty just before the keeper shared out the places.
The worker was sent away before it had stored its [memo](a24-only-others-know.md), and the booking was lost. That was in 4 runs of 90, whose shards came back at different moments.

**Found by** a review.

**Cause.** A worker kept its place only while it missed its shard. It still had to claim its record, read it and write to it.

**Fix.** It [keeps its place](../internal/keeper/spare.go) for 2.2 s longer, and for as long again after it last said that it was reading its record. A write that is late starts the wait anew.

**Cost.** Another route may wait that much longer for the place.

**A shard that nobody has missed yet.** That fix did not cover one that failed or restarted just before the keeper's word. So the keeper now says if the worker's routes do not serve without it, and each node then
[leaves only as a write is confirmed](../internal/node/node.go) under its claim, with its log and any memo stored. If the shard has restarted or is silent, the node stays, and the keeper asks again later.
In one seed, the booking was lost if the shard came back empty up to 102 ms before the worker would have ended, and now up to 7 ms, while the last answer is on its way. For a shard that died and stayed down for 5 s, that was at least 365 ms, and is now 7.

That costs one store call before the place is free. `HandoverRequest` has a new member. An older keeper does not set it and an older worker ignores it, so the gap is as it was until both are upgraded.

**What is left.** The shard can be lost after that answer, or at any time after the worker has ended. That is [N3](n3-the-last-second.md), with the keeper as the cause of the worker's end. Nothing can foretell it, so the only fix is to keep the worker. We tried two forms, in the simulator:

- *No worker that has had a record is sent away, unless its route serves without it.* That undid [O11](o11-no-room-for-all.md): with room for ten routes of twenty and one keeper, none served, and two of its tests failed.
- *The same, but only for one whose record is trusted.* O11's tests passed. But with ten routes that each had two workers left, and no other place, all ten were still down after 30 s, where six serve without the rule. It also leaves the gap for a worker that is rejoining.

Either would stop every route after a plain loss of machines, to guard against three disks that fail together. Neither is kept.

**Test.** `sim.TestNoWorkerMakesRoomBeforeItsMemoIsStored`, `TestNoWorkerMakesRoomJustAfterItsShardHasRestarted` and `TestNoWorkerMakesRoomJustAfterItsShardHasDied`, each with a guard. It has not been staged on real processes.
`sim.TestAShardIsLostJustAfterItsWorkerHasMadeRoom` is expected to fail.

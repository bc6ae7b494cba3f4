# A120. At full launchers, the keeper ended the last worker that knew of a booking just as its shard came back

**Fixed** once the worker or the keeper has missed the shard. **Open** for a shard that restarts before that.

It is a gap in the fix for [L60](l60-the-last-to-know-made-room.md).

**Showed.** By reading, and then in the simulator: L60's story, beside a second route that lacked one place. The shard came back empty just before the keeper shared out the places.
The worker was sent away before it had stored its [memo](a24-only-others-know.md), and the booking was lost. That was in 4 runs of 90, whose shards came back at different moments.

**Cause.** A worker kept its place only while it missed its shard. It still had to claim its record, read it and write to it.

**Fix.** It [keeps its place](../internal/keeper/spare.go) for 2.2 s longer, and for as long again after it last said that it was reading its record. A write that is late starts the wait anew.

**Cost.** Another route may wait that much longer for the place.

**What is left.** The keeper does not allow for a shard that restarts before anyone has missed it. In one seed, the booking was lost if the shard came back empty 5 to 100 ms before the worker ended,
and kept if that was 200 ms to 3 s before. The worker is then one that was replaced before its shard was back, as in [N3](n3-the-last-second.md) and A24.

**Left to try.** A worker that is sent away could ask its shard once more before it leaves, and store its memo if that has restarted. That narrows the window to the time after its last answer. Or the keeper could send away
no worker that has had a record, unless its route serves without it. That closes it, but leaves more routes down at full launchers ([L31](l31-places-of-no-use.md)). Neither is built.

**Test.** `sim.TestNoWorkerMakesRoomBeforeItsMemoIsStored`, and a guard. It has not been staged on real processes. `sim.TestNoWorkerMakesRoomJustAfterItsShardHasRestarted` is expected to fail.

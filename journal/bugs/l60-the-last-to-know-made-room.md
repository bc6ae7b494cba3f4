# L60. At full launchers, the keeper ended the last worker that knew of a booking

**Showed.** In the simulator. Three records had a booking. Two of their shards died, and came back empty. The third went back unseen. One worker was left that remembered the booking, and would have left a
[memo](a24-only-others-know.md). But the launchers were full, the keeper sent it away, and the route went on without the booking.

**Found by:** not recorded.

**Cause.** [L31](l31-places-of-no-use.md)'s fix took a worker with no shard to be of no use. At `552bef5` the same test failed in its third seed, where [O11](o11-no-room-for-all.md)'s rule sent the whole crew away.

**Fix.** A worker that has had a record, and no longer reaches it, [keeps its place](../../internal/keeper/dismiss.go) under both rules, until its group serves without it.
It also does for a while after its shard is back: see [A120](a120-sent-away-before-the-memo.md).

**Cost.** A route that is down holds a place for each such worker, so it may need room for more than its majority. That is listed under L31. The worker still ends with its life, as in [N3](n3-the-last-second.md).

**Test.** `sim.TestNoWorkerThatAloneKnowsOfAWriteMakesRoom`.

# RC3. A leader that could take no snapshot stayed, and refused every write

**Found by** a model tester, on real processes. The leader's disk filled amid appends of 120 KB. Every write then got 429 for the 30 s that were watched, while four nodes were well and the route was shown as serving.

**Cause.** The log's tail is at its limit and wholly stored, and the snapshot that would trim it is refused. [The leader](../../internal/node/leader.go) turns writes away before the watchdog counts them, and its log has nothing to write, so it does not look stalled.

**Fix.** [The watchdog](../../internal/node/watchdog.go) also counts for how long writes have needed a snapshot that has come no nearer, whether they wait or are turned away. The leader resigns on that as on any other debt, and is shown as not serving, with the reason.

Overload and a slow store must not count. So the debt starts anew whenever a part of the snapshot lands, or another table of that worker's, unless the snapshot's own writes [keep failing](../../internal/node/record/upload.go).
The limit follows the store's latency, and is doubled for a leader that follows a resignation.
To count the snapshot's age as a stall of the shard was the other option. But a stalled node gives no pre-vote and may not stand, though this one's log is well.

**Cost.** If no shard of a route takes snapshots, and writes keep coming, its leader changes about every three seconds, and reads wait for each election.

**Tests.** `sim.TestALeaderThatCanTakeNoSnapshotHandsOver`, and `sim.TestALeaderWhoseSnapshotsAreOnlySlowStays`.

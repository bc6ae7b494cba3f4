# RC3. A leader that could take no snapshot stayed, and refused every write

**Found by** a model tester, on real processes. The leader's disk filled amid appends of 120 KB. Every write then got 429 for the 30 s that were watched, while four nodes were well and the route was shown as serving.

**Cause.** The log's tail is at its limit and wholly stored, and the snapshot that would trim it is refused. [The leader](../internal/node/leader.go) turns writes away before the watchdog counts them, and its log has nothing to write, so it does not look stalled.

**Not yet fixed.** [Limitations](../docs/limitations.md) has the remedy.

**Test.** `sim.TestALeaderThatCanTakeNoSnapshotHandsOver` is expected to fail.

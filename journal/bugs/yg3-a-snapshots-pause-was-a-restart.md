# YG3. A test's snapshot paused its machines for long enough to count as a restart

**Found by** CI, on busy cores. `e2e.TestAGatewayThatStaysUpKnowsThatTheSeedsAreBehind` timed out on its first write after the snapshot.

**Cause.** The test kills two seeds, and stops the other three while it copies their folders. Since [N4's fix](n4-memory-goes-back.md), a pause of a second beside silent witnesses counts as a restart, and three shards that restart wait for the other two (L3).
The copy took that long only on busy cores. The product did what it should, and this is that fix's price.

**Fix.** The test times the pause. If that was over 0.7 s, it brings the two seeds back and sets its scene again. The faults that follow, and its checks, are the same.

**Rejected.** Copying all five while they are paused would have two more disks found behind, so the test would pass if the gateway noticed only one of the three.

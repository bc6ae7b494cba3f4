# TC2. A returning disk with a stopped route's last log was erased

**Found by** a model tester, on real processes. A record was healed away, the route's present disks were lost, and the old shard returned.

**Cause.** The sweep went by the finished move alone.

**Fix.** As for [XC3](xc3-the-sweep-took-a-predecessors-record.md).

**Cost.** As there.

**Tests.** `TestAStoppedRouteKeepsTheRecordThatAFinishedMoveLeft`.

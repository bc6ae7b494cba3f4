# MV6. A drain that waits for a deletion never ends, and gives no reason

**Found by** a model tester, on real processes. A machine with a route of one node died for good. The drain's refusal said to delete the route. That got 503 for ever, and the next drain stayed at one record, with no reason given.

**Cause.** The deletion waits until the shard answers or is gone, and the shard is gone only after the deletion. `checkMovable` passes over a route that is being deleted, but `catalog.Needed` counts it.

**Not yet fixed.** `admin.TestADrainThatWaitsForADeletionSaysSo`, expected to fail. It shows what the operator is told, and runs no keeper.

**Test.** A deletion could count a dead, draining shard as closed, or the drain could name a remedy that works.

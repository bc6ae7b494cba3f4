# MV6. A drain that waits for a deletion never ends, and gives no reason

**Found by** a model tester, on real processes. A machine with a route of one node died for good. The drain's refusal said to delete the route. That got 503 for ever, and the next drain stayed at one record, with no reason given.

**Cause.** The deletion waits until the shard answers or is gone, and the shard is gone only after the deletion. `checkMovable` passes over a route that is being deleted, but `catalog.Needed` counts it.

**Fix.** The drain and `status` now name the deletion and its silent shards, and say to start those, with empty disks if need be.
The drain still waits. To count a silent shard as closed would free the name while a machine that is only cut off may serve the old route.

**Cost.** None.

**Test.** `admin.TestADrainThatWaitsForADeletionSaysSo`.

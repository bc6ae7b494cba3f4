# K202. "There is no loss to accept." where a test expected one

**Found by** CI, and traced by a model tester.

**Cause in the test.** It expected real disks to be behind their stand-ins. Those supersede only the records that they have refilled, until they are seen to be whole, and it could take them away before that. The line was then right. With the first acceptance 4 s late, that showed in 6 runs of 7.

**Cause in the command,** by reading. It also printed the line, and exited with 0, while too few of a route's shards had answered to tell, or the route was not yet live.

**Fix.** The test waits until the machine has saved that the stand-ins are whole, which takes some seconds, and passed 3 runs of 3 with that delay. The admin port lists such routes as `undecided`, and the command then fails.
A route with a majority of intact records is decided, so one dead shard fails nothing.

**Tests.** `e2e.TestRealDisksThatReturnToANewClusterAreRefusedAndKeepTheirSale`, `admin.TestNoLossIsDeniedWhileItsShardsAreSilent` and `main.TestAcceptLossFailsWhileARouteIsUndecided`.

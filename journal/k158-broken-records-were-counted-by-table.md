# K158. A restore counted a route's broken records in each DynamoDB table apart

**Found by** a model that read the code. With two broken records in one table and one in another, `mayfly restore` exited with 0.

**Fix.** It adds them up, over all the tables that the machine restores. That costs nothing.

**Left.** A machine reads no table that none of its shards uses. Where machines have tables of their own, each logs its broken records, and it is the founding that names the route.

**Test.** `e2e.TestARestoreOfTwoTablesMendsTheirListsAndAddsUpTheirLosses`.

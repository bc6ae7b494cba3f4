# K158. A restore counted a route's broken records in each DynamoDB table apart

**Found by** a model that read the code. With two broken records in one table and one in another, `mayfly restore` exited with 0.

**Cause.** Each table was mended and judged by itself.

**Fix.** It adds them up. If a route has a broken record, it also reads the route's others in the tables that this machine does not restore.

**Cost.** Those reads. A table that it cannot read gets a warning.

**Test.** `e2e.TestARestoreOfTwoTablesMendsTheirListsAndAddsUpTheirLosses`.

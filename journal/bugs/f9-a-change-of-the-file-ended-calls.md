# F9. A change of the cluster file ended `up`'s calls to the shards

**Showed.** `e2e.TestAStartWithAFileThatDropsOrMovesShardsLosesNothing` failed in one run of three. It creates a route just after the founding, and that got 503, `client closed`.

**Found by** a test that failed, on real processes.

**Cause.** `up` makes a new client for the shards whenever it takes up the file, which it also does two seconds after it begins to follow it. It closed the old one at once, with its calls under way.

**Fix.** The old client is closed once its calls have had time to end. Its calls to the catalog were ended likewise: [C20](c20-a-change-of-the-mail-ended-calls.md).

**Cost.** Its connections stay for three seconds more.

**Test.** `cluster.TestAChangeOfTheFileEndsNoCallToAShard`. The `e2e` test is unchanged.

# F9. A change of the cluster file ended `up`'s calls to the shards

**Showed.** `e2e.TestAStartWithAFileThatDropsOrMovesShardsLosesNothing` failed in one run of three. It adds a machine and creates a route, and that got 503, `client closed`.

**Cause.** `up` makes a new client for the shards when the file changes, and closed the old one at once, with its calls under way.

**Fix.** The old client is closed once its calls have had time to end.

**Cost.** Its connections stay for three seconds more.

**Test.** `cluster.TestAChangeOfTheFileEndsNoCallToAShard`. The `e2e` test is unchanged.

# C1. A keeper that reached no launcher kept its routes, and they stayed down

**Showed.** On eight machines, with one keeper of three cut off from the launchers, four routes of nine had no worker after one lifetime.

**Found by** the first search of `52f117e`.

**Cause.** That of [L1](l1-keeper-with-dead-links.md).

**Fix.** L1's, which also covers a keeper that cannot invoke its Lambda function.

**Cost.** L1's.

**Test.** `keeper.TestAKeeperThatReachesNoLauncherLeavesItsCrewsToTheOthers`,
`keeper.TestAKeeperThatCannotInvokeTheFunctionLeavesItsCrewsToTheOthers`.

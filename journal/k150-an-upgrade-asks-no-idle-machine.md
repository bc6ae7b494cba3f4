# K150. `mayfly upgrade` does not ask a machine that runs no worker

**Found by** reading, and then staged by a model tester on real processes. The version rose while three machines of six had the old program. A node that was then started on one of those could not run, and the route served on its other two.

**Cause.** This is left of [OP4](op4-upgrade-beside-old-workers.md). Only running workers say which versions they have.

**Still open. No fix has been tried.** Each launcher would have to say what its program has.

**Test.** `admin.TestAnUpgradeWaitsForAMachineThatRunsNoWorker`, expected to fail.

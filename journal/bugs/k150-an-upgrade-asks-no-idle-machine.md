# K150. `mayfly upgrade` does not ask a machine that runs no worker

**Found by** reading, and then staged by a model tester on real processes. The version rose while three machines of six had the old program. A node that was then started on one of those could not run, and the route served on its other two.

**Cause.** This is left of [OP4](op4-upgrade-beside-old-workers.md). Only running workers say which versions they have.

**Fix.** Each launcher [starts its installed program](../../internal/platform/launcher/program.go) with `MAYFLY_DESCRIBE`, and the library prints its machines and ends. A version is raised only if every launcher has answered that it has it.

**Cost.** Each `mayfly upgrade` starts the program once on each launcher. No version is raised while a launcher's machine is silent, until it is dead or drained, nor if the program takes over 12 s to start. Lambda's functions are not asked.

**Tests.** `admin.TestAnUpgradeWaitsForAMachineThatRunsNoWorker`, `launcher.TestALauncherSaysWhatItsInstalledProgramHas`.

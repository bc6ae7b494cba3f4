# Z16. Workers outlived `--lifetime` while their launcher hung

**Showed.** With a lifetime of 8 s and the launcher stopped, all ten workers still ran 25 s later. No answer was wrong.

**Found by** an independent tester, on real processes.

**Cause.** Only the launcher's timer ended a worker.

**Fix.** A worker that is still running a quarter of a second after its deadline kills itself. One that is paused as well does so when it wakes.
It cannot if the launchers have been told to hide the deadline, which only a test asks for.

**Cost.** Those workers kept their routes serving. A cluster whose launchers all hang now stops when its workers' lives end, as one without a keeper does ([L10](l10-no-keeper.md)), until a launcher goes on.

**Test.** `e2e.TestNoWorkerOutlivesItsLifetimeWhileItsLauncherHangs`. In the first case none of the ten is now left.

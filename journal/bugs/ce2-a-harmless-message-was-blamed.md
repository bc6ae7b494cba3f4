# CE2. Three quick deaths of a leader put a harmless message off for as long as it was old

**Found by** a model tester. A leg's route was down for 40 s, and the home's leader was killed four times, 1.5 s apart. Once all was well, the sale took 37 s more.

**Cause.** [BC1's fix](bc1-a-fatal-message-stopped-its-group.md) gave notice of every inherited message in a worker with several nodes, wherever its receiver ran. No leader lived the 2 s that acquit it.

**Fix.** A message needs a notice before it is sent only if this worker has had a node of its receiver. To ask for the receiver's leader would miss one that is elected just after the sending, as it may be after each crash.

**Cost.** A worker keeps its groups' names. If the receiver joins the worker after the sending, a fatal message ends one more.

**What is left.** Where the two do share a worker, and the receiver alone is down, three such deaths still look like the message's doing. `sim.TestAMessageForTheSameWorkerIsNotBlamedForQuickDeaths` is expected to fail.

**Tests.** `sim.TestAMessageForAnotherWorkerIsNotBlamedForQuickDeaths`, with a guard. The acquittal's guard now has `TestMessagesThatHaveOnlyWaitedInOneWorkerAreAcquitted`.

# DA3. At full launchers, the spare places were held by workers that no route waited for

**Found by** a model tester, who ran [TZ2](tz2-an-empty-disk-at-full-launchers.md)'s story with other dice. It failed with 3 sets of 40. It has not been run on real processes.

**Showed.** All shards restart, one of them empty, and the launchers have room for three workers a route and two more. Four routes of eight had no answer after 5 s.

**Cause.** Both spare places were held by fourth workers of routes whose lost record was in the fifth slot. A stopped crew had no worker to spare for its first five seconds, and those that served had only three.

**Fix.** The keeper notes every record that it could stand in for, staffed or not. A stopped crew that waits for another slot [spares such a worker](../../internal/keeper/plan/next.go), if a majority of such stay and no shard of its is dead.
It goes as any needed worker does: after a look at the records, and a confirmed write under its claim. These go after all other spares. The story now passes with 400 sets.

**Cost.** A crew that gives up such a worker waits for the keeper to stand in for it, though its own place may come sooner.

**Left.** In one of the three sets, the worker of a lost record took 3 s to notice that its shard had restarted, and its route's rejoin waited for it. That was not traced further.

**Tests.** `sim.TestAWorkerMakesRoomForTheOneThatItsCrewNeeds`, which failed with five sets of five and passes with 30, and a case of `plan.TestScripts`.

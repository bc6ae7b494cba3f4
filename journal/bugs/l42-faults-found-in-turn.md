# L42. Faults that were found one after another took over five seconds on a slow network

**Showed.** In the simulator's seed 2343566878004474 at `567fdcf`. In a route of three, the leader's shard and another worker's machine were cut off. The keeper lost every launcher, and every host sent 60 ms late.

**Found by** a soak.

**Cause.** The keeper took 1.3 s to miss the worker. Only then did it try its launchers, one timeout after another, and it asked for help only once one had failed. The keeper that took over could then pick the dead machine's launcher,
and held the launch back, since it counted the worker with the dead shard towards a majority.

**Fix.** As for [K5](k5-deaf-machines-and-a-storm.md), all launchers are tried at once, and a node with no shard counts for nothing. That left 292 of 1,000 seeds late, where 825 had been.
So a keeper also [asks for help](../../internal/keeper/cover.go) once most launchers have owed it an answer for 0.3 s. Another covers for it only if it has had an answer within the last 0.3 s, where 0.9 s did, so a launcher that hangs for all starts no takeover.
None of 2,000 seeds is late now, and the longest takes 4.8 s.

**Cost.** A launcher that ignores one keeper for 0.3 s, and answers another, has both staff the same crews for two seconds. Their launches carry the same bids.

**Test.** `sim.TestARouteOutlastsFaultsThatAreFoundInTurn`, `keeper.TestALauncherThatHangsForEveryKeeperHasNoneCoveredFor`.

# A3. A machine that knew better was not asked, not waited for, or outvoted

**Showed.** The machines with shards were reverted while the keepers' stayed up (330 of 620 holds lost). The one seed that knew started ten seconds late (348 of 651), or a seed that had been
paused vouched in its place (340 of 639). Or the shards had restarted 64 times since the snapshots, and the seeds that objected were outvoted (218 of 492).
An earlier check had found the first with ten machines, and the last with 68 restarts.

**Found by** the first search of `52f117e`.

**Cause.** Only seeds were witnesses, and they go back with their own shards. A disk did without one of them after 3 s, or at once if another had news at first hand.

**Fix.** The keepers' machines are witnesses. If a seed is silent and the shard's own machine has restarted, the shard starts only if every route can spare it.
A history that has outrun the disk is not outvoted. The shard says for whom it waits, which route needs it, and what to do. See also [T2](t2-a-dead-keepers-machine.md).

**Cost.** After a full stop, a dead seed must be started, empty if need be. With eight shards, all 8 routes waited for it, where 5 did. With two of eight machines dead and the rest restarted
in turn, 7 routes of 8 stopped, where 3 did: one route that cannot spare a shard keeps the whole shard down.

**Test.** In `progress`: `TestAFrontMachineIsAWitnessOfEveryShard`, `TestADiskWaitsForTheOneSeedThatKnowsBetter` and `TestOldFoldersDoNotOutvoteASeedThatHasSeenManyRestarts`.
Each also checks that the newest disk loses nothing when it is back. `TestHowManySeedsADiskWaitsFor` tested the function that has gone, and now tests the rule that took its place.

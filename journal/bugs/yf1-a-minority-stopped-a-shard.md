# YF1 to YF3. A minority stopped a shard, and two kinds of machine counted that should not

**Found by** a model tester, in [the panels](../decisions/marks.md) before they were released.

**YF1.** Above twelve machines the panel was the circle, of which four had to save each mark. With three seeds and 37 launchers, five dead launchers stopped a shard.
Any fixed few can all be in a minority. So the panel now has every machine, up to 64. A larger cluster has the panel of 0.3.0, and no proof.

**YF2.** Four machines with only launchers could save a mark, and no disk waits for those. One machine that went back whole then served its old disk while they were silent, though every seed answered.
Now one of those that save it must be a seed, or have a keeper or a gateway, as in 0.3.0.

**YF3.** A seed with an emptied folder inherits a history from the others, and then counted in a proof. It now notes that the history is inherited, until the shard itself has spoken.

**Tests.** `witness/minority_test.go`, `rollback.TestMachinesOutsideTheCircleSaveMarksWhileMostOfItIsDead` and `rollback.TestOneMachineThatADiskWaitsForSavesEachMark`.

# ZL4. At full launchers, a drain waited and gave no reason

**Found by** a model tester, who repeated [TZ4](tz4-whole-crews-keep-the-catalog-out.md)'s drain on real processes. With two of five launchers stopped, three of eight records were left after 50 s, and neither `drain` nor the API said why.

**Cause.** A move ends when its new record has rejoined, which takes a worker. At full launchers a crew that serves gets none beyond its majority.

**Fix.** The drain and `status` [say so](../../internal/keeper/disks/plan.go), with the remedy. On real processes, a drain that had waited 25 s with that message ended 3 s after the launchers were started again.
It still waits. To let it take a spare worker's place, the order of places would need a rank that takes from others, and yet stands beneath every stopped crew. That was not built.

**Tests.** `disks.TestADrainSaysThatItWaitsForAPlace` and `keeper.TestAKeeperKnowsWhichSlotsAreKeptOut`.

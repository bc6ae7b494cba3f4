# MV17. A joined machine kept old settings once its contact had left

**Found by** a model tester, on real processes. The machine went on trusting disks after `trust-disks-after` had been taken out of the file.

**Cause.** Its settings came only from the one address in `--join`.

**Fix.** Those that act on every route are now [in the catalog](xc6-settings-that-differ.md). For the rest, such as `worker` and `lifetime`, a machine whose contact is dead or gone asks the seeds, and believes one that has a cluster file.

**Cost.** Such a machine starts up to 0.2 s later while a seed is silent.

**Tests.** `TestAMachineThatIsOutOfDateTrimsNoLogAndTrustsNoDisk`, `TestSettingsThatOneMachineChangesAreTheClusters`.

# MV3. `--trust-disks-after` never acted once the first seeds had been replaced

**Found by** a model tester, on real processes. Routes were still down after 60 s, with a wait of 5 s.

**Cause.** `up` began that watch, and the one that keeps routes packed, only if it had a keeper when it started.

**Fix.** Both now start and stop with each change to the list of machines, which also brings [the wait](xc6-settings-that-differ.md).

**Cost.** None.

**Tests.** `TestSettingsThatOneMachineChangesAreTheClusters`, in which only machines that were never restarted can trust the disks.

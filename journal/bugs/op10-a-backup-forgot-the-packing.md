# OP10. A backup forgot a change of `--nodes-per-worker`

**Found by** a model tester, on real processes. Six routes had 30 workers, and 5 after a restore.

**Cause.** The backup took the number from its own machine's flag.

**Fix.** The seeds repeat the catalog's packing in [the list of machines](xc6-settings-that-differ.md). Every machine's card follows that, so a backup has it while the catalog is down. Keepers size the crews of routes that sleep by it too.

**Cost.** One more read of the catalog a second, by each seed. A backup that begins within about two seconds of a change may have the old number.

**Tests.** `TestSettingsThatOneMachineChangesAreTheClusters`.

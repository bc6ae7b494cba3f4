# MV15. A healing ended all sleep

**Found by** a model tester, on real processes. Only the machines with keepers had `--idle-after`. Another became a seed, and every route woke for good.

**Cause.** Its new keeper went by its own flags.

**Fix.** The setting is now [in the catalog](xc6-settings-that-differ.md), where a value that was given overrules a default.

**Cost.** As there.

**Tests.** `TestAChangeOnAnyOneMachineIsTheClusters`.

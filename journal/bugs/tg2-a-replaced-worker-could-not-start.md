# TG2. A worker program that was replaced in the data folder could not start

**Found by** a model tester, on real processes. Every start failed with `permission denied`.

**Cause.** K142's veil allows the program's file, and not its name. It was renewed only when a folder above a hidden path changed.

**Fix.** It is also renewed when the program is another file.

**Cost.** One `stat` for each start.

**Test.** `TestAVeilIsRenewedWhenItsProgramIsReplacedInAHiddenFolder`.

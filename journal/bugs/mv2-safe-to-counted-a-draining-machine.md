# MV2. `safe-to stop` counted on a machine that was being drained

**Found by** a model tester, on real processes. It let the last gateway that was to stay go.

**Cause.** `checkServers` counted every server that worked.

**Fix.** It counts none of a draining machine, by the list that it has just read from the catalog. A first fix went by the machine's own copy, which lags by a second, and the tester's script still showed the bug.

**Cost.** None.

**Test.** `TestNoServerOfADrainingMachineIsCountedOn`.

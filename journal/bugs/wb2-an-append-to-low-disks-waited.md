# WB2. An append to low disks waited 10 s for its refusal

**Found by** [a model tester](../measurements/backups-and-low-disks-independent-check.md). No release had this.

**Cause.** The gateway repeats an append while its group is busy, since the protocol's stock producer gives up at a 429. A leader's refusal for want of room looked the same.

**Fix.** A leader most of whose disks are low says so in its verdict. The gateway then answers at once, and its 429 names the disks, for bookings too.
Where a missing node makes up that majority, it still waits: one low disk must not turn the death of two workers into a 429.

**Tests.** `streamapi.TestAnAppendToLowDisksIsRefusedAtOnce` and `sim.TestARefusalNamesLowDisksOnlyIfMostAre`.

# OP2. A deleted stream was never erased if its last fork expired

**Found by** a model tester, on real processes. Its bytes were in each new backup after four minutes, with a retention of 5 s.

**Cause.** Only a gateway swept, and only a group that it was calling anyway.

**Fix.** The `up` of each machine with a keeper [sweeps](../../internal/streams/upkeep/sweep.go) every 2 s, and gateways' calls prompt no sweep. A sweep that has failed for 15 s is in `mayfly status`.
It passes a sleeper by, and its question keeps no group awake. A group with chores has a timer every 4 s, which wakes it and keeps it awake until they are done.

**Cost.** Four small reads a second, and one of the catalog, from each such machine. Where groups sleep, each read is preceded by a question to the keepers.

**Tests.** `TestAForksExpiryFreesItsDeletedSource`, `TestASweepThatKeepsFailingSaysWhy`, `TestSleepingStreamsAreSweptAndSleepOn`, `TestStatusShowsASweepThatFails`.

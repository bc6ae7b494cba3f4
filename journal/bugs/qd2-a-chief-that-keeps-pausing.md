# QD2. A chief that keeps pausing slows every write (open)

**Showed.** `scripts/peak.sh slow-front` stops a machine in front for 60 ms in every 80. Write p50 was then 142 ms and p99 363, in one run. Before censuses overlapped they were 66 and 139.

**Cause.** Not traced on real processes. That machine is probably the first chief. A shard leaves a chief only if it is silent, or all its answers have been slow. The chief may also take its own pauses for the others' slowness, and so space its censuses.

**Fix.** None. A shard could add up the delays of its petitions, but must not leave a chief in an overload.

**Test.** `rollback.TestAChiefThatKeepsPausingTakesNoCensus` is expected to fail.

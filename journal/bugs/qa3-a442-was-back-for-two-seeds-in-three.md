# QA3. A442 was back, for two seeds in three

**Showed** when an unrelated change shifted the simulator's seeds. [A442](a442-a-gap-before-the-verdict.md)'s test passed with its own five, and failed with 66 of the first 100.

**Cause.** With all its nodes on one machine, a leader asks the shards the time before it writes. So no node made a call that counts on its link. The dead links were noticed only at the next tick, and had not stalled by the time of the gap.

**Fix.** An idle node that a group client searches tests its claim at once, in place of at its next tick. None of 60 seeds fails.

**What failed.** We first counted the calls for the time on the leader's links. It was then moved a second before its followers, and 2 of 200 seeds of another story were late.

**Test.** `sim.TestACrewIsMovedInTimeAcrossAGapInItsMail`, unchanged.

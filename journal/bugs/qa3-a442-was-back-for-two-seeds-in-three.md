# QA3. A442 was back, for two seeds in three

**Showed** when an unrelated change shifted the simulator's seeds. [A442](a442-a-gap-before-the-verdict.md)'s test passed with its own five, and failed with 66 of the first 100.

**Cause.** With all its nodes on one machine, a leader asks the shards the time before it writes. Those calls did not count on its links, and its idle followers made none. So the dead links were noticed only at the next tick, and had not stalled by the time of the gap.

**Fix.** A call for the time counts on its link. A link that one worker of a crew saw stall before a gap is not excused for the others on that machine. None of 60 seeds fails.

**Test.** `sim.TestACrewIsMovedInTimeAcrossAGapInItsMail`, unchanged.

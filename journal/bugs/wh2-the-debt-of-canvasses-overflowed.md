# WH2. The debt of canvasses overflowed in the largest clusters

**Found by** [a model tester](../measurements/closing-reading-of-testers-fixes.md), by reading. No release had this.

**Cause.** [WF1](wf1-a-lost-zone-held-up-claims-and-votes.md)'s fix multiplied two durations. Beyond about 6,000 machines that overflowed, so part of the debt was forgotten, and canvasses came too often. No answer depends on their pace.

**Fix.** Whole canvasses and the remainder are converted apart. Smaller clusters get the same numbers as before.

**Test.** `rollback.TestTheDebtOfTheLargestCanvassesIsKept`.

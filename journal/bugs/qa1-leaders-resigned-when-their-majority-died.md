# QA1. Leaders resigned as soon as their majority died

**Showed** in a trace of a storm that killed three of a crew's five workers: 174 of the 569 routes that had an election had a leader that lived. Each lost its state, and a survivor that was already the bottleneck replayed it again.

**Cause.** A leader resigns when it has not heard a majority for 2.2 s. A peer that the keeper had called dead counted as never heard, so the leader resigned at its next tick.

**Fix.** The news of a death counts as news. The leader waits the same 2.2 s for the successors.

**Test.** `sim.TestALeaderWaitsForTheSuccessorsOfItsMajority`.

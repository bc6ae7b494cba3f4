# QM2. One long replay held up all of its worker's other routes

**Showed** in a review of [the replays' order](../decisions/after-a-death.md), and then in the simulator. No release had it.

**Cause.** The busiest route's replay ran until it was done. A leader keeps a replay under half a second by its own stopwatch, but the next worker's program may be slower, or its snapshot older.
Beside one replay of 8 s, three routes whose own took no time had no answer. Their watchdogs excused the wait, so no other node would have taken over.

**Fix.** Ranks count for the first second of a backlog. From then on the replays take turns, as they used to. A death at the peak is over well within that second.

**What failed.** We first let looking ahead take turns too. That doubled a slow machine's replay, and `sim.TestAFewQuickCallsKeepNoReplayOnASlowShard` missed its 5 s.

**Test.** `sim.TestALongReplayHoldsUpNoOtherRoutes`.

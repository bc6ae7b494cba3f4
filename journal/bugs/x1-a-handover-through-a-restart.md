# X1. A leader whose shard restarted during its handover never left

**Showed.** In the simulator, its successor waited for a node that did not come.

**Found by:** not recorded.

**Cause.** A node claims again in place when its shard restarts. It then forgot that it had been asked to hand over, and its worker does not ask twice.

**Fix.** A node that is handing over stops instead, as a crash would, and its successor claims.

**Cost.** None.

**Test.** `sim.TestBound/retirement_through_a_restart`.

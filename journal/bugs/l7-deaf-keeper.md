# L7. A keeper that was heard, and heard nothing, kept its routes and did nothing for them

**Showed.** In two of the first 2,000 seeds in which faults stay on keepers.

**Found by** the simulator.

**Cause.** It stood back, since it did not hear its own letters, but went on announcing itself. So the others left it its buckets.

**Fix.** Its `Alive` says that it is deaf, and the others then do not count it.

**Cost.** One more member of `Alive`.

**Test.** `sim.TestAKeeperWithDeadLinksHoldsUpNoRoute`, "from the mailbox servers".

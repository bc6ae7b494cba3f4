# U7. A tie of clocks stops a route's writes

This is open on Lambda, and where two wrong clocks face two right ones.

**Showed.** In the simulator, a three-node route with one dead shard and one clock a minute behind answered no write for as long as that lasted.

**Cause.** Two clocks are left, and they disagree. A gateway agrees with the later one, but it may be on that very machine. To believe the two would let one machine expire every hold.

**Fix.** A launcher whose clock the seeds outvote now gives up its workers ([U1](u1-one-wrong-clock.md)), and their successors on other machines agree. Lambda has
no launcher, so there the tie lasts until the node is back or the worker is replaced. Nor is a launcher outvoted by two
machines if a fourth agrees with it. Nothing is lost.

**Cost.** None beyond U1's.

**Test.** `sim.TestOneWrongClockOfTheTwoThatAreLeftStopsNoWrite` is expected to fail.

# U7. A tie of clocks stops a route's writes

This is open on Lambda, and where too few right clocks are up to vouch for a launcher.

**Showed.** In the simulator, a three-node route with one dead shard and one clock a minute behind answered no write for as long as that lasted.

**Cause.** Two clocks are left, and they disagree. A gateway agrees with the later one, but it may be on that very machine. To believe the two would let one machine expire every hold.

**Fix.** A launcher whose clock the seeds outvote now gives up its workers ([U1](u1-one-wrong-clock.md)), and their successors on other machines agree. Lambda has
no launcher, so there the tie lasts until the node is back or the worker is replaced. Nor does a launcher start while fewer than three clocks
agree with it, or go on when two have drifted from two ([P8](p8-two-vouch-for-each-other.md)). Nothing is lost.

**Cost.** None beyond U1's and P8's.

**Test.** `sim.TestOneWrongClockOfTheTwoThatAreLeftStopsNoWrite` is expected to fail.

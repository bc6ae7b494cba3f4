# U7. A tie of clocks stops a route's writes

This is open where the clocks that are up cannot say which of them is right.

**Showed.** In the simulator, a three-node route with one dead shard and one clock a minute behind answered no write for as long as that lasted.

**Cause.** Two clocks are left, and they disagree. A gateway agrees with the later one, but it may be on that very machine. To believe the two would let one machine expire every hold.

**Fix.** A launcher whose clock the seeds outvote gives up its workers ([U1](u1-one-wrong-clock.md)), and their successors on other machines agree. Lambda has no launcher. There each worker now names a machine of its own,
and a gateway that is known to be on a third machine ends the tie. A library client names no machine, so its writes still wait.

**What is left.** Besides that, no launcher starts while fewer than three clocks agree with it, and none goes on in a tie that may have come by drift ([P8](p8-two-vouch-for-each-other.md), [U12](u12-two-of-three-drift.md)). Nothing is lost.

Writes cannot go on with the time standing still. Let two sides read T and T + 60 s. Either may be right, and everything that the programs can read is the same.

- If the earlier is right, a stamp over T + 2 s ends holds early.
- If the later is right, a hold for 30 s that is stamped T has expired before it is answered. Its seat goes to the next customer as soon as the tie ends. `at` is a minute off, and reads show holds that should have ended.

So any stamp is wrong in one of the two histories, and only waiting is right in both. Each sale, too, must be stamped, and must be refused if its hold has ended.

**Cost.** None beyond U1's, P8's and U12's.

**Test.** `sim.TestAGatewayOnAThirdMachineEndsATieOfTwoClocks` and `node.TestACourierMovesTheTimeOnOnlyFromAThirdMachine`. `sim.TestOneWrongClockOfTheTwoThatAreLeftStopsNoWrite` and `timecheck.TestOneClockOfThreeThatDriftsStopsNeitherOfTheOthers` are expected to fail.

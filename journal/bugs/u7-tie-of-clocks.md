# U7. A tie of clocks stops a route's writes

This is open where the clocks that are up cannot say which of them is right.

**Showed.** In the simulator, a three-node route with one dead shard and one clock a minute behind answered no write for as long as that lasted.

**Found by** the first search of `52f117e`, in [what the documents admitted](../decisions/admitted-limits.md).

**Cause.** Two clocks are left, and they disagree. A gateway agrees with the later one, but it may be on that very machine. To believe the two would let one machine expire every hold.

**Fix.** A launcher whose clock the seeds outvote gives up its workers ([U1](u1-one-wrong-clock.md)), and their successors on other machines agree. Lambda has no launcher. There each worker now names a machine of its own,
and a gateway that is known to be on a third machine ends the tie. A library client names no machine, so its writes still wait.

**What is left.** Besides that, no launcher starts while fewer than three clocks agree with it, and none goes on in a tie that may have come by drift ([P8](p8-two-vouch-for-each-other.md), [U12](u12-two-of-three-drift.md)). Nothing is lost.

Writes cannot go on with the time standing still. Let two sides read T and T + 60 s. Either may be right, and everything that the programs can read is the same.

- If the earlier is right, a stamp over T + 2 s ends holds early.
- If the later is right, a hold for 30 s that is stamped T has expired before it is answered. Its seat goes to the next customer as soon as the tie ends. `at` is a minute off, and reads show holds that should have ended.

So any stamp is wrong in one of the two histories, and only waiting is right in both. Each sale, too, must be stamped, and must be refused if its hold has ended.

[U40's doubted stamps](u40-only-frozen-machines-are-heard.md#the-hold-lasts-its-time) would let the route go by the earlier clock, and cut no hold short. But `at` would be a minute off in the second history, and reads would show holds that have ended.
U40 does that only where nothing shows that the time may be wrong. Here a clock does, so the route waits.

**An attempt to keep the reads.** U12's fix ends every worker in such a tie, so reads wait too. We built a mode in which the two machines that agree run workers that know no time: they stamp nothing, and their clocks count for no peer.
It has to be so for their peers too, or a leader under a stalled launcher would take them for a second machine. Older programs, which would stamp, refuse to start in it.
On real processes, with six routes, two machines of five were killed and a third's clock leapt by 2 s. The answers within 2 s, over 19 s of the tie:

| | reads of a sailing with no hold | reads of one with a hold | writes |
|---|---|---|---|
| as it is | 0 of 54 | 0 of 54 | 0 of 54 |
| the attempt | 228 of 228 | 0 of 55 | 0 of 55 |
| as it is, with a sixth machine that has only a launcher | 228 of 228 | 228 of 228 | 228 of 228 |
| the attempt, likewise | 152 of 167 | 0 of 54 | 0 of 54 |

It is not in. It wins only reads that do not depend on the time, and it stops writes that now go on: its workers keep their places, where now they move to a machine whose clock is vouched for.
To use the mode only where no such machine can exist was not built. One machine cannot be sure of that, since another may reach or remember clocks that it does not.

**Cost.** None beyond U1's, P8's and U12's.

**Test.** `sim.TestAGatewayOnAThirdMachineEndsATieOfTwoClocks` and `node.TestACourierMovesTheTimeOnOnlyFromAThirdMachine`. `sim.TestOneWrongClockOfTheTwoThatAreLeftStopsNoWrite` and `timecheck.TestOneClockOfThreeThatDriftsStopsNeitherOfTheOthers` are expected to fail.

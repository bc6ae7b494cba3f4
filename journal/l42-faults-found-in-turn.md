# L42. Faults that are found one after another take over five seconds on a slow network (open)

**Showed.** In the simulator's seed 2343566878004474 at `567fdcf`. In a route of three, the leader's shard and another worker's machine were cut off. The keeper lost every launcher, and every host sent 60 ms late.

**Cause.** The keeper took 1.3 s to miss the worker. Only then did it try its launchers, and another keeper took over 1.5 s later. The launch took 0.6 s, the new worker's start and the election 1.2 s, and the first commit 0.4 s.
It is not new: the test's twenty seeds take 4.5 to 5.9 s at `e938bad`, and 4.8 to 5.7 s now.

**Fix.** None was built. No step is wasted. The two long ones are the waits that tell a dead worker or launcher from a slow one, and a keeper would have to keep testing its launchers to have them overlap.

**Cost.** Delay only.

**Test.** `sim.TestARouteOutlastsFaultsThatAreFoundInTurn` is expected to fail.

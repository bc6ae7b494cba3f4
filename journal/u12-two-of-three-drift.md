# U12. Two clocks that drift off together expire holds early, if only three machines are up

This is open. It is what is left of [P8](p8-two-vouch-for-each-other.md).

**Showed.** In the simulator, a route on two machines whose clocks ran 30% fast ended a hold for a minute within 50 s. It was not tried on real processes.

**Cause.** The two outvote the third machine, which gives up its workers. They get no verdict themselves and have seen no leap, so their last verdict stands.

**Fix.** None. Each machine reads the same as if the third alone had drifted the other way, and then writes must go on.

**Cost.** None.

**Test.** `sim.TestTwoOfThreeMachinesThatDriftAlikeExpireNoHold` is expected to fail.

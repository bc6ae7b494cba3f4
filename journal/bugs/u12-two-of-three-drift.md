# U12. Two clocks that drifted off together expired holds early, if only three machines were up

It was what was left of [P8](p8-two-vouch-for-each-other.md).

**Showed.** In the simulator, a route on two machines whose clocks ran 30% fast ended a hold for a minute within 50 s. It was not tried on real processes.

**Found by:** not recorded.

**Cause.** The two outvoted the third machine, which gave up its workers. They got no verdict themselves and had seen no leap, so their last verdict stood.

**Fix.** It was held that no program can tell. That is so: rates of 1.3, 1.3 and 1 read the same as 1, 1 and 0.77. But it does not follow that writes must go on, and to refuse is safe in both histories.
So such a tie now [goes against](../../internal/daemon/timecheck/timecheck.go) the two as well, as two against two already did. Two cases can be told, and there the two go on:

- The third was already off when three clocks last vouched for this one.
- It is further off than clocks can have drifted since then, so it has leapt. That bound grows with the time, which also finds a drift from while the third was away.

To go on by the slowest clock would not do. If that is the wrong one, holds are stamped behind, and end early once it is outvoted.

**Cost.** With two of five machines down and no other keeper's or gateway's, one clock that drifts 1.5 s off, or leaps by under 5 s, stops every worker, until it is set or a fourth machine is back ([U7](u7-tie-of-clocks.md)).

**Test.** `timecheck.TestTwoOfThreeMachinesThatDriftAlikeExpireNoHold`, `TestADriftThatNobodySawIsFoundWhenTheThirdMachineIsBack` and `TestAThirdClockThatMustBeTheWrongOneStopsNeitherOfTheOthers`. The first replaces the simulator's test of that name, which had no launcher and no third clock.

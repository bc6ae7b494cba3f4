# P5. A crew that had started on one machine stayed there

**Showed.** After every launcher had been killed at once, all five workers of a crew were started on one machine. When that machine lost its shards
20 s later, a route decided no write for 6.8 s.

**Found by:** not recorded.

**Cause.** Workers go to the launchers that are up, and nothing spread them again before the end of their lives.

**Fix.** A worker that is on one host with most of its crew [retires early](../../internal/keeper/relocate.go), once a host in good standing has fewer.
Retirements go one at a time, and none starts for this while the group is down.

**Cost.** Up to three handovers for each such crew. A host that has been blamed is waited for until its score has faded, which takes minutes.

**Test.** `keeper.TestCrewsThatStartedOnOneHostAreSpreadAgain`.

# L26. With O11's fix, routes stayed down when there was room again for a majority of each

**Showed.** In the simulator, ten routes lost most of their workers, and the launchers were full for 12 s. Then there was room for 30 workers. Six or seven routes served, and the others were still down 30 s later. Before [O11](o11-no-room-for-all.md)'s fix all ten came back.

**Found by:** not recorded.

**Cause.** A crew that had been set aside came last in the queue, behind the fourth and fifth workers of crews that served. And the keeper took every crew to need all five, though their records were trusted.

**Fix.** The workers that such a crew needs for its majority come before those that another can do without. A crew [lacks all five](../../internal/keeper/room.go) only if one of its workers reports a suspect record.

**Cost.** While there is no room for all, routes that serve come down to three workers as the others end, and so pause whenever one more does. More routes serve: 13 or 14 of twenty with room for 50 workers, against ten.

**Test.** `sim.TestEveryRouteGetsItsMajorityBeforeAnyGetsMore`.

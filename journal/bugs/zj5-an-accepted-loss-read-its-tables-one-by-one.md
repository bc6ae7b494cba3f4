# ZJ5. An accepted loss read its route's tables one by one

**Found by** seed 35 of `sim.TestSeedsWithJourneys/eras`, after another fix had shifted it: "a succession is unfinished after 30s without faults". Seed 256 with messages had shown the same, and had not been traced.

**Cause.** Before a log is chosen, a census looks for every table of its snapshot. It waited for each before it asked for the next. At the simulator's smallest scale that route had about 1,900, which took 39 s. A real route's tables are far larger, but it pays a round trip for each too.

**Fix.** Up to 16 are sought at a time, within the 4 MiB that the gate already sets aside for a census. That seed's succession takes 6.3 s.

**Test.** `rsm.TestACensusLooksForSeveralTablesAtATime`.

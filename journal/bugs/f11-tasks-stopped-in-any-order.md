# F11. A simulation did not replay, because tasks stopped in any order

**Showed.** `sim.TestReplay` failed on seed 45, once a change to the nodes had given that seed another course. Two lines of a dying keeper's log had changed places.

**Cause.** `task.Pool.Stop` went through a map.

**Fix.** Tasks stop in the order in which they began.

**Test.** `task.TestTasksStopInTheOrderInWhichTheyBegan`.

# L30. With O11's fix, workers that woke from a pause were sent away

**Showed.** In the simulator, ten routes served with four workers each, and the launchers had no room for more. All were paused, and woke between 9 and 14 s later. The keeper sent 13 away, and a route stayed down.
Before [O11](o11-no-room-for-all.md)'s fix such a pause cost no route.

**Found by:** not recorded.

**Cause.** The shortage had lasted its five seconds during the pause. A crew of which one or two had woken looked stuck, and others took its places.

**Fix.** The five seconds [begin again](../../internal/keeper/worker.go) whenever a worker that was given up answers.

**Cost.** Workers that keep falling silent and coming back put off O11's remedy. If the rest sleep for five seconds more, those that have woken are still sent away, and [L31](l31-places-of-no-use.md) could follow until it was fixed.

**Test.** `sim.TestRoutesThatFitWithFewerWorkersKeepThem`.

# U21. Routes stopped while the `up`s of their launchers were paused

The fix for [N5](n5-only-clock.md) caused it.

**Showed.** On real processes, with five machines that had only a launcher, and lives of 10 s. Those five `up`s were paused. After 15 s a route sold nothing until they went on. `e938bad` had no gap.

**Found by:** not recorded.

**Cause.** A launcher whose word on the clock was over 10 s old started no worker at all, though a route on five machines checks its own clocks. And under such a word a leader left for good if it had
once been without the time, as it is for a moment when one peer has answered and the next has not.

**Fix.** Such a launcher [starts](../../internal/platform/launcher/clock.go) a worker unless it runs another node of the same route, or the route has only one. So a route that has left it still goes elsewhere.
A leader leaves only for a tie among a quorum of nodes, and stays if that ends.

**Cost.** None beyond N5's. A route of one node still needs a launcher whose `up` runs.

**Test.** `launcher.TestALauncherWhoseWordIsOldStartsOnlyOneNodeOfARoute` and `node.TestAnOldWordStrandsOnlyANodeThatCannotDoWithoutIt`.

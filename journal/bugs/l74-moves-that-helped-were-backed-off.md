# L74. The last worker was left on a bad machine, since the others had been moved

**Found by** the simulator, in seed 932, once other fixes had changed that seed's course. Four of a route's workers were on a machine that had lost one shard. Three shards then restarted, so every worker needed every record. The route had no answer in 5 s.

**Cause.** A crew's moves are spaced out after two that did not help, but the keeper counted every move. Three had left that machine, and so the fourth had to wait.

**Fix.** A worker with a dead link that follows the last one off the same host does not count, unless it was itself moved there.

**Cost.** If the fault lies with every host, a crew that shares one makes up to four more moves before it slows down.

**Tests.** `keeper.TestOnlyMovesThatMayNotHaveHelpedAreSpacedOut`, and that seed in `sim.TestSeeds`. A story that we wrote passed without the fix too, and was dropped.

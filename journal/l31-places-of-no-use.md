# L31. At full launchers, a route can stay down while others have workers to spare (open)

**Showed.** In the simulator, a shard was dead and all the workers of ten routes died. With room for 30 workers, six routes were still down 15 s later. With room for 40 or 45, one was in some seeds, and with 50 none.
Before [O11](o11-no-room-for-all.md)'s fix it was much the same.

**Cause.** The keeper counts a worker towards a majority even if its shard is dead. By the time that it knows better, the places have gone, some to the fourth and fifth workers of routes that serve. It never sends those away.

**Fix.** None was built. The keeper could send away workers that a route can do without, or that have no shard. But a wrong guess stops a route that serves, as [L25](l25-workers-sent-away.md) and [L30](l30-woken-and-sent-away.md) did,
and a cluster that has room for all its workers does not have this bug.

**Cost.** None.

**Test.** `sim.TestTheRoutesFitBesideADeadShard` is expected to fail.

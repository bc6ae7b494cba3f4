# L43. A keeper that takes over is three seconds late to move a worker with a dead link (open)

**Showed.** In the simulator's seed 4481171732274414 at `a14377c`. The worker of a route of one node lost its link to its shard, just as its keeper stopped getting mail. A write had no answer after five seconds.

**Cause.** A keeper blames a link only if it has seen the shard well for all but 1.2 s of the link's silence, or for 3 s. The next keeper took over after 1.7 s and only then began to probe,
so it had to wait the whole 3 s, and then for the worker's next report. It is not new: 19 of the test's twenty seeds take 5.2 to 6 s, at `e938bad` as now. A keeper that is already probing that shard takes 2 s.

**Fix.** None was built, for want of time. That wait is what keeps a shard's return from moving all its workers. Judging again when the 3 s end, and not at the next report, would save up to a second.

**Cost.** Delay only.

**Test.** `sim.TestADeadLinkIsSoonFoundAfterATakeover` is expected to fail.

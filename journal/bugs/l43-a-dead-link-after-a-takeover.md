# L43. A keeper that took over was three seconds late to move a worker with a dead link

**Showed.** In the simulator's seed 4481171732274414 at `a14377c`. The worker of a route of one node lost its link to its shard, just as its keeper stopped getting mail. A write had no answer after five seconds.

**Found by** a soak.

**Cause.** A keeper blames a link only if it has seen the shard well for all but 1.2 s of the link's silence, or for 3 s. The next keeper took over after 1.7 s and only then began to probe,
so it had to wait the whole 3 s, and then for the worker's next report.

**Fix.** A keeper begins to probe the shards when another says that it is deaf, which is before the takeover. And it asks for a report when the 3 s end. The waits themselves are as long as before.
Of the test's first 1,000 seeds 844 were late, and now the longest takes 2.5 s. If the link dies up to 1.5 s before the keeper fails, the longest of 2,000 takes 4.7 s.

The same wait came when the first keeper had lost its launchers, which it found out only by trying to move the worker. It now tests them as soon as a link is in doubt, and the others begin to probe when it complains.
In 20 seeds that took up to 6.1 s, with 14 late. The first change alone gave up to 4.9 s, the second alone 6.1, and both 2.1.

**Cost.** About ten reads of each shard from each keeper when one goes deaf. A worker that is slow to find that its shard is back is moved after 3 s, where it had up to 4.

**Test.** `sim.TestADeadLinkIsSoonFoundAfterATakeover`, `TestADeadLinkIsSoonFoundByAKeeperThatCovers`, `TestADeadLinkIsBlamedAsSoonAsItsShardHasBeenWatched`.

# S30. A route's founding passed for a restart of its shards

**Showed.** `e2e.TestShardsRestartWhileASeedIsDead` stayed down. A shard that restarted once, soon after the founding, rejoined after 2.8 s in four runs of four. It had taken 0.4 to 2.5 s.
Meanwhile the route served from its other three records, so the test restarted the next shard, which made it [L3](l3-restart-beside-a-dead-shard.md).

**Cause.** [S16's fix](s16-two-elections-thrown-away.md) took any suspect record for the mark of a restart. A new route's records are suspect too, so the first real restart counted as a crash loop.

**Fix.** A record that is only provisioned counts no restart. The rejoin took 0.5 to 1.8 s in four runs.

**Cost.** None.

**Test.** `sim.TestAGroupsFirstRejoinIsNoRestart`.

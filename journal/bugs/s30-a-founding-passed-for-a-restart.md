# S30. A route's founding passed for a restart of its shards

**Showed.** `e2e.TestShardsRestartWhileASeedIsDead` stayed down. A shard that restarted once, soon after the founding, rejoined after 2.8 s in four runs of four. It had taken 0.4 to 2.5 s.
Meanwhile the route served from its other three records, so the test restarted the next shard, which made it [L3](l3-restart-beside-a-dead-shard.md).

**Found by** a test that failed, on real processes.

**Cause.** [S16's fix](s16-two-elections-thrown-away.md) took any suspect record for the mark of a restart. A new route's records are suspect too, so the first real restart counted as a crash loop.

**Fix.** A record that is only provisioned counts no restart. The rejoin took 0.5 to 1.8 s in four runs.

**Cost.** None.

**Test.** `sim.TestAGroupsFirstRejoinIsNoRestart`.

**The end-to-end test had a race of its own.** It restarted the second shard once ten more seats were held, which the other three records can do alone. With this fix the first had rejoined only 0.1 to 0.5 s earlier as a rule, and
on busy cores one run of 24 stayed down. When the first shard was paused for a second as it started, four runs of six did. The test now also waits until that shard's records have rejoined, and passed six of six with the pause.
Its faults, its load and its limits are as they were.

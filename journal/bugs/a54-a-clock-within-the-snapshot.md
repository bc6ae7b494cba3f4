# A54. With A39's fix, shards that went back together answered by each other's clocks

**Showed.** By reading [A39](a39-slow-clocks.md)'s fix, and then in a test. The clocks of all five machines with shards went back. Four machines without shards had been kept out of the snapshot, as the README advises,
and took 0.15 s to answer. An old disk served.

**Found by** reading. The reader is not recorded.

**Cause.** A shard's fourth clock was always that of another shard's machine, and was read after 30 ms. To a machine that has just been resumed, those outside its snapshot are apt to seem slow, since its connections to them are stale.

**Fix.** That clock is taken only if each of the four has been slow to answer `up` within the last ten seconds. Shards now [ask every machine](a19-hidden-pause.md), and [keep this rule](a81-only-the-clocks-tell.md) in another form.

**Cost.** When all four fall slow or hang at once, calls wait about a second, as they did before A39's fix. In A39's case two routes took 298 holds in 8 s in place of 369, and the longest gap was 0.9 s in place of 0.11.
When the four hung, it was 1.1 s in place of 0.06. Each is one run.

**Test.** `progress.TestAMachineGoesBackWithItsMemoryAndItsClocks`, of which one case failed without the fix. `TestAShardHardlyWaitsForMachinesThatHaveBeenSlow` replaces a test in which the four hung without warning.
That demanded the very answer that is unsafe, since the shard cannot tell the two apart.

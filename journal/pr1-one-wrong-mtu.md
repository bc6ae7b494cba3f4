# PR1. One machine of five with a wrong MTU stopped every route

**Found by** a model tester, on real processes. One machine lost its packets of over 1,280 or 1,400 bytes, under holds with 1 KB of details. All routes stopped together for up to 7.1 s, in four runs of seven. When it lost all its packets, the longest gap was 1.8 s.

**Cause.** [The keeper's probe](../internal/keeper/probe.go) of a shard is short, and gets through. So it [blames the sound machines](../internal/keeper/relocate.go) whose workers' calls to that shard hang, and moves those workers. The bad machine is then given several of a crew, which claim their records and cannot read them.

**Not yet fixed.** [Limitations](../docs/limitations.md) has the remedy.

**Test.** `sim.TestOneMachineThatLosesLongPacketsStopsNoRoute` is expected to fail. It demands a late write and a sound worker replaced, as five of the first eight seeds have.
A first version lost only the long messages, and not what followed on their connections. No worker was moved then, and yet writes waited for 6 to 23 s in five seeds of eight. That was not traced, and may be a second cause.

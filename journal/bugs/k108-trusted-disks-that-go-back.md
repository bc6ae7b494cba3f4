# K108. On trusted disks, a write is lost after only one or two disks have gone back unseen

**Found by** a model that read the manual, which gave it as the price of [trust](../decisions/trust-disks.md).

**Cause.** Trust lets a route go on without a silent shard, which may have the last copy of a write.

**No fix is possible.** Shard E is silent, and the operator has said to go on without it. Take two runs.

1. A write is confirmed on A, B and E. Then A and B go back to before it, with every witness that answers, and all restart.
2. The write was never sent, and all restart.

Every live process and every disk that can be read is the same in both. In the second, the option promises that the route goes on, so it does in the first. With the command, B may be silent too, and A alone goes back.
Waiting would be a fix, and it is the default. These options are the operator's order not to wait, for a shard that may never return.

**Test.** `sim.TestTrustedDisksThatHaveGoneBackLoseNoWrite` is expected to fail. It also checks that nothing is lost without trust.

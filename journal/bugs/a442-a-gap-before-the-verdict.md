# A442. A gap in a worker's mail puts off the verdict on its dead links

**Showed.** In the simulator's seed 2427627213103227 at `ddfe0843`. The machine of a one-node route's worker lost its links to all the shards, and 5% of its packets. Five seconds later the keeper had not moved the worker.

**Found by** a soak.

**Cause.** It is what [Z15](z15-a-gap-in-the-mail-undid-a-verdict.md) left. A link is blamed after 1.5 s of silence, and the worker had reported 1.2. Lost packets then held up its mail for 1.5 s.
The keeper takes such a gap for a partition, and gives the worker three more seconds to reconnect.

The story has all five workers of a route on one machine, with real tables and a quick network.

| | a write's wait in 100 seeds, s |
|---|---|
| no gap | 1.7 to 2.1 |
| a gap just before the verdict | 6.0 to 6.5 |
| the same, in a trial where a gap excuses nothing | 3.1 to 3.4 |

**Fix.** A gap [excuses no link that had stalled before it](../../internal/keeper/relocate.go). A silence of 0.9 s, reported while mail still came, is not explained by a partition that began later.
A gap that begins sooner still passes for a partition. The worker is then moved 3 s after the gap has ended.

**Cost.** A machine that loses a shard, is then cut off, and gets both back at once may have a sound worker moved.

**Test.** `sim.TestACrewIsMovedInTimeAcrossAGapInItsMail`.

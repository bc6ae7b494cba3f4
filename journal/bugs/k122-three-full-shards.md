# K122. A route with three full shards answered no read

**Found by** a model, among the limits that the manual admitted, and staged in the simulator.

**Cause.** The leader had run a write that no majority could store. Its state then showed that write, so every read waited for its commit.

| option | |
|---|---|
| Keep a second state at the commit index | It lasts only until the leader changes, since the next commits nothing either. A read after a hold's end needs a tick, which would wait behind the write. Not built. |
| Drop the write, and try another every few seconds | Each try stops the reads, and its election uses up the last room. Not built. |
| **Drop the write, and take no other until there is room** | Chosen. |

**Fix.** A node whose log is refused [probes its shard](../../internal/node/full.go) each second with 256 bytes, and says in its mail whether that is full. If a majority is, the leader resigns, and those nodes claim again, which drops only what they never acknowledged.
The rest do not stand for 2.2 s, so a node without the entry is elected. Terms and ticks still fit. The new leader turns writes away, and `status` says why.

On real processes, with three shards and then all five left with 11 MB, the first read waited under a second and the rest not at all, also past a hold's end. Writes got 429, and were taken within 0.3 s of there being room.
A disk that takes not even a term is no help, and if most are so, reads still wait behind such a write.

Later, [routes came to stop at a mark](../decisions/full-disks.md), so their own writes no longer fill most of their disks.

**Cost.** One election. Two store calls a second for each node whose disk is full, and one value of 256 bytes that stays. Mail has a new flag and a new signal.

**Test.** `sim.TestARouteWithThreeFullShardsAnswersReads`. `sim.TestAReadWaitsForNoWriteThatHasNoRoom` is expected to fail. It shows disks with no room for a term, and two full shards beside a dead one.

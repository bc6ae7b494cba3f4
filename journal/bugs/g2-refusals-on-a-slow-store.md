# G2. A slow store made the gateway refuse nine calls in ten

**Fixed,** in the end by [the workers' own word](../decisions/recovery-under-load.md). This is what came before.

**Showed.** At 1,000 holds a second, as the shards slowed, 87 to 92% of the calls were refused for all 17 s that it lasted. The admitted ones waited no less for it.

**Found by** the first search of `52f117e`.

**Cause.** A wait that climbs is taken for a queue. The quota then aims below the store's delay, so the throughput falls, and the next quota is worked out from that.

**Fix.** Without a surge, the backlog must have risen as well as the wait. And when the wait stays level far above the aim although calls are refused, the shedding ends.
That is tried once in 30 s, or again once all has been well. A first form had two faults: it also ended the shedding of a true overload whose wait was held at the aim, and
refused for 11 to 14 s in a second slow spell soon after the first.

**What is left.** In the model, seven kinds of slowdown that were refused for 6 to 23 s are now refused for 1 to 4 s. Until it has tried shedding, the gateway sees the same growing
waits and backlog as in a true overload, which it promises to refuse at once. Ending the shedding only once it had cost a quarter, or a half, of the throughput was tried too, and refused for longer.

We also built this: without a surge, waits count as a queue only if they are longer than a slow store would explain, or some call of the cluster has just been four times as quick.
It passed the test below. But a cluster that has lost capacity everywhere looks the same, and its queue was then deeper when the shedding began:

| a store explains | what the model then showed |
|---|---|
| 3 s | `TestTheBacklogOfAnOverloadDrains` failed on all ten seeds |
| 1.5 s | at 70% of the capacity needed, p99 was still 4.4 s after 20 s |
| 1 s | of 160 losses of capacity, 22 were still refusing 20 s after their end, against 20. At half the capacity, three in four kept a queue that they used to shed |

Last, we tried shedding nothing without a surge. That passed the test too. But a worker with too little capacity then kept its queue, at a p99 of 2.5 s and with no refusal, and in `TestTheBacklogOfAnOverloadDrains` the refusals went on.
Until it refuses a call, the gateway has nothing to tell the two by. In the test a call that comes t seconds into the slowdown waits t/4 longer, and so it does in the queue of workers that have dropped to four fifths of the load.

A lasting queue is worse than four seconds of 429s, so we took both out. Only the store's own word can tell the two apart, and no answer carries that. Nor would it settle a store that is slow because of the calls.

**Cost.** In the model, under three times the load on a store of 200 ms, p99 rises from 0.6 to about 1 s. On a store of 500 ms it rises from 1.0 to about 3 s, with three times the answers. On a normal store nothing changes.

**Test.** In `gateway`: `TestASlowStoreIsNoLastingOverload`, `TestALateNetworkIsNotOverload`, `TestADelayThatWasTakenForOverloadIsSoonFoundOut` and `TestAStallDoesNotEndTheShedding`.
`TestAStoreThatKeepsSlowingOnlyMakesCallsWait` now passes.
On a real cluster the first case now refuses 1,731 calls within three seconds, and none in the ten slow seconds after.

# G2. A slow store made the gateway refuse nine calls in ten

**Partly fixed.** What is left is a [known issue](../README.md#known-issues).

**Showed.** At 1,000 holds a second, as the shards slowed, 87 to 92% of the calls were refused for all 17 s that it lasted. The admitted ones waited no less for it.

**Cause.** A wait that climbs is taken for a queue. The quota then aims below the store's delay, so the throughput falls, and the next quota is worked out from that.

**Fix.** Without a surge, the backlog must have risen as well as the wait. And when the wait stays level far above the aim although calls are refused, the shedding ends.
That is tried once in 30 s, or again once all has been well. A first form had two faults: it also ended the shedding of a true overload whose wait was held at the aim, and
refused for 11 to 14 s in a second slow spell soon after the first.

**What is left.** In the model, seven kinds of slowdown that were refused for 6 to 23 s are now refused for 1 to 4 s. Until it has tried shedding, the gateway sees the same growing
waits and backlog as in a true overload, which it promises to refuse at once. Ending the shedding only once it had cost a quarter, or a half, of the throughput was tried too, and refused for longer.

**Cost.** In the model, under three times the load on a store of 200 ms, p99 rises from 0.6 to about 1 s. On a store of 500 ms it rises from 1.0 to about 3 s, with three times the answers. On a normal store nothing changes.

**Test.** In `gateway`: `TestASlowStoreIsNoLastingOverload`, `TestALateNetworkIsNotOverload`, `TestADelayThatWasTakenForOverloadIsSoonFoundOut` and `TestAStallDoesNotEndTheShedding`.
`TestAStoreThatKeepsSlowingOnlyMakesCallsWait` is expected to fail.
On a real cluster the first case now refuses 1,731 calls within three seconds, and none in the ten slow seconds after.

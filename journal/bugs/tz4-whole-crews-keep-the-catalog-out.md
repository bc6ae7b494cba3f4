# TZ4. At full launchers, routes that wait for the catalog keep it from its last worker

**Found by** a model tester, as a lead, and repeated by a developer on real processes. With two of five launchers stopped, a shard was drained, and then all shards lost power.
In one of two runs no route wrote in 35 s. The catalog had four workers, seven routes had five each and waited for it, and two had none.
In the other, the drain still had one record left after 45 s, which was not traced, and routes wrote after 8 to 13 s. No control was run on real processes.

**Cause.** The keeper took places only from crews that serve, or that wait for a place themselves. A whole crew that waits for the catalog is neither.
By reading, the drain matters because the fix of [MV8](mv8-shards-restart-at-full-launchers.md) skips a record that has missed a move, as one with no worker may. It skips [a lost one](tz2-an-empty-disk-at-full-launchers.md) too.

**Fix.** [One order of places](../decisions/one-order-of-places.md), in which the catalog is above every crew, whole or not, and whichever keeper has it. It takes a stopped crew's worker after 1.3 s, and a serving one's after 2.2 s.

Two other options were not run. Whole crews could have counted as stuck while the catalog is, which helps only if its own keeper has one. Or the keeper could have brought a record into the new placement, which changes what rejoins rely on.

**What is left.** A worker that may be the last to know of a write stays, even for the catalog ([ZL1](zl1-every-worker-remembers-and-the-catalog-waits.md)). The drain that stalled is [ZL4](zl4-a-drain-waited-and-gave-no-reason.md). On real processes, every route now wrote within 2.6 s of the shards' restart.

**Tests.** `keeper.TestRoutesThatWaitForTheCatalogMakeRoomForIt`, which was expected to fail and now allows 2 s instead of a minute; `plan.TestScripts/catalog`; and `sim.TestSeedsThatStrainTheKeepers`.

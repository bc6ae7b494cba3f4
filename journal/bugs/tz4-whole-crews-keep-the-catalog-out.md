# TZ4. At full launchers, routes that wait for the catalog keep it from its last worker

**Found by** a model tester, as a lead, and repeated by a developer on real processes. With two of five launchers stopped, a shard was drained, and then all shards lost power.
In one of two runs no route wrote in 35 s. The catalog had four workers, seven routes had five each and waited for it, and two had none.
In the other, the drain still had one record left after 45 s, which was not traced, and routes wrote after 8 to 13 s. No control was run on real processes.

**Cause.** The keeper [takes places](../../internal/keeper/room.go) only from crews that serve, or that wait for a place themselves. A whole crew that waits for the catalog is neither.
By reading, the drain matters because the fix of [MV8](mv8-shards-restart-at-full-launchers.md) skips a record that has missed a move, as one with no worker may. It skips [a lost one](tz2-an-empty-disk-at-full-launchers.md) too.

**Open.** Neither option was run.

- Whole crews that cannot serve could count as stuck while the catalog is. That helps only if the catalog's keeper has such a crew: other keepers are asked only for spare places.
- The keeper could bring a record into the new placement, as its worker would. That changes what rejoins and moves rely on, and needs a soak.

**Test.** `keeper.TestRoutesThatWaitForTheCatalogMakeRoomForIt`, expected to fail. It shows only that no room is made.

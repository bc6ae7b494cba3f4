# MV4. On several machines, `PUT` accepts routes that have no room

**Found by** a model tester, on real processes. Five machines with room for four workers each accepted twelve more routes. Most never served, and the older ones dropped to three workers.

**Cause.** A creation checks only `Config.MaxWorkers`, which is 0 on several machines.

**Not yet fixed.** `catalog.TestNoRouteIsCreatedBeyondTheLaunchersRoom`, expected to fail.

**Test.** It should ask the launchers, as [a repacking](o20-a-repacking-with-no-room.md) does.

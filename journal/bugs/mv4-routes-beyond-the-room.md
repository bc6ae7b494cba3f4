# MV4. On several machines, `PUT` accepts routes that have no room

**Found by** a model tester, on real processes. Five machines with room for four workers each accepted twelve more routes. Most never served, and the older ones dropped to three workers.

**Cause.** A creation checks only `Config.MaxWorkers`, which is 0 on several machines.

**Fix.** A creation that adds workers asks the launchers, unless routes sleep. `PUT` leaves a sixth of their places for successors. The routes of `--routes` are not checked: they are made all or none, and a refusal left a cluster with no route where some had served.
Silent launchers, and creators that race, are [TO1](to1-parallel-puts-pass-the-room.md).

**Cost.** One call to each launcher, for such a creation.

**Test.** `catalog.TestNoRouteIsCreatedBeyondTheLaunchersRoom`, `e2e.TestSeveralMachinesRefuseARouteThatHasNoRoom`.

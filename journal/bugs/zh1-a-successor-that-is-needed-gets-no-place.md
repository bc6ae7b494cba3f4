# ZH1. At full launchers, a route stayed down while one of its workers lacked its node

**Found by** the simulator, in one seed of 1,500 of `soak -strain`.

**Cause.** After a restart of the shards, a worker lost its bid for one of its crew's two routes. That route had to rejoin, and needed all five nodes.
A successor mends that, but it counted as a repair, for which nobody makes room.

**Fix.** Such a slot counts as empty in [the order of places](../decisions/one-order-of-places.md), and its launch has its crew's rank if the route cannot do without it.

**Tests.** `keeper.TestRoomIsMadeForTheSuccessorOfAWorkerThatLacksANode`, and `plan.TestScripts/need`.

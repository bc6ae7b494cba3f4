# L31. At full launchers, a route stayed down while others had workers to spare

**Showed.** In the simulator, a shard was dead and all the workers of ten routes died. With room for 30 workers, six routes were still down 15 s later. With room for 40 or 45, one was in some seeds, and with 50 none.
Before [O11](o11-no-room-for-all.md)'s fix it was much the same.

**Cause.** The keeper counted a worker towards a majority even if its shard was dead. By the time that it knew better, the places had gone, some to the fourth and fifth workers of routes that served. It never sent those away.

**Fix.** A node whose shard answers neither its worker nor the keeper counts towards no majority. When a launch for a quorum has waited 2.2 s at full launchers, the keeper [sends away](../internal/keeper/spare.go) as many workers as there are
such launches: first those with no shard, and then those without which each of their groups, which must be serving, has a majority that votes in its leader's term. It asks the other keepers for what is left. Meanwhile no crew gets more than its majority.
The catalog's crew, and one with a suspect record, give up no worker that has a shard.

In the simulator, with a dead shard, one keeper or three, and room for 30 to 45 of 50 workers, every route was back within 5 s, in 6 to 12 seeds of each setting.

**Cost.** A route that gave up workers has none to spare until there is room, so its next fault stops it for some seconds. Each other keeper gives up all that is asked for, and what is left over is launched again.
The keeper does not search for the best packing: with two routes to a crew and a dead shard it needs room for four workers a crew, where the right three would do. `Alive` has a new field, which older keepers ignore.
We did not try full launchers with real processes.

**Test.** `sim.TestTheRoutesFitBesideADeadShard`, `TestRoutesThatServeMakeRoomForThoseThatDoNot`.

# L31. At full launchers, a route stayed down while others had workers to spare

**Fixed.**

**Showed.** In the simulator, a shard was dead and all the workers of ten routes died. With room for 30 workers, six routes were still down 15 s later. With room for 40 or 45, one was in some seeds, and with 50 none.
Before [O11](o11-no-room-for-all.md)'s fix it was much the same.

**Found by:** not recorded.

**Cause.** The keeper counted a worker towards a majority even if its shard was dead. By the time that it knew better, the places had gone, some to the fourth and fifth workers of routes that served. It never sent those away.

**Fix.** A node whose shard answers neither its worker nor the keeper counts towards no majority. When a launch for a quorum has waited 2.2 s at full launchers, the keeper [sends away](../../internal/keeper/plan/next.go) as many workers as there are
such launches: first those with no shard, and then those without which each of their groups, which must be serving, has a majority that votes in its leader's term. It asks the other keepers for what is left. Meanwhile no crew gets more than its majority.
The catalog's crew, and one with a suspect record, give up no worker that has a shard. Nor does a worker go that [may be the last to know of a write](l60-the-last-to-know-made-room.md).

In the simulator, with a dead shard, one keeper or three, and room for 30 to 45 of 50 workers, every route was back within 5 s, in 6 to 12 seeds of each setting.
On real processes, with nine routes, a dead shard and room for 44 of 50 workers, every route wrote after 1.4 to 3.5 s in four runs, whether all the workers had died or only some. At `552bef5` one was still down after 40 s in both cases.

**Cost.** A route that gave up workers has none to spare until there is room, so its next fault stops it for some seconds. Each other keeper gives up all that is asked for, and what is left over is launched again.
Two keepers that staff one crew choose from the same reports, and if they differed would take its majority until it was launched again. We have not seen that. `Alive` has a new field, which older keepers ignore.

**What was left.** With two routes to a crew, a dead shard has a different node of each, and only the right three workers will do. We had the keeper start first, and keep longest, the slots that are of use to most routes. With room for 30 or 33 workers
in ten crews, that brought every route back within 4.6 s if the other crews had kept their workers. If all had died it did not: the first three of each crew were started before the shard was known to be dead, and to change one takes a fourth place.
With room for 33 that took up to 14.6 s, and with 30 routes were still down after 30 s. A route that is down also keeps a place for a worker that has lost its shard, and we will not trade L60 for that.

The keeper did know in time. It reads a slot's counters before each launch, and a dead shard's go unanswered for 0.3 s. Such a slot now goes behind the others for a quorum. One ranked queue in place of the shortage, the spares and the window
would not have helped, since the order was right and only the fact was missing. It was not built.

**Test.** `sim.TestTheRoutesFitBesideADeadShard`, `TestRoutesThatServeMakeRoomForThoseThatDoNot`. `TestCrewsOfTwoRoutesFitBesideADeadShard` is for the last.

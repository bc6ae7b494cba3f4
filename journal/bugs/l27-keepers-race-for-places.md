# L27. One keeper's spare workers took the places that another's routes needed

**Showed.** As in [L26](l26-set-aside-for-good.md), but with three keepers. With room for four workers a route, as few as seven routes of ten came back. It was so before O11's fix too.
On eight machines of real processes, with room for 36 workers of 50, seven routes of nine came back. With the fix all nine did (one run each).

**Found by:** not recorded.

**Cause.** Workers that a quorum needs come first, but each keeper has a queue of its own.

**Fix.** A keeper whose launch for a quorum waits at full launchers says so in its `Alive`. The others then [start no more than a majority](../../internal/keeper/room.go) of a crew, unless it has a suspect record or stays down with that.

**Cost.** `Alive` has a new member, which older keepers neither send nor read. While some keeper is short, a crew whose majority is not enough, as beside a dead shard, waits up to 2.2 s longer for the rest.
No worker of a route that serves is sent away, so a place that a spare one already has comes free only when it ends.

**Test.** `sim.TestEveryRouteGetsItsMajorityBeforeAnyGetsMore`.

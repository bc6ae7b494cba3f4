# K138. A watcher's refusal took 13 s

**Found by** [a model's independent check](../measurements/independent-check.md#a-cluster-that-changes), once, just after a restart on full cores.

**Cause.** A new watcher waited for the catalog to find its route, and then had a whole 9.7 s for its first read. A lookup of 3.3 s gives 13.
That run cannot be traced any more, so this is the likely cause, and not a proved one.

**Fix.** `22fdd038` gave both steps one deadline, from the start of the call. The check had run on three commits from before it, and the sighting stayed on the list of open bugs by oversight.

**Cost.** None.

**Test.** `gateway.TestAWatchersTimeIncludesTheLookupOfItsRoute`.

**Left.** Three sightings under this ID were never traced: idle routes that stayed awake, a machine that joined another instance first, and [a second of refusals by `/readyz`](../measurements/abstaining-keeper.md).
We looked for the last in 32 runs of the story of a keeper that abstains, every 10 ms from 5 to 20 s after the fault. No keeper showed a route as down, so there is no test.

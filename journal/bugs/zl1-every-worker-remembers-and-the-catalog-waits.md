# ZL1. At a hard limit, the catalog waits while every worker may be the last to know of a write (open on Lambda)

**Found by** `soak -strain`, in one seed of 2,000. Its restarts had already been given more room, to avoid the same case. A model tester made a story of it: two shards die, and then every worker but theirs, with its place.

**Cause.** A worker that has lost its shard keeps its place until its route serves ([L60](l60-the-last-to-know-made-room.md)), and no route can get a majority. So nobody makes room for the catalog.

**Fix.** The keeper cannot mend it: each place that it could take may cost a write. So it marks a launch without which the catalog cannot serve as vital, and a launcher starts up to five of those beyond its limit.
Lambda's limit is hard, so the bug stays there, and so do the keeper's rules that make room for the catalog. A second function with a concurrency of its own would end it, and was not built.

**Tests.** `sim.TestTheCatalogHasAPlaceThoughEveryWorkerRemembers` passes on Mayfly's own launchers, and is expected to fail under a hard limit. `launcher.TestAFullLauncherStartsACrewThatTheCatalogNeeds`.

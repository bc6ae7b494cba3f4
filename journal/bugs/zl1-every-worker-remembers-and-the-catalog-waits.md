# ZL1. At full launchers, the catalog waits while every worker may be the last to know of a write (open)

**Found by** `soak -strain`, in one seed of 2,000. Its restarts had already been given more room, to avoid the same case. A model tester made a story of it: two shards die, and then every worker but theirs, with its place.

**Cause.** A worker that has lost its shard keeps its place until its route serves ([L60](l60-the-last-to-know-made-room.md)), and no route can get a majority. So nobody makes room for the catalog.

**Fix.** None. The keeper cannot mend it: each place that it could take may cost a write. A launcher could start the catalog's workers beyond its limit, which would not help on a platform with a hard one. That was not tried.

**Test.** `sim.TestTheCatalogHasAPlaceThoughEveryWorkerRemembers` is expected to fail. Where the two shards live, the catalog answers in time.

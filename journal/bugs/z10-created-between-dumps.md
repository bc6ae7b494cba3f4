# Z10. A route that is created between the dumps of two databases comes back stopped

**Showed.** Five databases were dumped in turn, and a route was created after the third. After the restore it waited for `accept-loss`, and `/readyz` was 503. No write from before the dumps was lost.

**Found by** an independent tester, on real processes.

**Cause.** The catalog comes back from the late dumps, with the route in it, and most of the route's records from the early ones. [M3](m3-created-as-a-backup-began.md)'s fix is in `mayfly backup`, which does not see these dumps.

**Fix.** A route runs only once the copies of the list on most of its shards have it. So if most of its records are empty, each beside an undamaged copy from before the route, it had no write when the first of those dumps was made.
[The founding](../../internal/keeper/disks/unborn.go) then lets it go on from its best log, as `accept-loss` would. A shard that was refilling has no copy, or one that lists the route, so a real loss still stops it.
That is done only for a backup with several `--store`s, and a route that has never moved or had a loss accepted.

**Cost.** Such a route has a predecessor to drop. If the first seed dies just as the catalog opens, the route may still wait for `accept-loss`.

**Tests.** `e2e.TestARouteThatIsCreatedBetweenTwoDumpsServesAfterTheRestore` and `steward.TestARestoreTellsARouteThatWasUnbornFromOneThatIsLost`.

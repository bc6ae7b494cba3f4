# Z10. A route that is created between the dumps of two databases comes back stopped

**Showed.** Five databases were dumped in turn, and a route was created after the third. After the restore it waited for `accept-loss`, and `/readyz` was 503. No write from before the dumps was lost.

**Found by** an independent tester, on real processes.

**Cause.** The catalog comes back from the late dumps, with the route in it, and most of the route's records from the early ones. [M3](m3-created-as-a-backup-began.md)'s fix is in `mayfly backup`, which does not see these dumps.

**Not fixed.** The route could be let go on if the early shards' copies of the catalog do not list it. But the copies lag, and a shard that was refilling looks the same, so that would sometimes accept a real loss in silence. We did not build it.
The runbook now says to create and delete no route between the dumps, and what to do otherwise.

**Test.** `e2e.TestARouteThatIsCreatedBetweenTwoDumpsServesAfterTheRestore` is expected to fail. It also shows that `accept-loss` brings the route back.

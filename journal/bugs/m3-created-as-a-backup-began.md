# M3. A backup was called whole, and a route that was created as it began came back stopped

**Showed.** Three shards began their dumps, a route was created, and then the other two began. The shards' copies of the catalog were kept from catching up, to widen a moment that every creation has.
The backup passed. The restored route waited for `accept-loss`, and `/healthz` said 503. It had no write from before the backup.

**Found by** the first search of `52f117e`, in [what the documents admitted](../decisions/admitted-limits.md).

**Cause.** [S4](s4-backup-called-whole.md)'s fix judges the routes that the copies list. They lag behind the catalog, which came back from the two late dumps with the route in it.

**Fix.** Once the dumps have begun, the backup asks the catalog too, and judges the routes of both lists. This backup now fails, and says to try again.

**Cost.** While the catalog or the mail is down, a backup waits 5 s and then goes by the copies alone.

**Test.** `e2e.TestARouteThatIsCreatedAsABackupBeginsFailsIt`.

# K113. A backup could lack a route that had yet to serve

**Found by** a model's run on starved cores. The manual had admitted it since.

**Cause.** A restore reads only the shards' copies of the catalog, which a keeper brings up to date once a second, if it runs.

**Fix.** A backup reads the catalog itself, and gives that to the copies before any dump begins.

**A second fix.** While the catalog was down, a backup still lacked such a route. So a creation is now [confirmed](../../internal/catalog/publish.go) only once the copies on most of the catalog's shards list it. A whole backup has most of those shards, and so one of those copies.
The routes of `--routes` and the groups of streams need none of this, since they are made again unasked.

**No fix exists** for a predecessor's record on a shard that is down, which nothing can read. To refuse such a backup would leave every live route without one. The manual says what it lacks.

**Cost.** One read of the catalog. A backup begins 5 s later while the catalog is down, and one store timeout later beside a shard that hangs. A creation takes three more store calls in a row.

**Tests.** `TestABackupHasARouteThatHasYetToServe`, `e2e.TestABackupWithoutTheCatalogHasARouteThatHasYetToServe`.

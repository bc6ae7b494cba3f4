# K113. A backup could lack a route that had yet to serve

**Found by** a model's run on starved cores. The manual had admitted it since.

**Cause.** A restore reads only the shards' copies of the catalog, which a keeper brings up to date once a second, if it runs.

**Fix.** A backup reads the catalog itself, and gives that to the copies before any dump begins.

**What is left.** While the catalog is down, a backup still has only what the copies have, which includes every route that has served. And it lacks a predecessor's record on a shard that is down, which nothing can read. To refuse such a backup would leave every live route without one.

**Cost.** One read of the catalog. A backup begins 5 s later while the catalog is down, and one store timeout later beside a shard that hangs.

**Test.** `TestABackupHasARouteThatHasYetToServe`.

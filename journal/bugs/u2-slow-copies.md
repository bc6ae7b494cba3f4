# U2. Accepting the catalog's loss emptied routes that only slow shards listed

**Showed.** The seeds' five disks were lost, and three other shards answered in 300 ms. The preview listed `$catalog` alone, and `up` then made its routes anew: 226 holds were lost.

**Found by** the first search of `52f117e`.

**Cause.** `Copies.Load` gives up on the rest 200 ms after a majority has answered. That suits a lookup. But creating, rebuilding, the preview and a backup act on what it did *not* find.

**Fix.** Those use `LoadAll`, which gives each shard the store's timeout. Before the catalog's loss is accepted, every shard must give its copy and store the merged list
(`Client.Spread`), so one that goes down afterwards takes nothing with it. A backup fails if a shard that it copies does not give its list.

**Cost.** Beside a shard that hangs, creating a route takes up to 1.5 s more. The catalog's loss cannot be accepted while a shard that lacks the list is full.

**Test.** `catalog.TestASlowCopyKeepsARouteFromBeingBornAgain`, `TestACopyThatWasSpreadOutlastsItsShard`, `admin.TestEveryShardIsGivenTheListBeforeTheCatalogsLossIsAccepted` and `backup.TestEveryShardThatIsCopiedIsAskedForItsRoutes`.

# Y1. A name that has been used before is not created while most of its earlier route's shards are down

**Open.** It came with the fix for [U8](u8-names-at-version-1.md).

**Showed.** By reading, and then in a test with eight shards in memory. A route was deleted and erased, and three of its five shards went down. A new name was created on the five that were left, and the old one was not.
[deploy.md](../docs/deploy.md) promises that a new route waits for a shard only if there are too few others. It takes no leap of the earlier route's indexes.

**Cause.** A name's next life must begin above the indexes of its last. Only that one's records show how far those came, so [a majority of them is read](../internal/node/provision/reached.go) first, erased or not.

**Left to try.** The eraser could tell the catalog the date, or that there is none, when it has erased a majority. A creation would then read the old shards only if an older program had done the erasing.
That changes the catalog's format and its copies', and is not built. To go on without the date is no fix: by a clock that is behind, booking names would be given out again.

**Test.** `server.TestAUsedNameIsCreatedWhileItsOldShardsAreDown` is expected to fail.

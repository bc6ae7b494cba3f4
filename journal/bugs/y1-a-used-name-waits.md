# Y1. A name that had been used before was not created while most of its earlier route's shards were down

**Fixed.** It came with the fix for [U8](u8-names-at-version-1.md).

**Showed.** In a test with eight shards in memory. A route was deleted and erased, and three of its five shards went down. A new name was created on the five that were left, and the old one was not.
[deploy.md](../../docs/operate/deploy.md) promises that a new route waits for a shard only if there are too few others.

**Found by** a review.

**Cause.** A name's next life must begin above the indexes of its last. Only that one's records showed how far those came, so a majority of them was read first, erased or not.

**Fix.** The eraser [makes that same read](../../internal/records/reached.go) once it has erased a majority, and before it frees the name. The route gives out no more indexes by then, so the result is good for ever.
It leaves it on every shard of the cluster that answers, as a counter, which [needs no room for a put](y2-no-room-for-a-date.md). A creation that cannot read a majority of the old records asks every shard, and one that has the counter is enough.
The catalog's format is as it was.

**What is left.** No shard that answers has the counter if an older program erased the route, or if each of them was down then, or is new or emptied. The creation then waits as before.
No fix is safe for the second case: the shards that answer look the same whether or not those that are down hold a date, and to go on without it, by a clock that is behind, gives booking names out again.
An older eraser leaves no date, so that wait is of no use. But its work shows only in what is missing: an erased record with no counter beside it, which a shard that was down or has gone back has too. We do not go on from that.

**Cost.** A deleted route leaves one counter on every shard, for good. Its deletion takes four more store calls in a row, and waits one timeout more if any shard of the cluster is silent.

**Test.** `steward.TestAUsedNameIsCreatedWhileItsOldShardsAreDown`, `steward.TestALifeIsDatedAfterOneWhoseShardsAreAllDown`, `e2e.TestARouteIsMadeAgainWhileItsOldShardIsDown`, and a guard.
`steward.TestANameThatAnOlderProgramDeletedIsCreatedWhileItsOldShardsAreDown` was expected to fail.

**Closed** by [a catalog that only advances](../decisions/catalog-only-advances.md). The eraser gives the date to the catalog, so the next life reads it from the entry. For a deletion that `cb00b65` stored, it reads those old records that answer, and waits for none. See `steward.TestANameThatAnOlderProgramDeletedIsCreatedWhileItsOldShardsAreDown`.

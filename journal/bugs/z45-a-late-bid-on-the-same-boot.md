# Z45. A deletion that the catalog has lost can still erase its route, if the route's own shards never restarted

**Fixed.** It takes a route that is mostly on other shards than the catalog, and a deletion that has not been answered, and that no copy has yet. The eraser is held up between its last look at the clock
and the arrival of its bids. Meanwhile the catalog's disks go back, and their loss is accepted.

**Showed.** In a test of the eraser. The route is listed, and its records are erased, with whatever it has taken since. It refuses to serve. An operator did ask for that deletion, and was never told that it had failed.

**Found by** the author of the fix for [Z17](z17-a-late-eraser.md).

**Cause.** Z17 ties a bid to the shard's boot, and here that has not changed. Nothing on those shards shows that the catalog has gone back.

**What was tried.** The eraser acts on the catalog's answer for ten seconds only, which leaves the moment of sending. Two fixes were worked through on paper, and not built.

- Bid only where the shard's copy lists the deletion, so that an acceptance must find it. A full disk takes no copy, and deleting is how room is made: [Y2](y2-no-room-for-a-date.md) would be back.
- Have the acceptance claim every route's records, and the eraser bid by comparison. That is a new call for every store, which older shards lack, and it replaces the workers of routes that lost nothing.

**Test.** `server.TestABidThatIsHeldUpSparesAGroupWhoseShardsRanOn` was expected to fail.

**Closed** by [a catalog that only advances](../decisions/catalog-only-advances.md). A catalog no longer forgets a deletion. It goes back only in a new cluster, all of whose shards have new boots, and the eraser's bids name the old ones. `steward.TestAnEraserThatIsHeldUpSparesAGroupThatOutlivesItsCatalog` holds the eraser up before each of its calls.

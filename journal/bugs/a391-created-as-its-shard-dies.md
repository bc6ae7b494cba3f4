# A391. A route that was created as its shard died was never healed

**Showed** on real processes, in [the independent check](../measurements/independent-check.md). The route first served when that machine came back, 106 s later.

**Cause.** A group is pending until all its records are made, and only a live one could move.

| option | verdict |
|---|---|
| Let it go live without that record, and heal it as usual | Our first guess. But new records are suspect, so their first rejoin needs all five. |
| Change the pending entry's shard | A keeper that had just made the old records could then make it live, with one record missing. |
| The same, under a new ID | Taken. Every late step names the old ID, and does nothing. |

Only the last was built.

**Fix.** The planner treats such a route's record on a silent or draining shard like any other. The catalog then [places the route again](../../internal/catalog/unborn.go) in one step. The records that were made are left over, and are erased once it is live.
A restored entry may be pending although its route has served, so that is never placed again. Nor is one whose records show any use, or of which most cannot be read.

On real processes, twelve routes were listed while the keeper was paused, and one of their shards was then killed. With `--move-after 12s`, all were down after 3 s, and all took a write after 25.

**What is left.** If the shard dies after the route is live, and before three records have first rejoined, that is [L3](l3-restart-beside-a-dead-shard.md). A new record looks the same as one that has served and gone back.

**Tests.** `steward.TestARouteThatIsCreatedAsItsShardDiesIsHealed`, `TestARouteThatIsPlacedAgainLeavesItsFirstRecordsBehind`, and `TestARouteThatMayHaveServedIsNotPlacedAgain`, with two guards.

# C4. A route was created with 200 and never served, if one keeper could not reach the shards

**Showed.** On eight machines, three new routes never served, and a deletion never ended.

**Found by** the first search of `52f117e`.

**Cause.** Only the keeper of a group's bucket created or erased its records. And a keeper that cannot read a counter bids blind, loses, and bids the
same again.

**Fix.** Any keeper creates or erases the records of a group that has waited five seconds. A keeper needs the shard of each node that does not vote,
even while its group is up, so one that can read the counter [covers](l1-keeper-with-dead-links.md) for it and makes the bid.

**Cost.** Such a route is ready five seconds late. If no keeper reaches the shard the node waits, which is [L10](l10-no-keeper.md).

**Test.** `steward.TestAnyKeeperTakesOnAGroupThatHasWaitedLong`, `keeper.TestKeepersThatCannotReadACounterLeaveTheBidToOneThatCan`.

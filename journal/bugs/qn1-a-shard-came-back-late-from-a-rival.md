# QN1. A shard in a bucket came back up to 6 s after its rival had stopped

**Found by** [a model tester's check](../measurements/attack-bucket.md), in which other processes took over all five shards and then died.

**Showed.** Routes wrote again 6.2 and 5.3 s after the rivals' end. The manual says that the shard waits 3 s, and the promise is 5.

**Cause.** It looked every 3 s, and waited for two looks to agree.

**Fix.** It looks twice a second, and waits until nothing has changed for 3 s.

**Test.** `bucket.TestAShardIsFoundIdleSoonAfterItsQuietTime`.

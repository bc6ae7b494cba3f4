# OP5. `predecessors revert` stops a serving route if one of its shards is dead

**Found by** a model tester, on real processes. A record had moved since the loss was accepted, and its new shard was dead. The command ended the group and hung, and the route answered 504.

**Cause.** `Server.succeed` checks only the predecessor's shards. Closing the present group and making its successor need the present ones.

**Not yet fixed.** `admin.TestNoRevertEndsAGroupWhoseShardIsDead`, expected to fail.

**Test.** It should check those too. `steward.CheckRoom` likewise measures the wrong shards.

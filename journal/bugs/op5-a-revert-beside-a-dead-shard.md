# OP5. `predecessors revert` stops a serving route if one of its shards is dead

**Found by** a model tester, on real processes. A record had moved since the loss was accepted, and its new shard was dead. The command ended the group and hung, and the route answered 504.

**Cause.** `Server.succeed` checked only the predecessor's shards. Closing the present group and making its successor need the present ones.

**Fix.** It now reads the present group's records too, and refuses with `shard_unreachable`. Room is measured on the present shards, which get the copy. That costs one read of each record.

**Test.** `admin.TestNoRevertEndsAGroupWhoseShardIsDead`.

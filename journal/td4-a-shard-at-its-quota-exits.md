# TD4. A shard whose quota stayed full exited again and again

**Found by** a model tester, on real processes. A FUSE folder stood in for a quota, which another program filled each second. Shards ended over 150 times in 45 s, and no backup could be taken. The fix for XB4 had missed this case.

**Cause.** After a refusal the store [takes it that its reserve's room is free](../store/diskstore/room.go), for good. So it goes on writing frames, and the first that is refused twice stops it.

**Not yet fixed.** [Limitations](../docs/limitations.md) has the remedy.

**Test.** `diskstore.TestAStoreOutlastsAQuotaThatStaysFull` is expected to fail.

# TD4. A shard whose quota stayed full exited again and again

**Found by** a model tester, on real processes. A FUSE folder stood in for a quota, which another program filled each second. Shards ended over 150 times in 45 s, and no backup could be taken. The fix for XB4 had missed this case.

**Cause.** After a refusal the store [takes it that its reserve's room is free](../../store/diskstore/room.go), for good. So it goes on writing frames, and the first that is refused twice stops it.

**Fix.** A frame that is refused twice [is answered with `disk full`](../../store/diskstore/commit.go), and the next goes over whatever part of it was written. A log file whose final frame is refused stays the last, and its successor waits.
The store then takes no frame at all until a reserve's room is granted again. Otherwise a term could be confirmed just after the shard's count had been refused.

**Cost.** Meanwhile the shard only reads, as on a disk with no byte left. No format changes.

**Test.** `diskstore.TestAStoreOutlastsAQuotaThatStaysFull`.

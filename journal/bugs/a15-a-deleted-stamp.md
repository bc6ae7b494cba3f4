# A15. A stamp that was deleted under a running shard cost it its records

**Showed.** An earlier check deleted `STAMP` under running shards. At the next start one shard refilled for nothing, and three stopped routes whose data was whole.

**Found by** an earlier check. Whose is not recorded.

**Cause.** Nobody can say whose a folder without a stamp is, and only the running shard had known.

**Fix.** A shard looks every second, and writes its stamp again, but only into the very folder that it opened.

**Cost.** It reads a small file once a second.

**Test.** `shard.TestAShardThatServesMendsItsOwnStampAndNoOther`.

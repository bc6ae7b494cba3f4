# A290. A dead shard that has been emptied shows records again

**Showed.** On [real machines](ten-thousand-workers.md#a-destroyed-shard), a destroyed shard's count fell to 0. While the other shards were evened out, it rose to 12 for five seconds.

**Cause.** Its old records stay in the catalog as leftovers, since nothing can erase them. While a node's new record is joining, all of that node's leftovers count as needed.
That is right if one move overtook another, for the last record that rejoined may then be any of them. An entry does not say whether the earlier move had finished.

**Considered.** A mark on each leftover when its move finishes would end it, but changes the catalog's stored form. Not evening out such nodes would leave a replacement shard with fewer records to choose from. The error is only on the side of caution, so we left it.

**Test.** `catalog.TestAnEmptiedShardStaysEmpty` is expected to fail.

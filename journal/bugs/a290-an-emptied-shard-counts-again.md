# A290. A dead shard that has been emptied shows records again

**Showed.** On [real machines](../measurements/ten-thousand-workers.md#a-destroyed-shard), a destroyed shard's count fell to 0. While the other shards were evened out, it rose to 12 for five seconds.

**Cause.** Its old records stay in the catalog as leftovers, since nothing can erase them. While a node's new record was joining, all of that node's leftovers counted as needed.
That is right if one move overtook another, for the last record that rejoined may then be any of them. An entry did not say whether the earlier move had finished.

**Fix.** The entry now names the joining node's last record that had rejoined. Older leftovers could have been erased when that move finished, so nothing rests on them. A restore forgets the mark, since its disks may be older than the entry.
A new kind of command sets it, so stored logs replay as before. Not evening out such nodes would have left a replacement shard with fewer records to choose from.

**Test.** `catalog.TestAnEmptiedShardStaysEmpty` also has one move overtake another, and the guard `overtaken-move-keeps-its-old-record-needed` shows that it notices.

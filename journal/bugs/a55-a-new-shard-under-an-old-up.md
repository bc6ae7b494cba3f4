# A55. With A51's fix, a shard that restarted in the middle of an upgrade stayed down

**Showed.** With real processes. `e938bad` had been restarted once. Its file was replaced, as the runbook says, and three shards were killed before their `up`s had been restarted. Nothing more was booked.

**Found by:** not recorded.

**Cause.** `up` starts its servers from that file, so they had the new program. Since [A51](a51-an-older-restore.md), that marks any older history of more than one run, and the old `up` refused the mark.

**Fix.** A shard whose `up` refuses the mark asks again without it. The same case then served and lost nothing, from `52f117e` and `e938bad`, and so did the way back to `e938bad`.

**Cost.** Until that `up` is restarted, its shard calls it twice for each count.

**Test.** `progress.TestAShardServesUnderAnOlderUp`, which failed without the fix.

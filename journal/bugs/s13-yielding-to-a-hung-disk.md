# S13. With S7's fix, a copy went on up to 12 s after its disk had stopped hanging

**Showed.** By reading, and then in a test. A route that needs such a follower would miss the five seconds.

**Found by** reading. The reader is not recorded.

**Cause.** A copier whose write was late told a crowded link from an outage by a small read. A shard whose syncs hang still answers that, from memory.

**Fix.** It asks by a small write, which deletes a key that no record has.

**Cost.** A write in place of a read, after each write of tables that was late.

**Test.** `record.TestACopierDoesNotYieldToAnOutage/of_the_disk`.

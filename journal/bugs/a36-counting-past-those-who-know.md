# A36. A machine that had gone back with its memory counted past those who knew

**Showed.** By reading, and then in a test. It was resumed with its network down, and stayed so for longer than it had gone back. When the witnesses could be reached again they noted its counts, and its old records passed for intact.

**Found by** reading. The reader is not recorded.

**Cause.** A shard counted every second, even with no lease. Its boot was the same, so its count was all that gave it away.

**Fix.** A shard whose lease has lapsed repeats its last count until that is noted. One that has been refused tells of no other. It can still gain the five counts of its lease.

**Cost.** Another cluster knew that a database or a table was in use by its rising count. Such a shard now raises its claim each second, and that is looked at too.

**Test.** `progress.TestAShardThatNobodyHearsDoesNotCountPastThoseWhoKnow`, which failed without the fix, and `TestAShardThatNobodyHearsIsStillSeenInItsStore`.

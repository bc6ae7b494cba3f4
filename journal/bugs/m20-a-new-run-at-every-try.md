# M20. With M9's fix, slow saves kept a shard with a standby from ever answering

**Showed.** By reading [M9](m9-a-standby-came-back-beside-a-dead-shard.md)'s fix, and then in a test. Every other witness took longer to save than the second for which it is waited for. The shard's next try failed as the first had.

**Found by** reading. The reader is not recorded.

**Cause.** Each try began another run, and so needed another save.

**Fix.** A shard begins one run for an attachment, and tries again with that.

**Cost.** None.

**Test.** `progress.TestAStandbyIsCoveredThoughSavesAreSlow`, which failed without the fix.

# Z12. Indexes came again if the data folder was lost after a restore

**Showed.** A lone machine was restored, and a route took no write. The folder was then lost, but not the shards, and `up` was given `--cluster-id`. The next holds got the indexes that the restore had taken back.

**Found by** an independent tester, on real processes.

**Cause.** A route leaps at its next write, by a date that only `cluster.json` had.

**Fix.** Each shard keeps the date in its entry. `up` reads it there if it is given `--cluster-id` and has no card.

**Cost.** The entry has the member `restored`, which an older program ignores and drops. Such a start opens each shard once more, and reads the [lineage](z55-a-restore-split-in-two.md) there too. The date is still lost with the folder if no shard has yet run since the restore.

**Test.** `e2e.TestNoIndexComesAgainIfTheCardIsLostAfterARestore`, which failed without the fix.

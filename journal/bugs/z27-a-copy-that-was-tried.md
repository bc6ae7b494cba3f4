# Z27. A copy of a DynamoDB table served the original's data folders once it had been tried

**Showed.** On the emulators, in [Z25](z25-nobody-counts-direct-writes.md)'s scene. The copy was first tried on restored folders. The original folders then served from it, with no restore and no leap, and a seat was sold twice.
A lone machine needed no flag, and five needed `--cluster-id`.

**Found by** an independent tester, on real processes.

**Cause.** A copy was known only by entries with another boot than the table's, and the trial had rewritten those. The copy was then merely ahead, which a lone machine and `--cluster-id` forgive.

**Fix.** A restart on a table goes on with the same run, and a trial begins a new one. So a table is [refused](../../internal/daemon/witness/disk.go) as in Z25 if witnesses remember the shard, and none has heard of its last run.
The table of the shard's first run is exempt, since it is no copy.

Comparing lineages would not do. An older program writes none, so its trial would pass, and a restored cluster that it had served would be refused.

**Cost.** If a cluster has moved to another table, data folders from before its last restore must be restored again. A verdict has the member `ahead`. An older `up` does not send it, and is not cured.

**Test.** `progress.TestACopyOfATableThatHasBeenTriedIsStillRefused`.

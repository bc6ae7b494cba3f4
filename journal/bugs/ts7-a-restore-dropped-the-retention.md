# TS7. A restore from a backup dropped the cluster's `log-retention`

**Found by** a model tester, on real processes. A cluster with an hour was restored with files that said 3 s, and its logs were trimmed.

**Cause.** The backup did not have the value, so the first machine's word set it.

**Fix.** It passes from the manifest to the restored `cluster.json`, and into the first list of machines. The other three settings delete nothing, and still follow the files.

**Cost.** An optional member in both files. Older backups, and a single machine's, lack it.

**Test.** `e2e.TestARestoredClusterKeepsItsOriginsLongerRetention`.

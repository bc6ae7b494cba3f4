# CC6. A restore in place shortened the retention if every seed's folder was lost

**Found by** a model tester, on real processes. The cluster kept 30 days, and its file said less. The seeds lost their folders but not their shards, and the restored cluster trimmed the log for good.

**Cause.** Outside the catalog, the retention was only in the folders' lists of machines.

**Fix.** Each machine also notes it in its landmark, and a restore in place begins with that. It costs one small file, which is written in the background at a change.

**What is left.** If no machine has its folder, and the first seed has lost its landmark too, the cluster file's value counts. The shards' copies of the catalog could carry the retention. That changes their format, and was not tried.

**Tests.** `e2e.TestARestoreInPlaceKeepsTheRetentionWithoutAListOfMachines`. `e2e.TestARestoreInPlaceKeepsTheRetentionThatOnlyTheShardsHave` is expected to fail.

# Z25. A DynamoDB table goes back to when its shards were down, and functions had written on

**Showed.** On the emulators, with functions that go to the table directly. All five shards were killed, the table was copied, and a seat was held. The cluster was started on the copy, with its old data folder, and gave the seat out again.

**Found by** the author of [Z4](z4-functions-on-a-refused-table.md)'s fix, by reading it, and then on real processes.

**Cause.** A table is found to be behind by its shards' counts. Such functions need no shard, and so no lease: they write on while nobody counts. The copy then has every count that a witness knows of.

**Fix.** A shard's entry in the table names the boot under which it was written. If the table has another, it is a copy, and the shard [stays down](../../internal/daemon/witness/disk.go) and says why. Keepers then send no function to it, as in Z4.
The copy serves once no witness remembers the shard, as after `mayfly restore`. The loss is then one that the operator has chosen, and indexes leap.

The rule holds without `--lambda` too, since functions may have run before this start. `--cluster-id` does not overrule it, since [N2](n2-folder-is-missing.md) has operators give that at every start.
A copy that had been tried still passed: see [Z27](z27-a-copy-that-was-tried.md). A shard of an older program is not cured. If the data folders have been lost or have gone back to before the shard's first count, that is [N1](n1-all-who-knew-went-back.md).

**Cost.** A whole copy of a DynamoDB table is refused too. A move to another table, or a trial on a copied folder, now takes `mayfly backup` and `mayfly restore`, as [aws.md](../../docs/operate/aws.md#restoring-a-table) already advised. So indexes leap, and followers of the log stop.
A first start and a restart need nothing. No format changes, and no call is added.

**Test.** `e2e.TestATableGoesBackToWhenItsShardsWereDown` and `progress.TestACopyOfATableServesOnlyAfterARestore`. `e2e.TestACopyOfATableServesOnceTheDataFolderIsRestored` follows the runbook's way on.

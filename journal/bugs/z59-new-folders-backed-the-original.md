# Z59. New folders let a seed that was left out draw a trial into the original

**Showed.** On PostgreSQL, one seed ran in its old folder, two were restored, and two had new folders and the trial's database. All joined the first, and so did the original's gateway machine.
A confirmed hold was lost, and the original waited for `accept-loss`.

**Found by** an independent tester, on real processes.

**Cause.** A new folder backed any lineage, so the seed that was left out had a majority.

**Fix.** A new folder looks at its database. If that has neither the address nor the boot under which its shard last ran, it is a copy, and the machine does not back the lineage of that run.
It still joins that lineage if a majority backs it without its help.

**Cost.** If a database has restarted under another address, and its shard has not run since, a seed with a new folder does not count towards a start. Start three other seeds, or give each such seed `--cluster-id`.
A seed's answer has the members `on_copy` and `copy_of`.

**Still open.** A new folder backs any lineage if its store is a DynamoDB table, is empty, was last written by a program that noted no address, or has already run in the trial. So does one under `--cluster-id`, and any older program.
An empty store looks like a replacement's. We did not try the rule on DynamoDB.

**Test.** `instance.TestANewFolderOnACopyDoesNotBackTheOriginal`, and `TestNewFoldersThatCannotTellTheirStoreDoNotBackTheOriginal`, which was expected to fail. The look at the database was checked only by hand, on real processes.

A tester met that cost: PostgreSQL came back at a new address, and three seeds had new folders. The other two then wrongly said that a restore had parted them. Keep their folders, and give `--cluster-id` to the three.

**Closed.** A restore now takes the original's ID off the copy's stamp, so a new folder on it cannot join the original, and no restored seed ever does. A new folder on a copy that no restored machine has yet been given is still a replacement machine of the original. Tests: `instance.TestNoMixOfSeedsLeadsARestoreIntoAnEarlierCluster` and `e2e.TestATrialNeverJoinsSeedsOfItsOriginal`. See [A restore makes a new cluster](../decisions/new-cluster.md).

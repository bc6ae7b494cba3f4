# Z55. One restored cluster split into two lineages, and never served again

**Showed.** On PostgreSQL, with all five seeds up, most said that they were "parted by a restore". It came three ways: two seeds were restored late, and started first;
two had lost their folders, and were given `--cluster-id`; one had been off while an older program drew an instance. The fix of [Z35](z35-a-machine-that-was-left-out.md) brought it in.

**Found by** an independent tester, on real processes.

**Cause.** A seed chose the lineage alone, or from the first three answers, and a machine that had run could never follow.

**Fix.** Each restored folder has a random mark, and a new lineage is the marks of a majority of the seeds. Lineages that share a mark are the same, so a restore has
only one, whatever crashes. No seed draws an instance unless a majority is of its lineage. Under `--cluster-id`, a lost card's lineage is read from the shards.

**Cost.** `cluster.json` has the member `mark`. A seed that was left out no longer counts towards the majority that starts a cluster. For older programs, see [Z56](z56-a-trial-joined-a-left-out-seed.md).
If most seeds lose their folders and have only empty stores, the other machines need new folders too.

**Test.** `instance.TestEveryOrderOfRestoresAndStarts` tries every order of first starts, with every set of answers, and with up to two seeds left out. It also broke the first form of this fix. Also `TestWhichLineageIsDrawn` and `e2e.TestNoIndexComesAgainIfTheCardIsLostAfterARestore`.

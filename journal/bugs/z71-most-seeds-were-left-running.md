# Z71. Restored machines join an original whose seeds run at the addresses in their file

**Showed.** Only in the rule: a restored machine joins the original's lineage if a majority of the seeds backs it. It then serves the original from the trial's store, so bookings can be lost, as in [Z59](z59-new-folders-backed-the-original.md).

**Found by** its author, while fixing [Z56](z56-a-trial-joined-a-left-out-seed.md).

**Cause.** With an outside store a restore keeps the ID, and such a machine looks like one that was restored late.

**Tried.** Nothing further. To refuse it would keep out every machine that is restored late, as in [Z55](z55-a-restore-split-in-two.md). Stop the original everywhere first, or give the trial other addresses.

**Test.** `instance.TestARestoredMachineStaysOutOfAnOriginalThatRunsAtItsSeedsAddresses`, which was expected to fail.

**Closed.** A restored machine now belongs to no cluster, and joins only one that is founded on the same origin. `init` refuses while any seed is still the original's. Tests: `instance.TestNoMixOfSeedsLeadsARestoreIntoAnEarlierCluster` and `e2e.TestATrialNeverJoinsSeedsOfItsOriginal`. See [A restore makes a new cluster](../decisions/new-cluster.md).

# K11. The runbook called a refill over while the catalog's records were still empty

**Showed.** In the independent check at `552bef5`, with the catalog's workers paused or absent, the runbook's command showed 0 for 3 s while two of its records were empty.

**Found by** the independent check of the promises.

**Cause.** The keepers' counts of nodes are of routes only.

**Fix.** `mayfly_catalog_nodes_unwell` counts the catalog's nodes that no keeper knows to be well, and the command adds it.

**Cost.** An older keeper does not say, so while one has the catalog the command does not reach 0. Finish an upgrade before replacing disks.

**Test.** `keeper.TestTheCatalogsNodesAreWellOnlyOnFreshNews`, `admin.TestTheRunbookCallsADiskRefilledOnlyWhenEveryNodeIsWell`.

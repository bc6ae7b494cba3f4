# K117. A disk that returns loses its copy of an earlier list of routes

**Found by** a model that [read the code](../decisions/catalog-only-advances.md#what-is-left).

**Cause.** When `cb00b65` accepted the catalog's loss, it kept the cluster's ID. So a disk of the first catalog passes for one of the second, and a keeper brings its copy up to date.

**A fix was built, and not kept.** A copy was left as it is if it gave some number to another route than the catalog does. That passed the test below. But:

- Every later save to that shard failed, and so did `catalog.TestADiskFromAHistoryThatWasGivenUpChangesNoGroup`. An accepted loss needs that save on every shard of its route.
- A founding on those disks was refused, as of two histories. One such disk of seven was enough, and each backup would have had its copy. So no backup of the live routes could be restored.

To set the old copy aside would keep bytes that no command reads. To let a founding choose would need to know which history is meant, and the disks look the same whether the operator wants to go on or to go back.

**Still open.** No later release can make such a cluster, and a restore in place ends it.

**Test.** `catalog.TestACopyOfAnotherHistoryOfTheCatalogIsKept`, expected to fail.

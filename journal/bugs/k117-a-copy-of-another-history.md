# K117. A disk that returns loses its copy of an earlier list of routes

**Found by** a model that [read the code](../decisions/catalog-only-advances.md#what-is-left).

**Cause.** When `cb00b65` accepted the catalog's loss, it kept the cluster's ID. So a disk of the first catalog passes for one of the second, and a keeper brings its copy up to date.

**A fix was built, and not kept.** A copy was left as it is if it gave some number to another route than the catalog does. That passed the test below. But:

- Every later save to that shard failed, and so did `catalog.TestADiskFromAHistoryThatWasGivenUpChangesNoGroup`. An accepted loss needs that save on every shard of its route.
- A founding on those disks was refused, as of two histories. One such disk of seven was enough, and each backup would have had its copy. So no backup of the live routes could be restored.

**To refuse such a cluster** until it is restored in place was weighed next. The only sign is a catalog's term that is a time, which that release's restores leave too, and which only a running shard can read.
So sound clusters would have stopped at an upgrade, for the sake of a disk that may never return.

**Fix.** Before a keeper deletes from the copy of such a catalog, it moves aside each item that lists a live route which the catalog does not know. The copy is then brought up to date as before, so saves, foundings and backups work.
The disks look the same whether the operator wants to go on or to go back. So `mayfly restore --in-place --earlier-routes` says the latter, and puts those items back.

**Cost.** One more read for each save of a copy, only in clusters that 0.1.0 founded. The items hold names, and are never erased.

**Tests.** `catalog.TestACopyOfAnotherHistoryOfTheCatalogIsKept`, which was expected to fail and now looks for the list after it has been taken back, and `e2e.TestTheRoutesFromBeforeAnOlderProgramsAcceptanceCanBeGoneBackTo`, on that release's own folders.

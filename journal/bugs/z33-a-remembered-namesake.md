# Z33. An acceptance orphaned the real ledger, if `up` remembered routes that it had made on the wrong disks

**Showed.** The volumes were not mounted, the loss was accepted, and `up` made its `--routes` anew. The volumes were then mounted while it ran, and the loss was accepted again.
The route came back empty, although five disks had its bookings, and nothing named their records any more.

**Found by** an independent tester, on real processes.

**Cause.** The two routes had one name and number, and other IDs. The newer entry won, from memory, and was spread over the copies that had the older.

**Fix.** Before the catalog's loss is accepted, the disks decide. A route that some copy lists, and that has been displaced but not deleted, gets a new revision if most of its records have a log, and all of its rival's are empty.
The copies carry that to the keepers before the catalog serves. A deleted route never qualifies, since most of its records are closed.

**Cost.** The copies are read twice more. If a route has been displaced, every route is inspected twice more. Without `--yes`, the command still describes the newer route, so it may name a greater loss than there will be.
If even one of the wrong disks is still in place, the command refuses: see [Z46](z46-one-wrong-disk.md). It missed a keeper's memory: see [Z48](z48-only-a-keeper-remembers.md).

**Test.** `admin.TestTheDisksDecideBetweenRoutesOfTwoHistories`.

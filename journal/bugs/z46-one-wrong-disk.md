# Z46. An acceptance orphaned the real ledger, if one of the wrong disks was still in place

**Showed.** On real processes. As in [Z33](z33-a-remembered-namesake.md), but one volume of five was still not mounted. The route went on from the folder under it, and nothing named the four real records any more.
In a test, with only two real disks back and the rest empty, it began again empty.

**Found by** the author of Z33's fix, and a review of it.

**Cause.** The newer route won whenever the disks did not clearly speak for the older.

**Fix.** If a displaced route has any log, the newer wins only if most of its records have one, and most of the older's do not. The older wins only in the reverse case, and if no disk has a record of the newer or lists it.
Such a disk may also have the catalog's best log, which would overrule the choice. Anything else is refused before a byte is written.

**Cost.** The operator must first take one history's disks away. Until then the catalog's loss is not accepted, and so no route's.

**Test.** `admin.TestNoLossIsAcceptedOnDisksOfTwoHistories`.

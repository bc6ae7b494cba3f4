# Z31. A disk from a history that was given up brings back a route that has no records

**Fixed.** It takes a route that was created only in that history, under a name and a number that the list does not have, and the disk being there when a keeper takes over the catalog. A keeper's memory can do the same.

**Showed.** In a test of the catalog. The route is listed again. It has at most a minority of its records, so it waits for its disks, and `/readyz` fails. No other route is touched. `mayfly delete` ends it for good.

**Found by** an independent tester, by reading the code.

**Cause.** The entry overrules none, so no new revision can overrule it. It looks just like the last trace of a route that the catalog has forgotten, which must be listed so that its name is not used afresh.

**Why it is not fixed.** We worked through two fixes on paper, and built a third. Each voids the entries that are older than an acceptance, and each can forget a real route, which is worse than listing a false one.

- A mark in the list, which copies and clients heed. The history that is given up may have had an acceptance too, as when the volumes were not mounted. Its mark would void the real ledger's entries.
- No mark, but a catalog that is newer than its last leap takes no older entry. A catalog that has been rebuilt in part looks just so, and would never be given the rest.
- Built: a client drops each entry in a copy that is older than all that the catalog lists. The test below then passed. But the same bytes are the first disk of a real route to be mounted again,
  and that route's name was given out afresh, so its seats would be sold twice. `catalog.TestARouteThatOnlyALateDiskListsKeepsItsName` showed that, and stays. It has the same scene, so no rule can satisfy both.

A mark that names its leap, and is heeded only in the catalog's own answers, would tell the histories apart, but not which is wanted. It is a new format, which older programs would copy and reinstate, and clients would have to drop entries that they have already taken.

**Test.** `catalog.TestADiskFromAHistoryThatWasGivenUpAddsNoGroup` was expected to fail.

**Closed** by [a catalog that only advances](../decisions/catalog-only-advances.md). Nothing is written back from a copy, and a client drops what it took from one when the catalog answers. The two tests now have different scenes: a disk counts at a founding, and not afterwards. See `catalog.TestADiskFromAHistoryThatWasGivenUpChangesNoGroup` and `catalog.TestARouteThatOnlyOneDiskListsKeepsItsName`.

# Z49. After a loss was accepted by mistake, real disks that return one at a time leave their ledger orphaned

**Fixed.** It takes an acceptance while no volume was mounted, routes that were then made anew, and volumes that are put back in turn while the cluster serves.

**Showed.** As in [Z33](z33-a-remembered-namesake.md), but the volumes were mounted six seconds apart. After the fifth there was no loss to accept, the route was the empty one, and nothing named the real records.

**Found by** an independent tester, on real processes.

**Cause.** Each volume is one disk that is behind, under a catalog that serves. The catalog and the new routes refill on it, and its copy of the list is overwritten. Nothing stops, so nothing is decided.

**Why it is not fixed.** We worked through two fixes on paper, and built neither.

- Let such a disk win, or stop the route. The first real volume has the same bytes as a stray disk from a history that was given up, which must change nothing ([Z1](z1-a-remembered-deletion.md)).
- Keep the displaced entry in the copy. By the fifth volume both routes have all their records, and both may have sold a seat. No command chooses between two routes while one serves,
  and every later acceptance of the catalog's loss would be refused ([Z46](z46-one-wrong-disk.md)). An older keeper would overwrite the entry anyway.

The runbook now says to stop every `up` before the real disks are put back.

**Test.** `catalog.TestRealDisksThatReturnOneAtATimeKeepTheirGroupListed` was expected to fail.

**Closed** by [a catalog that only advances](../decisions/catalog-only-advances.md). A route's loss now makes a new group, and the real records stay listed as its predecessor's. The catalog's loss makes a new cluster, which refuses the real disks unchanged. See `steward.TestALossThatWasAcceptedByMistakeIsUndone`.

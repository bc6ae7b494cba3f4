# A70. An accepted loss offered an intact log whose table was on no disk

**Showed.** In staging [A26](a26-a-huge-snapshot-is-gone.md) with real processes, on PostgreSQL. One table of a route was deleted from all five partitions, and the route stopped. `accept-loss` said that it would go on from entry 2,007.
It stopped again after each of three acceptances, and the fourth left it empty. An operator who had been told so at first could have restored a backup.

**Found by:** not recorded.

**Cause.** A route stops as soon as three nodes have missed the table, and the other two records stay intact. The inspection searched only the snapshots of records that had been given up.

**Fix.** Once some record names a table that its node could not read, the snapshot of every log is searched. As before, a table is gone only if every partition lacks it, and the acceptance gives up
such a log only if its snapshot is still the one that was searched. The same case now says at once that everything is lost, and one acceptance starts the route.

**Cost.** A table that all five disks misread, during the inspection too, now counts against the intact logs as well. So read what `accept-loss` says before you give `--yes`.

**Test.** `sim.TestAnIntactLogWhoseTableIsGoneIsNotOffered`.

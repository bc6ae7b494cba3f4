# A26. An accepted loss offered a log whose huge snapshot was on no disk

**Showed.** In the simulator, with tables that take five seconds to read. No disk had them, and the inspection offered the logs all the same. By reading, the route then gave its records up again after each acceptance.

**Found by:** not recorded.

**Cause.** The fix for [A5](a5-misread-once.md) searches for ten seconds, and counts the rest of a snapshot as there. To count the rest as gone would empty a route that was only misread, which is worse.
A first fix looked out of turn for the tables that a store says it has lost. But only a shard's own disk says so, and that search had the same ten seconds.

**Fix.** A node that gives up its record for want of a table names that table in the record. The inspection reads the manifest, and the tables that any record or store names, with no limit but each call's own.
Only the search of the other tables ends after ten seconds. A name is a hint: a table is still gone only if every partition lacks it.

If the named table reads back and another is gone, the route stops on that one after the acceptance, and names it. So each acceptance gets further.

**Cost.** An inspection may take a few more store calls than fit its ten seconds, for each log that is salvaged. An older program names no table.

With real processes we deleted one table of some 150 from all five partitions on PostgreSQL. `e938bad` did not stop the route within the 15 s that we gave it, so the old symptom was not seen. The fixed program did, and showed [A70](a70-an-intact-log-without-its-table.md).

**Test.** `sim.TestALogWhoseHugeSnapshotIsGoneIsNotOffered`, `TestATableThatTheNodesHaveMissedIsSearchedFirst` and `TestATableThatTheDisksKnowToBeLostIsSearchedFirst`.

# A26. An accepted loss offers a log whose huge snapshot is on no disk

**Open.**

**Showed.** In the simulator, with tables that take five seconds to read. No disk had them, and the inspection offered the logs all the same. By reading, the route then gives its records up again after each acceptance.

**Cause.** The fix for [A5](a5-misread-once.md) searches for ten seconds, and counts the rest of a snapshot as there.

**Fix.** None was tried. To count the rest as gone would empty a route that was only misread, which is worse. A full fix needs a search that outlasts the call, or a record that says which table its node could not read.

**Cost.** The route must be restored, or deleted and created again.

**Test.** `sim.TestALogWhoseHugeSnapshotIsGoneIsNotOffered`, which is expected to fail.

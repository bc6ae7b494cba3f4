# A26. An accepted loss offers a log whose huge snapshot is on no disk

**Open,** where no store says what it has lost.

**Showed.** In the simulator, with tables that take five seconds to read. No disk had them, and the inspection offered the logs all the same. By reading, the route then gives its records up again after each acceptance.

**Cause.** The fix for [A5](a5-misread-once.md) searches for ten seconds, and counts the rest of a snapshot as there. To count the rest as gone would empty a route that was only misread, which is worse.

**Fix.** A shard's own disk names a value that it knows to be lost, and it learns of one when a node fails to read it. The search now asks each store, and looks for those tables out of turn. A table is still gone only if every partition lacks it.

**What is left.** PostgreSQL and DynamoDB name no losses, and no store names a key that is missing. A shard names one loss of a partition at a time, and forgets them when it restarts, so it may take another acceptance.
Nor does this help if a few reads take the ten seconds, as in the first case. A longer search would only move the limit, since the whole call has a minute.
Left to try: a search that outlasts the call, or a record that says which table its node could not read.

**Cost.** One more read of each partition for each log that is salvaged. Where the bug remains, the route must be restored, or deleted and created again.

**Test.** `sim.TestATableThatTheDisksKnowToBeLostIsSearchedFirst`, with simulated disks. `sim.TestALogWhoseHugeSnapshotIsGoneIsNotOffered` is expected to fail.

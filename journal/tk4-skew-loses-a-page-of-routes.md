# TK4. A DynamoDB backup with skew loses a page of the list of routes

**Found by** a model tester, on real processes and the emulator. One of 300 routes was deleted during the backup. The restore passed, `--routes` made `route-1` again, and its seat was sold twice.

**Cause.** A restored catalog is founded from the shards' copies, and on DynamoDB they share one. A change puts its page under a new key and deletes the old, so a backup can have neither. Nothing checks that the pages are all there.

**Still open. No fix has been tried.** It has the cause of [TK2](tk2-skew-around-a-snapshot.md), and rows that are only marked as gone for two minutes would mend both. A check for gaps would miss the last page, which is where routes are created.

**Test.** `catalog.TestACopyThatLacksAPageIsNotReadAsWhole`, expected to fail.

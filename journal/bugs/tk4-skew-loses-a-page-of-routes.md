# TK4. A DynamoDB backup with skew loses a page of the list of routes

**Found by** a model tester, on real processes and the emulator. One of 300 routes was deleted during the backup. The restore passed, `--routes` made `route-1` again, and its seat was sold twice.

**Cause.** A restored catalog is founded from the shards' copies, and on DynamoDB they share one. A change puts its page under a new key and deletes the old, so a backup can have neither. Nothing checked that the pages were all there.

**Fix.** A restore refuses such a table, before it changes a record. A check for gaps alone would miss the last page, which is where routes are created.
So if the list has a gap, is empty, or ends with a full page, the restore scans the table for records of a route that is not listed. That works on backups that were taken before the fix, too.

**Cost.** That backup cannot be restored, though the routes' records are in it: it takes one from another moment. The same holds, needlessly, for one that caught the creation of a page's first route.
The template allows `dynamodb:Scan`. A running cluster does nothing new. The tester's script expects a restore, so it now stops at the refusal.

**Tests.** `catalog.TestACopyThatLacksAPageIsNotReadAsWhole`, `e2e.TestARestoreSaysWhatATableLacks`.

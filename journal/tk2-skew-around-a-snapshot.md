# TK2. A DynamoDB backup with skew loses a route that was taking a snapshot

**Found by** a model tester, on real processes and the emulator. The copy had the deletions of old log rows, and all else from half a second earlier. The route did not serve after the restore.

**Cause.** A node deletes its old log as soon as its snapshot is stored, and a route's nodes all do that within a moment. A backup may have the deletion without the snapshot.

**Still open. No fix has been tried.** These were weighed:

- Copy each row elsewhere before deleting it. That fails: the backup may lack the copy for the same reason.
- Mark a row as gone in place, and delete it two minutes later. A restore can then bring it back. But a load of the log must pass two minutes of marked rows, and somebody must delete those of a worker that has died.
- Have nodes on DynamoDB keep the old log and tables for two minutes. That has the same costs, and short lives would never delete any.

`mayfly restore` used to say "Restored and checked". It now names the route, and exits with 1: `e2e.TestARestoreSaysWhatATableLacks`.

**Test.** `dynamo.TestACopyWithSkewHasALogOrTheSnapshotThatReplacedIt`, expected to fail.

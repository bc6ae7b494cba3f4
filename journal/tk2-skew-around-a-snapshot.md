# TK2. A DynamoDB backup with skew loses a route that was taking a snapshot

**Found by** a model tester, on real processes and the emulator. The copy had the deletions of old log rows, and all else from half a second earlier. The route did not serve after the restore.

**Cause.** A node deletes its old log as soon as its snapshot is stored, and a route's nodes all do that within a moment. A backup may have the deletion without the snapshot.

**Still open.** These were weighed:

- Copy each row elsewhere before deleting it. That fails: the backup may lack the copy for the same reason.
- Mark a row as gone in place, and delete it two minutes later. A restore can then bring it back. But a load of the log must pass two minutes of marked rows, and somebody must delete those of a worker that has died.
- Have nodes on DynamoDB keep the old log and tables for two minutes. That has the same costs, and short lives would never delete any.

**The second was built, and not kept.** It passed the test below. But:

- Two minutes of deleted log, at 50 KB/s, made the read of one value six queries in a row. They must all fit in 1.5 s, so a busy route might not recover until its marks were purged.
- A retired sailing's details left the table after about 130 s, against about 14 s, in one run of each. That is all that the promise allows, with the writer alive. A dead writer's marks would wait for a sweep.
- The tester's script proved nothing about it: on busy cores, half a second of skew lost no record even with the revival left out.

A next try needs the ranges of marked rows in the head, so that reads skip them, and a shard that purges them on time. It must also keep an older program from reading a marked row as live.

`mayfly restore` used to say "Restored and checked". It now names the route, and exits with 1: `e2e.TestARestoreSaysWhatATableLacks`.

**Test.** `dynamo.TestACopyWithSkewHasALogOrTheSnapshotThatReplacedIt`, expected to fail.

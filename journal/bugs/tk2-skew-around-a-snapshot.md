# TK2. A DynamoDB backup with skew loses a route that was taking a snapshot

**Found by** a model tester, on real processes and the emulator. The copy had the deletions of old log rows, and all else from half a second earlier. The route did not serve after the restore.

**Cause.** A node deletes its old log as soon as its snapshot is stored, and a route's nodes all do that within a moment. A backup may have the deletion without the snapshot.

These were weighed first:

- Copy each row elsewhere in the table before deleting it. That fails: the backup may lack the copy for the same reason.
- Mark a row as gone in place, and delete it two minutes later. **That was built, and not kept.** At 50 KB/s the read of one value became six queries in a row, which must fit in 1.5 s. A retired sailing's details left the table after about 130 s, against about 14 s.
- Have nodes keep the old log and tables for two minutes. That has the same costs, and short lives would never delete any.

**Fix.** The copy goes to the bucket, which has no skew. Before rows are deleted, they are put in a [grave](../../store/dynamo/graves.go), an object that is deleted at once and lasts as an old version. A restore already needed those versions brought back.
Each row now has the serial of the head that first had it. So a restore can put back just the rows that the partition had by the moment of the backup's head, and nothing from later. It does so if a record is not whole, or its last rows are missing.
It does the same for the list of routes, which mends [TK4](tk4-skew-loses-a-page-of-routes.md)'s backups, and one that had only an older form of a page.

**What went wrong first.** The restore put back all of two minutes' graves. The new cluster then deleted those rows at once, each batch with its grave, and on the emulator it did not serve in three runs of four.
Now a restore stops once a record is whole. A partition digs four graves at a time.

The tester's script then passed four times of four, two of them with random skew. Without the graves, all five records were broken in each of two runs.

**Cost.** A write that deletes rows takes a query, a read and two calls to S3 more, in a row. Small values, which never reached the bucket, now stay in its old versions for 35 days, as in the table's own backups. Rows have a new attribute.

## A timeout granted the deletion

At first a deletion waited for its grave for half of its time, and then went on without it, as did all of that partition's for 6 s. That happened in two of those four runs.

| option | why not |
|---|---|
| Fail the deletion, and begin afresh at its next try | If the grave and the deletion take over 1.5 s together, no try ever succeeds. |
| Confirm it, and delete later | A read would show what has been deleted, and a crash would leave it. |
| **Fail it, but let the burial go on, and serve the next try** | Chosen. A burial has 6 s, and is remembered for 30, by key and claim, until that key is put again. |

Nodes repeat their deletions beside the log, so no booking waits. But a new route waited for the old page of the list to be deleted from its shards. That now needs only the new page.

**Cost.** While the bucket is down, old rows stay in the table, and a damaged record with stray keys cannot begin to refill.

**Tests.** `dynamo.TestACopyWithSkewHasALogOrTheSnapshotThatReplacedIt`, `dynamo.TestNoRowIsDeletedWithoutAGrave`, `catalog.TestANewRouteNeedsNoOldPageToBeDeleted` and `e2e.TestARestoreSaysWhatATableLacks`. The tester's script was no longer at hand for this second fix.

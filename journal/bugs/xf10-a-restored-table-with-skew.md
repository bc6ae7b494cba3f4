# XF10. A DynamoDB backup from amid writes restored a busy route with nothing left

A model tester copied a table under load, with its heads 0.4 s later than its rows, as DynamoDB's documentation allows a backup to be. `mayfly restore` said "Restored and checked". All five records were then damaged, and `accept-loss` could offer only an empty route.

**Cause.** A head vouches for rows that the copy lacks, so each log had a hole just before its end. A route's records are written at the same moments, so none was whole.

**Fix.** Before it stamps a table, a restore reads every record that the catalog's copy lists. If one is not whole, it claims it, and:

1. drops the deletes in its head, which may hide the log and the tables from before a snapshot that the copy lacks;
2. deletes the values after the last one whose chain and tables are all there. If no value has its tables, the last whole chain stays, since peers may have them.

The claim is above every value's incarnation. With rows later than heads, new values could otherwise sort before old ones, as in [XA7](xa7-fences-that-vanish-from-postgresql.md). A mark of loss is never cut.
A node must not do this for itself: outside a restore, a hole may hide what it has acknowledged.

**Cost.** A restore reads the whole table once. It gives up the writes within the skew. A record with no whole prefix is logged, and left as it is.

**Tests.** `e2e.TestATableThatWasCopiedAmidWritesKeepsWhatCameBefore`, `wal.TestWhichPrefixOfARecordIsWhole`, `provision.TestARestoreRaisesAFenceThatIsOlderThanItsRecord`, `dynamo.TestUndeleteBringsBackTheRowsThatCanBeRead`. None has run on AWS.

**Seen since.** In one of five later runs of the tester's script, the route served, but 3 of 1,094 holds could not be read. That was [TK1](tk1-old-writes-only-in-the-head.md).
The script still fails about one run in six, on 0.3.0 too, since it allows no missing hold. [Those that were timed](../measurements/old-bugs-scripts.md) had been answered at most 6 ms before the copy, which is within the cost above.

# What grows, and where it ends

## The problem

Each table's entry in the manifest named the retired scopes that the table might hold. With about 100,000 retirements the
manifest passed the 4 MB of one store write, and every leader panicked. With names that compress it was stored, passed
the 8 MB that a reader unpacks, and counted as damage. Either way the group never served again.

## The cure

The manifest now keeps one number for each table: about how much of it is dead. A merge finds out which rows those are by
reading the tombstones beside them ([reaper.go](../../internal/node/lsm/reaper.go)). For that, tombstones have moved to a
family of their own, where they lie together and in the same order as the rows.

With 300,000 live scopes named by UUIDs, and 300,000 more retired, the manifest is now 7 KB at most.

We weighed two other ways, and built neither. A cap on the names, with a sweep of whichever table has most, holds only
if sweeps keep up with retirements. Listing tombstones in each table's index saves the reads, but then every call on a new
scope consults indexes that grow with every scope that ever was.

## Everything else

We went through all that grows with a group's history or size and must fit one write, one piece, one letter or a
worker's memory. Rows that say *new* were unbounded, or could pass their limit.

| what | its bound | test |
|---|---|---|
| retired scopes in the manifest | *new:* none are listed | `rsm.TestTheManifestDoesNotGrowWithRetirements` |
| the manifest, against one write and one piece | *new:* above 1 MB it is stored in parts | `lsm.TestAManifestOfAnySizeIsStoredAndReadBack`, `rsm.TestALargeManifestIsStoredInPartsAndCopiedAndRepaired` |
| its list of tables, in memory | *new:* at 8 MB the group takes only retirements, and says so. By arithmetic that is 100 GB of Ferrybook's rows, or 3 GB with the longest keys | `rsm.TestAnOutgrownStateTakesOnlyRetirementsUntilItHasShrunk` |
| its list of the history's tables | beyond 160,000 they are [bundled](../bugs/w3-a-busy-routes-history.md), 1,024 to an entry | `lsm.TestBundlesKeepTheListOfALongHistoryShort` |
| a table's pieces and bytes | a table ends at 1 MB or 10,000 keys, so it has some 65 pieces of the 95 allowed | `lsm.TestATableOfAnyRowsFitsOneWrite` |
| scopes in a table's index | *new:* only those of 8 KB or more are listed | the same |
| what a follower copies at once | *new:* about 2 MB. It was a count of pieces, or 24 MB with large values | none of its own |
| what one call reads | *new:* at 32 MiB the call fails | `rsm.TestACallCannotFetchMoreThanAWorkerHolds` |
| what all calls wait for | *new:* 70 ms of bandwidth a node ([cold-leader.md](cold-leader.md)) | `rsm.TestCallsBeyondTheBandwidthAreRefusedAndHoldUpNoOthers` |
| the tables that a shelf has deleted | *new:* at 100,000 the node claims again, which costs a leader an election | `lsm.TestAShelfDoesNotRememberDeletedTablesForEver` |
| tables' serial numbers | *new:* after 2³² the shelf draws another maker | `lsm.TestNamesDoNotRepeatWhenSerialsRunOut` |
| one value of the log | the tail: 2 MB on a leader, a little over 3 on a follower | `replica.TestEarlyAppendsAreLetInWithinBounds`; the simulator's crowds |
| the number of values in a record | *new:* at 8,192 the record is written afresh. Elections add values and no snapshot | `wal.TestElectionsDoNotPileUpValues` |
| a worker's report | *new:* 2,000 nodes, not 3,000, and 24 KB of their sentences | `mail.TestTheLargestMessagesFitALetter` |
| a request for a handover; a page of the history | 2,000 nodes; 512 KB and one decision | the same |
| a worker's orders | 2,000 nodes | `invocation.TestTheLongestOrdersFitOneRequest` |
| the catalog's commands and pages | a fixed count of names each. Its head has one number for each shard | `catalog.TestLongestNamesFitInCommandsAndPages` |

## What still grows

- Tombstones, and the receipts of scopes that are never retired, stay in tables for ever, as the promises require.
- A group that has stopped because its machine diverged takes no snapshot, and each election adds a few bytes to its log.
  That was [420 entries an hour](admitted-limits.md) in the simulator. By arithmetic, it would take months to outgrow one write.
- A follower that keeps failing to catch up collects no garbage until it has.

# TB5. The Go client's Watch went back across a restore

**Showed.** `mayfly seats --watch` showed a held seat become free, with no release, expiry or error.

**Found by** a model tester.

**Cause.** `Watch` connects again by itself, and nothing in a seat map says which history it is of.

**Fix.** Reads and watches have the header `Mayfly-Lineage`, a hash of the cluster's and the group's IDs. `Watch` ends with `ErrRewound` when it changes. Checking the log, as `Follow` does, would need a right that a kiosk lacks.

**Cost.** 30 bytes on each read of a sailing or booking. A watch ends at any restore, even one that lost nothing.

**Test.** `client.TestAWatchEndsAtARestoreAndNotAtARestart` and `e2e.TestARestoreChangesARoutesLineage`.

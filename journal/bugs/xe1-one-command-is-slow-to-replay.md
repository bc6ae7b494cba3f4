# XE1. The replay of one command of 20 ms kept its group down for 17 s (partly open)

**Found by** a model tester, on real processes. A command looked up 1,200 small keys that were in the cache. Five seconds later the leader's worker was killed, and a write to another scope was answered after 16.6 to 18.1 s.

**Cause.** Each run of the command ends at its first miss, so the replay makes its store calls in a row. [What makes a snapshot due](../../internal/node/apply.go) is the time that commands took with a warm cache and the bytes that they read, and never those round trips.

**Fix.** A command that has read 64 blocks makes a snapshot due at once. And once 16 tries of a call have each stopped for a block, its third stop in a table [fetches all of that](../../internal/node/lsm/txn.go). A replay of 700 look-ups in 12 MB took 8 s, and now takes under 2.5.

**What is left.** A leader may die before its followers have that snapshot. Keys in hundreds of tables are then still fetched in turn. The entry would have to name the keys that its commands read, which may take megabytes. We did not build that.

**Cost.** A group that runs many such commands writes more snapshots, one at a time.

**Tests.** `rsm.TestACommandThatWasQuickIsReplayedInTime` and `rsm.TestAReplayDoesNotWaitForEachBlockInTurn`. `rsm.TestACommandThatLooksIntoManyTablesIsReplayedInTime` is expected to fail.

# TJ2. Writes were confirmed on copied files that nobody had synced

**Found by** a model tester, on real processes. A data folder was copied to a new volume with `cp -a`, and started. The power went 9 s later. Every checkpoint and stamp was then empty, and a confirmed write with them.

**Cause.** A start synced only what Mayfly itself might have left unsynced.

**Fix.** `up` syncs the files of the data folder as it starts, and a disk store those of its own.

**Cost.** One sync for each file at each start, 64 at a time.

**Test.** `e2e.TestFilesThatWereJustCopiedAreSyncedBeforeTheyServe`.

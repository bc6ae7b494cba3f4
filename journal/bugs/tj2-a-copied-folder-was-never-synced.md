# TJ2. `up` confirmed writes on copied files that it had never synced

**Found by** a model tester, on real processes. A data folder was copied to a new volume and started. The power went nine seconds later, and left every shard's checkpoint and stamp empty, and the secret too.

**Cause.** Whatever a process found in its folder, it took for durable. `cp` leaves files in the system's cache for some 30 s.

**Fix.** `up` and each shard [sync their folder's files](../../internal/shard/stamp/sync.go) when they start. `syncfs` would also wait for every other program's writes to the volume.

**Cost.** One sync for each file at a start, 32 at a time. It has not been measured.

**Test.** `e2e.TestAFolderThatHasJustBeenCopiedIsSyncedBeforeItServes`, which asks the kernel for the files' dirty pages. The tester's script passes.

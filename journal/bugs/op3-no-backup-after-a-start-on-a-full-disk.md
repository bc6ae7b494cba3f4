# OP3. After `up` had started on a full disk, every backup failed

**Found** by a model tester. `mayfly backup` said that no shard answers, even once there was room again.

**Cause.** `up` gave up on writing `cluster.json`, which so kept the last run's ports and instance.

**Fix.** After each card, `up` makes the file in which the next will be written, so that has an inode and blocks. If the write fails all the same, it is tried every second. A quota counts as a full disk too, also for a witness's file.

**Cost.** `cluster.json.new` stays in the data folder.

**Test.** `e2e.TestABackupFindsAClusterThatStartedOnAFullDisk`.

# A6. A shard confirmed writes into a file that had no name

**Showed.** Each `*.log` was replaced by a copy of itself under running shards, as `rsync` would. The 280 holds that were acknowledged afterwards were gone at the next start.

**Found by** the first search of `52f117e`.

**Cause.** The store looked only for its `CHECKPOINT`.

**Fix.** A sync fails if its file's name no longer leads to it, and the shard starts again from the files that are there. The cleaner also lists the folder each second. If an older file has gone, the
store still has it open, so it copies the values out and writes a checkpoint. To stop would have been to lose them.
A first fix looked only at the count of links, and so missed a file that was moved aside, as by a rotation of logs, or that had a hard link elsewhere.

**Cost.** Two `stat` calls for each sync, and a listing each second. If a file is *deleted* while the store is writing to it, the shard stops and is damaged, as it was at its next start before.

**Test.** `diskstore.TestNoWriteIsConfirmedIntoAFileThatHasNoName`, `TestNoWriteIsConfirmedIntoAFileThatHasBeenMovedAside` and `TestOlderFilesThatAreDeletedAreRescued`.

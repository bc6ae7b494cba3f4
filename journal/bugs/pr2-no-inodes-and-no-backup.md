# PR2. With no inode left, shards exited, and after a restart no backup could be taken

**Found** by a model tester. It has two causes, whose fixes, costs and tests are those of [XB4](xb4-a-shard-without-inodes-kept-exiting.md) and [OP3](op3-no-backup-after-a-start-on-a-full-disk.md).

# XB4. A shard whose disk had no inodes exited again and again

**Found** by a model tester. Shards ended over 30 times in 25 s, never said `disk full`, and left the reads of idle routes unanswered.

**Cause.** The store knew only the count of free blocks, and any failure to make a file stopped it.

**Fix.** A count of inodes would still miss quotas. So the store goes by what it is refused. After ENOSPC or EDQUOT from a creation or a write, it gives up its reserve and counts as full, until the disk grants it three reserves again.
Meanwhile its log goes on in the present file, a refused frame is written once more, and a checkpoint waits. A sync that fails still stops it, as does a frame that is refused twice.

**Cost.** Without an inode it can make no checkpoint, so its log grows until there is one. While it is full in this way, each second's request for room holds up commits for one `fallocate`.

**Test.** `diskstore.TestADiskIsFullWhateverItLacks`. Quotas have been tried only on its simulated disk.

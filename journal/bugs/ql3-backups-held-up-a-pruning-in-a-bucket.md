# QL3. Backups held up a pruning in a bucket

**Found by** a model tester. With 0.3 s added to each request, backups followed each other at once, and one of sixteen was pruned in 200 s. Pruning is what erases data from a series. No release had this.

**Cause.** Each replacement of a dump waited for all readers, and a backup that was being taken counted as one. So a pruning replaced one dump between two backups, and it replaces some for every shard.

**Fix.** A new backup reads only the labels of earlier dumps, each with one request. So it and a replacement no longer wait for each other, as they never did in a folder. A removal still waits.

**Test.** `backup.TestAPruningReplacesDumpsBesideABackupThatIsBeingTaken`.

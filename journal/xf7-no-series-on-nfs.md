# XF7. No series of backups can be kept on NFS

**Found by** a model tester, under a filter with NFS's rule for locks. No real NFS was used.

**Showed.** `backup --every`, `backup --incremental` and `backups prune` fail with "bad file descriptor". A single backup works.

**Cause.** `lock` opens its file for reading, and NFS gives an exclusive lock only on a file that is open for writing.

**Still open.** No fix has been tried. To open the file for writing is not enough: pruning and restoring lock the series' folder, so those locks must move to a file too.

**Test.** `backup.TestASeriesIsLockedAsNFSRequires`, which is expected to fail.

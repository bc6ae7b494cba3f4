# XF7. No series of backups can be kept on NFS

**Found by** a model tester, under a filter with NFS's rule for locks. No real NFS was used.

**Showed.** `backup --every`, `backup --incremental` and `backups prune` fail with "bad file descriptor". A single backup works.

**Cause.** `lock` opens its file for reading, and NFS gives an exclusive lock only on a file that is open for writing.

**Fix.** A file is opened for writing if its lock is exclusive. The lock that readers share has moved from the folder to a file, `READING`, since NFS keeps a folder's lock to one client. A series that lacks that file and cannot be written is read with no lock: nothing can prune it.

**Cost.** A pruning by an older program does not see a newer one's restore.

**Tests.** `backup.TestASeriesIsLockedAsNFSRequires`, `backup.TestAReaderOfASeriesLocksAFile`.

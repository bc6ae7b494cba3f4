# BG7 and BF9. A series kept the uploads of a backup that was killed

**Found by** two model testers, who killed `backup --incremental` before any of its objects was whole.

**Showed.** Later backups left its parts, with customers' data.

**Cause.** A backup swept only if a listing showed a folder of litter, and an unfinished upload makes no folder.

**Fix.** Every backup sweeps. To do so only after an unfinished one would miss whatever a failed sweep had left.

**Cost.** Two listings and a GET for each backup.

**Test.** `backup.TestTheNextBackupClearsTheUploadsOfOneThatWasKilled`.

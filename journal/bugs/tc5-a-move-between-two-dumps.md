# TC5. A record that moves between two databases' dumps is in neither

**Found by** a model tester, on eight PostgreSQL databases. Three shards were drained after the others' dumps, and before their own. Two routes of six were down after the restore.

**Cause.** The new records were made after their databases' dumps, and the old ones were erased before theirs.

**A wrong proof.** We first argued that no fix exists: a copy shows to no client, so an old record must be erased within its bound whether or not one is being made. That holds only for a backup of which Mayfly is not told.

**Fix.** `mayfly backup` dumps PostgreSQL as it does disks. Each shard reads its schema in one repeatable-read transaction, under its own boot, and all begin together. Pages are read by the function that every read uses, so vanished rows and flipped bits fail the dump.
The pause of forks, the audit and the judgment of each route come with that.

`mayfly restore` fills an empty database. A shard is loaded under another schema's name, read back, stamped and then renamed, so no other machine sees half of one, and a restore that is cut short can be repeated.
The database's first stamp tells one that this backup is filling from a copy, and from one that another backup has filled.

A copy by other tools is still taken for a cluster of one store. Among several it needs `--one-instant`, which nothing can check. A backup of 0.3.0 or before is taken as it was, since its copies may be all that there is.

**Weighed.**

- To keep old records for an hour would cover dumps that are closer than that. But each erasure could be an hour late, and a drain would take that hour too.
- Without `--store`, a restore could put the dumps on disks. But 0.3.0's manual gives the copy only to `up`, so it loads nothing, and says so.
- A series would need the hashes of all values, which the server cannot give without reading them. It is still refused.

**Cost.** A backup on PostgreSQL now needs a running cluster, room for the records, and a snapshot that is open until it ends.

**Tests.** `e2e.TestABackupOfSeveralDatabasesHasTheRecordsThatMoveMeanwhile`, `postgres.TestAWalkShowsOneMoment` and `postgres.TestInstallReplacesOnlyAnEmptySchema`.
They replace `disks.TestARecordThatMovesBetweenTwoDumpsIsInOne`, which was expected to fail, and demanded that the old record be kept.
`e2e.TestABackupOfPostgreSQLIsRestoredBesideTheOriginal` now wants the warning from `restore`, and not from `backup`. `e2e.TestARouteThatIsCreatedBetweenTwoDumpsServesAfterTheRestore` and `e2e.TestARestoreOfTwoTablesMendsTheirListsAndAddsUpTheirLosses` give `--one-instant`.

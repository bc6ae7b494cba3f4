# XG4. `safe-to destroy`, `backup` and `restore --check` took a spoilt record for a whole one

**Found** by a model tester. A bit flipped in a log's value on its way to a shard, and more writes followed. Two other machines were then called safe to destroy, and a backup without them was called whole. Neither cluster served once its workers had died.

**Cause.** The disk's checksum was taken after the flip. The scrub and the backup trusted that, and opened only the seal of a log's newest value.

**Fix.** One `provision.Audit` judges a record as its next worker would. It opens every seal, assembles the log, and looks for every piece that the snapshot lists, through its bundles too.

- A shard audits its records a minute after it starts, daily, and when `safe-to destroy` asks. It names the flaws to the record's node just as a disk names its losses, so the same code mends them.
  On DynamoDB it audits only when asked, since reads are billed and a table cannot list one shard's records.
- A running node changes its record between two pages. So a flaw counts only if it is still there under a later log.
- `backup` and `restore --check` audit each record in the dumps.
- A dump of changes shows too little to be assembled. So whatever is spoilt is kept out of the outline, as is the whole of a record that lacks something, and the next dump shows it again. No backup rests on one of an earlier format, whose outline may hide a flaw.

Two other ways were weighed. `up` could read the records itself, as it did for outside stores, but they would all cross one link, and nobody would tell the nodes. The disk's own scrub could open the seals, but would miss what is absent, and PostgreSQL.

A backup that the tester's script took under `6a125c19`, which called it whole, is now refused. At 2,500 writes a second on three routes, with workers that lived 12 s, 25 questions and 52 backups raised no false alarm.

**Cost.** A disk is read twice a day in place of once, at 5 MB/s, and a PostgreSQL shard once in place of never. An audit keeps one record's log, and a key for each of its pieces, in memory. A series is copied in full once after the upgrade.

**Tests.** The tester's script now passes because the flip is caught on the link, which shows nothing of this. So the tests have a store keep spoilt bytes faithfully:
`e2e.TestASpoiltRecordIsMendedBeforeAnotherIsSafeToDestroy`, `backup.TestASpoiltRecordCountsInEveryBackupUntilItIsMended`, `shard.TestAShardFindsAFlawUnaskedAndTellsItsNode`,
`provision.TestAnAuditFindsWhatTheNextWorkerWouldMiss` and `lsm.TestAnAuditMissesNoPiece`.

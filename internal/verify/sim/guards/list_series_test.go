package guards

// The guards of incremental backups.
var seriesGuards = []guard{
	{
		name:    "backup-copies-logs-afresh-after-a-restart",
		test:    test{"internal/shard/dump", "TestALogIsCopiedAfreshAfterARestart"},
		symptom: `a restart has left`,
	},
	{
		name:    "backup-skips-only-span-that-is-unchanged",
		test:    test{"internal/shard/dump", "TestChangesAddUpToAFullDump"},
		symptom: `round \d+`,
	},
	{
		name:    "backup-reads-each-part-to-its-checksum",
		test:    test{"internal/shard/dump", "TestDamageToAnyPartIsNoticed"},
		symptom: `of part 1 gives`,
	},
	{
		name:    "backup-rests-on-no-missing-file",
		test:    test{"internal/daemon/backup", "TestAFlawIsNamedAndHarmsNoOtherBackup"},
		symptom: `the backup after the loss`,
	},
	{
		name:    "prune-spares-all-before-a-flaw",
		test:    test{"internal/daemon/backup", "TestAFlawIsNamedAndHarmsNoOtherBackup"},
		symptom: `pruning has removed [1-9]`,
	},
	{
		name:    "prune-reads-the-full-copy-that-it-relies-on",
		test:    test{"internal/daemon/backup", "TestPruningGivesUpNothingForAFullCopyThatIsDamaged"},
		symptom: `pruning has removed 1`,
	},
	{
		name:    "prune-removes-no-backup-that-another-needs",
		test:    test{"internal/daemon/backup", "TestAShardThatComesBackKeepsItsBaseFromBeingRemoved"},
		symptom: `is missing`,
	},
	{
		name:    "bucket-takes-one-backup-in-a-place",
		test:    test{"internal/daemon/backup", "TestOnlyOneBackupTakesAPlaceInABucket"},
		symptom: `two backups have the place`,
	},
	{
		name:    "bucket-fences-whoever-has-lost-a-lock",
		test:    test{"internal/daemon/backup", "TestABackupThatWasTakenForDeadIsNotPublished"},
		symptom: `is listed: .* is missing`,
	},
	{
		name:    "series-in-a-folder-goes-on-after-its-buckets-last-name",
		test:    test{"internal/daemon/backup", "TestASeriesThatWasKilledCanBeCopiedEitherWay"},
		symptom: `some backups are gone`,
	},
	{
		name:    "bucket-lists-only-published-backups",
		test:    test{"internal/daemon/backup", "TestABackupThatWasTakenForDeadIsNotPublished"},
		symptom: `an unfinished backup is listed`,
	},
	{
		name:    "bucket-pruning-ends-the-uploads-of-earlier-ones",
		test:    test{"internal/daemon/backup", "TestAPruningThatWasTakenForDeadReplacesNoFile"},
		symptom: `is listed: .* is missing`,
	},
	{
		name:    "bucket-creates-each-file-once",
		test:    test{"internal/daemon/backup", "TestNoWriteThatLandsLateSpoilsASeries"},
		symptom: `is listed: .* is missing`,
	},
	{
		name:    "bucket-removes-only-the-file-that-it-has-seen",
		test:    test{"internal/daemon/backup", "TestAFailedBackupsLateRequestsSpareTheNextInItsPlace"},
		symptom: `after a late DELETE`,
	},
	{
		name:    "bucket-lists-a-backup-that-a-listing-misses",
		test:    test{"internal/daemon/backup", "TestNoListingMakesAPruningRemoveWhatIsNeeded"},
		symptom: `is listed: .* is missing`,
	},
	{
		name:    "prune-reads-back-what-it-has-replaced",
		test:    test{"internal/daemon/backup", "TestACopyThatGoesWrongKeepsTheEarlierBackups"},
		symptom: `pruning has removed 1`,
	},
	{
		name:    "bucket-takes-no-200-without-its-result",
		test:    test{"store/bucket", "TestAnAnswerWithNoResultConfirmsNothing"},
		symptom: `a put ends with <nil>`,
	},
}

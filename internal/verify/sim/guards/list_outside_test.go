package guards

// The guards against what PostgreSQL and DynamoDB may do.
var outsideGuards = []guard{
	{
		name:    "wildcard-does-not-stand-for-standby",
		test:    test{"store/postgres", "TestWhichArrangementsAreSafe"},
		symptom: `any two may: noted .*, with the error <nil>`,
	},
	{
		name:    "listed-name-counts-though-nobody-has-it",
		test:    test{"store/postgres", "TestWhichArrangementsAreSafe"},
		symptom: `one that has never been seen may: noted .*, with the error <nil>`,
	},
	{
		name:    "commit-that-meets-reload-does-not-count",
		test:    test{"store/postgres", "TestAReloadDuringAWriteIsNotMissed"},
		symptom: `a write was acknowledged, though fsync was turned off`,
	},
	{
		name:    "damaged-schema-is-kept-while-it-is-needed",
		test:    test{"internal/shard", "TestADamagedSchemaIsKeptWhileItMayBeNeeded"},
		symptom: `it was set aside while it was needed`,
	},
	{
		name:    "schema-that-was-set-aside-is-kept-until-shard-is-refilled",
		test:    test{"internal/shard", "TestADamagedSchemaIsKeptWhileItMayBeNeeded"},
		symptom: `the schemas that are left are \[\]`,
	},
	{
		name:    "damaged-stamp-of-database-is-replaced-only-by-its-owner",
		test:    test{"internal/shard", "TestOnlyItsOwnShardMendsTheStampOfADatabase"},
		symptom: `a stranger has taken the database`,
	},
	{
		name:    "database-that-is-behind-gets-new-boot",
		test:    test{"internal/daemon/witness", "TestADatabaseThatWentBackWhileItsShardWasDownGetsANewBoot"},
		symptom: `it keeps its boot`,
	},
	{
		name:    "table-that-becomes-global-stops-its-store",
		test:    test{"store/dynamo", "TestAStoreStopsWhenItsTableBecomesGlobal"},
		symptom: `it has not stopped`,
	},
	{
		name:    "deleted-rows-go-before-delete-is-answered",
		test:    test{"store/dynamo", "TestADeleteWithNoLaterWriteReachesItsRow"},
		symptom: `the row is left`,
	},
	{
		name:    "only-erased-partition-loses-its-originals-objects",
		test:    test{"store/dynamo", "TestADeletionAfterARestoreLeavesNoObjects"},
		symptom: `the original has lost an object`,
	},
	{
		name:    "upload-whose-write-may-yet-land-is-not-swept",
		test:    test{"store/dynamo", "TestAWriterSweepsWhatItHasDeleted"},
		symptom: `1 objects are left`,
	},
	{
		name:    "restore-does-not-undo-mark-of-loss",
		test:    test{"internal/node/wal", "TestWhichPrefixOfARecordIsWhole"},
		symptom: `lost after a hole: it keeps 1`,
	},
	{
		name:    "restore-raises-fence-above-records-values",
		test:    test{"internal/records", "TestARestoreRaisesAFenceThatIsOlderThanItsRecord"},
		symptom: `the fence is 1`,
	},
	{
		name:    "restore-leaves-out-no-shard-that-its-table-needs",
		test:    test{"e2e", "TestARestoreOnATableLeavesOutADeadMachineOnlyIfItIsHealed"},
		symptom: `the earlier table is not refused`,
	},
	{
		name:    "restored-table-gives-each-record-its-whole-prefix",
		test:    test{"e2e", "TestATableThatWasCopiedAmidWritesKeepsWhatCameBefore"},
		symptom: `the restore has cut no record back`,
	},
	{
		name:    "standbys-own-settings-are-looked-at",
		test:    test{"store/postgres", "TestAStandbyThatCouldLoseWhatItConfirmsIsRefused"},
		symptom: `beside a standby that does not sync, a write got <nil>`,
	},
	{
		name:    "standby-that-was-promoted-at-recovery-target-is-refused",
		test:    test{"store/postgres", "TestAStandbyThatWasPromotedAtARecoveryTargetIsRefused"},
		symptom: `got <nil>, want a refusal`,
	},
	{
		name:    "table-takes-no-write-after-one-that-its-store-has-forgotten",
		test:    test{"store/dynamo", "TestAResumedFunctionWritesNothing"},
		symptom: `overwritten with other bytes`,
	},
	{
		name:    "late-copy-of-a-bid-adopts-no-write",
		test:    test{"store/dynamo", "TestALateCopyOfABidLetsNoResumedFunctionWrite"},
		symptom: `its write gets <nil>`,
	},
	{
		name:    "machine-on-another-store-than-most-seeds-runs-nothing",
		test:    test{"e2e", "TestAMachineWithAnOutdatedStoreRunsNoShard"},
		symptom: `the outdated machine has said so`,
	},
	{
		name:    "commit-that-meets-standbys-reload-does-not-count",
		test:    test{"store/postgres", "TestACommitThatAStandbyConfirmsBetweenTwoReloadsDoesNotCount"},
		symptom: `the standby has synced nothing`,
	},
	{
		name:    "standby-that-cannot-be-asked-is-refused",
		test:    test{"store/postgres", "TestAStandbyWithoutFsyncIsRefusedThoughTheURLOmitsIt"},
		symptom: `got <nil>, want a refusal`,
	},
	{
		name:    "postgres-store-draws-its-own-boot",
		test:    test{"store/remote", "TestAResumedProcessWritesNothingAfterItsShardHasRestarted"},
		symptom: `has overwritten the sale`,
	},
	{
		name:    "tails-are-forgotten-only-with-their-boot",
		test:    test{"store/postgres", "TestRowsThatVanishFromBothTablesAreMissed"},
		symptom: `its record is still trusted`,
	},
	{
		name:    "unsure-deletion-excuses-only-its-own-keys",
		test:    test{"store/postgres", "TestADeletionThatMayYetLandHidesNoLaterLoss"},
		symptom: `a read gets <nil>`,
	},
	{
		name:    "server-that-may-be-an-old-primary-vouches-for-nothing",
		test:    test{"store/postgres", "TestOnlyAServerThatCannotBeAnOldPrimaryShowsItsBoot"},
		symptom: `vouches for itself`,
	},
	{
		name:    "restarted-database-ends-streak",
		test:    test{"internal/daemon/witness", "TestADatabaseKeepsItsStreakOnlyWhileItsServerRunsOn"},
		symptom: `after the server has restarted`,
	},
	{
		name:    "postgres-checks-hash-of-statement",
		test:    test{"store/postgres", "TestAStatementThatIsChangedOnTheWayFails"},
		symptom: `the record has`,
	},
	{
		name:    "postgres-checks-hash-of-schema",
		test:    test{"store/postgres", "TestASchemaThatIsChangedOnTheWayIsNotInstalled"},
		symptom: `the changed functions are installed`,
	},
}

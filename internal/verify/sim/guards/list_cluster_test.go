package guards

// The guards of the cluster's identity and its backups.
var clusterGuards = []guard{
	{
		name:    "notice-needs-the-clusters-key",
		test:    test{"internal/daemon/instance", "TestAStrangersNoticeHasNobodyCalledBack"},
		symptom: `a call back is true`,
	},
	{
		name:    "founding-needs-every-seed",
		test:    test{"internal/daemon/instance", "TestEmptySeedsFoundNothingWhileAnotherIsSilent"},
		symptom: `founding it again: <nil>`,
	},
	{
		name:    "seeds-own-word-does-not-count-against-its-objectors",
		test:    test{"internal/daemon/instance", "TestASeedAndItsSuccessorAreNeverBothLetIn"},
		symptom: `two machines run store-\d+`,
	},
	{
		name:    "new-shard-needs-most-of-seeds",
		test:    test{"internal/daemon/instance", "TestAMachineNeedsAMajorityForItsShards"},
		symptom: `has joined .* on the word of two seeds`,
	},
	{
		name:    "backup-that-is-checked-is-judged-by-its-dumps",
		test:    test{"internal/daemon/backup", "TestACheckDoesNotTakeTheManifestsWord"},
		symptom: `empty records, it has lost \[\]`,
	},
	{
		name:    "backups-lost-values-count-against-it",
		test:    test{"internal/daemon/backup", "TestARouteIsJudgedByItsDumps"},
		symptom: `ddtww: stopped is false`,
	},
	{
		name:    "restored-machine-joins-only-its-origins-cluster",
		test:    test{"internal/daemon/instance", "TestNoMixOfSeedsLeadsARestoreIntoAnEarlierCluster"},
		symptom: `another restored machine joins original: true`,
	},
	{
		name:    "backup-of-a-succession-needs-all-its-shards",
		test:    test{"e2e", "TestNoBackupIsWholeWithoutAShardOfASuccession"},
		symptom: `only shard is not refused: Backed up`,
	},
	{
		name:    "no-restore-in-place-during-a-founding",
		test:    test{"e2e", "TestARestoreInPlaceThatIsRepeatedDuringTheFoundingPartsNoMachines"},
		symptom: `a second restore is not turned away during the founding`,
	},
	{
		name:    "replaced-disk-from-before-format-4-is-not-refilled",
		test:    test{"e2e", "TestRealDisksFromBeforeAnOlderProgramsAcceptanceKeepTheirSale"},
		symptom: `the real disk of store-0 is being refilled`,
	},
	{
		name:    "partial-stand-in-of-format-3-counts-too",
		test:    test{"internal/daemon/witness", "TestADiskThatAnOlderProgramReplacedGivesUpNoRecord"},
		symptom: `it had only some: got <nil>`,
	},
	{
		name:    "succession-excuses-no-later-loss",
		test:    test{"internal/daemon/admin", "TestASuccessionWaitsForTheLogThatWasAgreedTo"},
		symptom: `the route goes on without the log that was agreed to`,
	},
	{
		name:    "restored-seed-joins-only-a-founding",
		test:    test{"internal/daemon/instance", "TestNoMixOfSeedsLeadsARestoreIntoAnEarlierCluster"},
		symptom: `a restored seed joins first`,
	},
	{
		name:    "few-seeds-do-not-outvote-a-restore",
		test:    test{"internal/daemon/instance", "TestNoMixOfSeedsLeadsARestoreIntoAnEarlierCluster"},
		symptom: `a new folder joins original: true`,
	},
	{
		name:    "no-founding-while-a-machine-misses-its-folder",
		test:    test{"internal/daemon/instance", "TestNoClusterIsFoundedWhileAMachineMissesItsFolder"},
		symptom: `a cluster is founded, although`,
	},
	{
		name:    "old-cluster-stops-once-a-seed-is-restored",
		test:    test{"internal/daemon/instance", "TestAClusterStopsWhileASeedIsRestoredInItsPlace"},
		symptom: `the old cluster sells on`,
	},
	{
		name:    "folder-whose-volume-is-missing-is-not-deleted",
		test:    test{"internal/daemon/datadir", "TestInitTellsAFolderThatIsAwayFromOneThatIsDeleted"},
		symptom: `an empty ledger is founded`,
	},
	{
		name:    "machine-remembers-what-its-reverted-folder-does-not",
		test:    test{"internal/daemon/witness", "TestAFolderThatGoesBackIsRaisedByItsLandmark"},
		symptom: `the machine has forgotten`,
	},
	{
		name:    "founding-needs-one-origin",
		test:    test{"internal/daemon/instance", "TestOnlySeedsThatWereRestoredAlikeFoundACluster"},
		symptom: `a cluster is founded, although`,
	},
	{
		name:    "repeated-restore-clears-only-its-own-files",
		test:    test{"internal/daemon/backup", "TestARestoreThatIsCutShortCanBeRepeated"},
		symptom: `a cluster's disk had`,
	},
	{
		name:    "postgres-checks-bids-boot",
		test:    test{"store/postgres", "TestABidChangesNothingUnderAnotherBoot"},
		symptom: `alone, it gets <nil>`,
	},
	{
		name:    "restore-ends-schemas-boot",
		test:    test{"internal/shard", "TestARestoreFencesWhoeverHasTheDatabaseOpen"},
		symptom: `after the restore, a write of the old cluster gets <nil>`,
	},
	{
		name:    "stored-lineage-keeps-left-out-machine-out",
		test:    test{"internal/daemon/instance", "TestAMachineThatAStoredRestoreLeftOutStaysOut"},
		symptom: `has joined the restored cluster`,
	},
	{
		name:    "stored-lineage-keeps-originals-client-out",
		test:    test{"store/remote", "TestOnlyTheShardThatIsMeantAnswers"},
		symptom: `want "a restore has parted"`,
	},
	{
		name:    "stored-lineage-spares-originals-database",
		test:    test{"internal/daemon/witness", "TestTheDatabaseOfAnotherLineageIsNotTakenForAnOldOne"},
		symptom: `with origin "": got <nil>`,
	},
	{
		name:    "store-stays-restored-until-it-has-counted",
		test:    test{"internal/daemon/witness", "TestATableThatIsRestoredInPlaceOutlastsACrashAtItsFirstCount"},
		symptom: `start 1 is refused`,
	},
	{
		name:    "look-at-a-database-is-rolled-back",
		test:    test{"internal/shard", "TestADatabaseThatIsOnlyCheckedIsLeftAsItIs"},
		symptom: `the database has changed`,
	},
	{
		name:    "database-is-known-by-any-name-of-its-server",
		test:    test{"store/postgres", "TestALocationIsTheSameUnderAnyNameOfItsServer"},
		symptom: `the original passes for a copy`,
	},
	{
		name:    "watchdog-is-fed-only-while-up-answers",
		test:    test{"internal/daemon/supervisor", "TestTheWatchdogIsFedOnlyWhileTheProbeIsAnswered"},
		symptom: `a process that hangs is not restarted`,
	},
	{
		name:    "repacking-asks-launchers-for-room",
		test:    test{"internal/daemon/admin", "TestARepackingWaitsForLaunchersAndNeedsTheirRoom"},
		symptom: `routes have moved to workers that cannot start`,
	},
	{
		name:    "database-is-known-however-it-is-reached",
		test:    test{"e2e", "TestATrialIsRefusedTheOriginalsDatabaseBehindAPooler"},
		symptom: `<nil>; want "it is the very store"`,
	},
	{
		name:    "table-that-is-behind-is-not-restored-in-place",
		test:    test{"e2e", "TestATableThatIsBehindIsRestoredOnlyIntoAnEmptyFolder"},
		symptom: `<nil>; want "it is behind"`,
	},
	{
		name:    "founding-ends-restored-schemas-boot",
		test:    test{"internal/shard", "TestARestoreFencesWhoeverHasTheDatabaseOpen"},
		symptom: `after the founding, a write of the old cluster gets <nil>`,
	},
}

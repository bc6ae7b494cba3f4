package guards

// The guards of what a backup and a restore refuse.
var restoreGuards = []guard{
	{
		name:    "no-url-is-taken-for-a-path",
		test:    test{"cmd/mayfly", "TestNoCommandTakesAURLForAPath"},
		symptom: `for a path`,
	},
	{
		name:    "no-restore-by-a-clock-before-its-backup",
		test:    test{"e2e", "TestARestoreIsRefusedByAClockThatIsBeforeItsBackup"},
		symptom: `a clock that is a day behind restores it`,
	},
	{
		name:    "no-founding-beside-a-running-origin",
		test:    test{"internal/daemon/instance", "TestARestoreOnOtherMachinesIsNotFoundedBesideTheOldCluster"},
		symptom: `a cluster is founded, although cluster`,
	},
	{
		name:    "restore-on-one-machine-asks-the-backups-machines",
		test:    test{"internal/daemon/backup", "TestARestoreOnOneMachineKnowsWhomToAsk"},
		symptom: `its founding would ask \[\]`,
	},
	{
		name:    "no-founding-beside-an-origin-on-the-same-host",
		test:    test{"internal/daemon/instance", "TestARestoreIsNotFoundedBesideAnOriginOnItsOwnHost"},
		symptom: `a cluster is founded, although cluster`,
	},
	{
		name:    "restored-cluster-keeps-its-family",
		test:    test{"internal/daemon/instance", "TestARestoreIsNotFoundedBesideARestoreOfARestore"},
		symptom: `a cluster is founded, although cluster`,
	},
	{
		name:    "no-founding-beside-a-silent-origin",
		test:    test{"internal/daemon/instance", "TestARestoreOnOtherMachinesIsNotFoundedBesideTheOldCluster"},
		symptom: `a cluster is founded, although --replace`,
	},
	{
		name:    "machine-that-waits-names-its-cluster",
		test:    test{"internal/daemon/instance", "TestARestoreIsNotFoundedBesideOldMachinesThatWait"},
		symptom: `a cluster is founded, although cluster`,
	},
	{
		name:    "no-founding-beside-a-restore-that-waits",
		test:    test{"internal/daemon/instance", "TestARestoreIsNotFoundedBesideOldMachinesThatWait"},
		symptom: `a cluster is founded, although another restore`,
	},
	{
		name:    "old-machine-names-its-seeds",
		test:    test{"internal/daemon/instance", "TestARestoreFollowsTheOldClusterToItsNewMachines"},
		symptom: `a cluster is founded, although cluster`,
	},
	{
		name:    "no-founding-beside-a-single-machine-elsewhere",
		test:    test{"internal/daemon/instance", "TestASingleOldMachineMustBeSeenToHaveStopped"},
		symptom: `a cluster is founded, although --replace`,
	},
	{
		name:    "name-does-not-show-an-old-machine",
		test:    test{"internal/daemon/instance", "TestEachOldMachineMustShowThatItHasLeftTheOrigin"},
		symptom: `a cluster is founded, although has not shown`,
	},
	{
		name:    "machine-that-joined-is-an-old-machine",
		test:    test{"internal/daemon", "TestEveryMachineWithAShardIsRemembered"},
		symptom: `it remembers`,
	},
	{
		name:    "machine-without-a-card-counts-as-an-old-one",
		test:    test{"internal/daemon", "TestAMachineWithoutACardMustShowThatTheOriginHadIt"},
		symptom: `its founding would ask \[\]`,
	},
	{
		name:    "later-cluster-hides-no-memo",
		test:    test{"internal/daemon", "TestALandmarkNamesTheLastSeedsOfItsCluster"},
		symptom: `the trial hides the move`,
	},
	{
		name:    "no-founding-while-a-machine-is-being-restored",
		test:    test{"internal/daemon/instance", "TestNoClusterIsFoundedWhileAMachineIsBeingRestored"},
		symptom: `a cluster is founded, although m6`,
	},
	{
		name:    "no-founding-while-a-machine-lacks-its-backup",
		test:    test{"internal/daemon/instance", "TestNoClusterIsFoundedWhileAMachineIsBeingRestored"},
		symptom: `a cluster is founded, although restored alike`,
	},
	{
		name:    "remembered-flag-trusts-no-disk",
		test:    test{"internal/daemon", "TestAMachineThatHasJoinedForgetsACopiedFlagThatTrustsDisks"},
		symptom: `it asks for trust after 1h`,
	},
	{
		name:    "no-empty-ledger-while-a-volume-is-unmounted",
		test:    test{"internal/daemon/datadir", "TestInitFoundsNothingWhereAVolumeShouldBeMounted"},
		symptom: `init gets <nil>`,
	},
	{
		name:    "no-founding-beside-a-restore-of-unknown-family",
		test:    test{"internal/daemon/instance", "TestTheWordForAnOriginDoesNotCoverARestoreOnItsMachines"},
		symptom: `a cluster is founded, although cluster`,
	},
	{
		name:    "second-restore-still-supplants-the-first-cluster",
		test:    test{"internal/daemon/instance", "TestAClusterStopsWhileASeedHasBeenRestoredTwice"},
		symptom: `the old cluster sells on`,
	},
	{
		name:    "dump-of-a-database-is-one-snapshot",
		test:    test{"store/postgres", "TestAWalkShowsOneMoment"},
		symptom: `the walk shows`,
	},
	{
		name:    "dump-of-a-database-is-under-its-shards-boot",
		test:    test{"store/postgres", "TestAWalkShowsOneMoment"},
		symptom: `a walk under an old boot`,
	},
	{
		name:    "dump-of-a-database-has-each-confirmed-tail",
		test:    test{"store/postgres", "TestAWalkMissesRowsThatVanishFromBothTables"},
		symptom: `the walk shows`,
	},
	{
		name:    "database-with-another-backup-is-no-copy",
		test:    test{"e2e", "TestABackupOfSeveralDatabasesHasTheRecordsThatMoveMeanwhile"},
		symptom: `another backup is restored over it`,
	},
	{
		name:    "several-copies-need-the-operators-word",
		test:    test{"e2e", "TestABackupOfSeveralDatabasesHasTheRecordsThatMoveMeanwhile"},
		symptom: `copies from different times are taken`,
	},
	{
		name:    "group-that-was-not-found-is-not-taken-for-paused",
		test:    test{"internal/daemon/backup", "TestForksAreNotTakenForPausedIfTheirGroupsCannotBeLookedUp"},
		symptom: `it is sure`,
	},
	{
		name:    "copy-of-another-history-is-set-aside",
		test:    test{"internal/catalog", "TestACopyOfAnotherHistoryOfTheCatalogIsKept"},
		symptom: `its list of routes is overwritten`,
	},
}

package guards

// The guards of which disk may serve.
var progressGuards = []guard{
	{
		name: "disk-is-behind-within-run",
		test: test{"internal/cluster/progress", "TestEveryShortStoryOfAccidents"},
	},
	{
		name: "stand-in-replaces-what-it-has-refilled",
		test: test{"internal/cluster/progress", "TestEveryShortStoryOfAccidents"},
	},
	{
		name: "stand-in-replaces-nothing-else",
		test: test{"internal/cluster/progress", "TestEveryShortStoryOfAccidents"},
	},
	{
		name: "disk-that-is-refilling-says-so",
		test: test{"internal/cluster/progress", "TestLongStoriesOfAccidents"},
	},
	{
		name: "disk-gives-up-its-records-once-for-run",
		test: test{"internal/cluster/progress", "TestLongStoriesOfAccidents"},
	},
	{
		name: "run-needs-witness-besides-its-own-folder",
		test: test{"internal/cluster/progress", "TestEveryShortStoryOfAccidents"},
	},
	{
		name: "disk-that-has-run-elsewhere-is-refused",
		test: test{"internal/cluster/progress", "TestEveryShortStoryOfAccidents"},
	},
	{
		name: "disk-that-has-run-on-is-refused",
		test: test{"internal/cluster/progress", "TestADiskThatRanOnAfterItWasCopiedIsRefusedByTheCopy"},
	},
	{
		name: "most-witnesses-outweigh-one-that-vouches",
		test: test{"internal/cluster/progress", "TestAFolderFromACopyIsOutvoted"},
	},
	{
		name: "folder-from-copy-makes-no-disk-lost",
		test: test{"internal/cluster/progress", "TestAFolderFromACopyIsOutvoted"},
	},
	{
		name: "old-folders-do-not-vouch-for-each-other",
		test: test{"internal/cluster/progress", "TestHowManySeedsADiskWaitsFor"},
	},
	{
		name: "databases-first-count-is-read-back-too",
		test: test{"internal/cluster/progress", "TestADatabaseThatGoesBackWhileItIsJudgedIsFoundOut"},
	},
	{
		name: "copy-of-table-needs-restore",
		test: test{"internal/cluster/progress", "TestACopyOfATableServesOnlyAfterARestore"},
	},
	{
		name: "trial-does-not-make-copy-of-table-original",
		test: test{"internal/cluster/progress", "TestACopyOfATableThatHasBeenTriedIsStillRefused"},
	},
	{
		name: "disk-is-judged-by-every-machine-that-knows-better",
		test: test{"internal/cluster/progress", "TestAnyMachineKnowsThatTheSeedsAreBehind"},
	},
	{
		name: "every-machine-is-told-of-every-count",
		test: test{"internal/cluster/progress", "TestEveryMachineIsToldOfEveryShard"},
	},
	{
		name: "shard-whose-up-hangs-notes-its-counts",
		test: test{"internal/cluster/progress", "TestAShardNotesItsCountsWhileItsOnlyWitnessHangs"},
	},
	{
		name: "only-lone-machines-shard-does-without-any-up",
		test: test{"internal/cluster/progress", "TestOnlyALoneMachinesShardDoesWithoutAnyUp"},
	},
	{
		name: "up-that-wakes-reads-its-shards-notes",
		test: test{"internal/cluster/progress", "TestAShardNotesItsCountsWhileItsOnlyWitnessHangs"},
	},
	{
		name: "shards-calls-are-screened-while-another-machine-answers",
		test: test{"internal/cluster/progress", "TestAMachineGoesBackWithItsMemoryAndItsClocks"},
	},
	{
		name: "look-asks-every-machine",
		test: test{"internal/cluster/progress", "TestAMachineGoesBackWithItsMemoryAndItsClocks"},
	},
	{
		name: "only-look-that-finds-nothing-clears-calls",
		test: test{"internal/cluster/progress", "TestALookoutClearsNoCallOnceAMachineKnowsBetter"},
	},
	{
		name: "look-needs-answer",
		test: test{"internal/cluster/progress", "TestAMachineGoesBackWithItsMemoryAndItsClocks"},
	},
	{
		name: "machine-that-has-been-silent-is-still-waited-for",
		test: test{"internal/cluster/progress", "TestALookoutClearsNoCallOnceAMachineKnowsBetter"},
	},
	{
		name: "another-clocks-leap-clears-no-call-until-count-is-noted-again",
		test: test{"internal/cluster/progress", "TestALookoutWaitsLongerWhenThereIsCauseForDoubt"},
	},
	{
		name: "look-waits-longer-for-first-of-many-machines-without-shards",
		test: test{"internal/cluster/progress", "TestALookoutWaitsLongerWhenThereIsCauseForDoubt"},
	},
	{
		name:  "machines-delays-add-up",
		test:  test{"internal/cluster/progress", "TestASlowMachineHoldsUpFewCalls"},
		speed: true,
	},
	{
		name: "broken-connection-hides-no-machine-from-look",
		test: test{"internal/cluster/progress", "TestAMachineGoesBackWithItsMemoryAndItsClocks"},
	},
	{
		name: "only-witness-keeps-lease-of-shard-whose-up-hangs",
		test: test{"internal/cluster/progress", "TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt"},
	},
	{
		name: "shard-whose-up-hangs-stops-if-machine-knows-better",
		test: test{"internal/cluster/progress", "TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt"},
	},
	{
		name: "shard-whose-up-hangs-stops-once-it-is-replaced",
		test: test{"internal/cluster/progress", "TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt"},
	},
	{
		name: "shard-whose-up-hangs-stops-once-file-gives-it-to-another",
		test: test{"internal/cluster/progress", "TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt"},
	},
	{
		name: "shard-that-does-without-its-up-notes-its-counts-at-home-too",
		test: test{"internal/cluster/progress", "TestAnUpThatWakesKnowsWhatItsShardToldTheOthers"},
	},
	{
		name: "shard-that-nobody-hears-does-not-count-on",
		test: test{"internal/cluster/progress", "TestAShardThatNobodyHearsDoesNotCountPastThoseWhoKnow"},
	},
	{
		name: "only-witness-keeps-lease",
		test: test{"internal/cluster/progress", "TestAShardThatOnlyALauncherHearsStopsAnswering"},
	},
	{
		name: "restore-overrules-only-what-came-before-it",
		test: test{"internal/cluster/progress", "TestAMachineThatMissedARestoreKnowsWhatCameAfterIt"},
	},
	{
		name: "upgrade-overrules-no-machine-that-knows-disks-latest-run",
		test: test{"internal/cluster/progress", "TestAnOlderProgramsDiskIsFoundOutByAnyMachine"},
	},
	{
		name: "machine-that-is-no-witness-has-no-vote",
		test: test{"internal/cluster/progress", "TestMachinesThatAreNoWitnessesKeepNoGoodDiskOut"},
	},
	{
		name: "witness-that-knows-better-ends-lease",
		test: test{"internal/cluster/progress", "TestAWitnessThatComesLateIsNotOutvoted"},
	},
	{
		name: "full-disks-lease-needs-witness-too",
		test: test{"internal/cluster/progress", "TestAShardThatWakesAfterItsReplacementDoesNotAnswer"},
	},
	{
		name: "shard-that-cannot-count-loses-its-lease-in-end",
		test: test{"internal/cluster/progress", "TestAShardKeepsItsLeaseForAWhileThoughItsCountIsSlow"},
	},
	{
		name: "witness-that-cannot-save-keeps-no-lease",
		test: test{"internal/cluster/progress", "TestAShardAnswersOnlyWhileAWitnessCanSave"},
	},
	{
		name: "witness-whose-disk-hangs-keeps-no-lease",
		test: test{"internal/cluster/progress", "TestAWitnessWhoseDiskHangsKeepsNoLease"},
	},
	{
		name: "databases-count-is-read-back",
		test: test{"internal/cluster/progress", "TestADatabaseThatGoesBackUnderItsBootIsFoundOut"},
	},
	{
		name: "count-is-fenced-once-its-database-has-gone-back",
		test: test{"internal/cluster/progress", "TestADatabaseThatGoesBackUnderItsBootIsFoundOut"},
	},
	{
		name: "count-that-may-land-late-is-fenced",
		test: test{"internal/cluster/progress", "TestACountThatLandsLateUnderALeaseIsFenced"},
	},
	{
		name: "keepers-machine-is-witness",
		test: test{"internal/cluster/progress", "TestAFrontMachinesWordKeepsALease"},
	},
	{
		name: "gateways-machine-is-witness",
		test: test{"internal/cluster/progress", "TestAFrontMachinesWordKeepsALease"},
	},
	{
		name: "disk-waits-for-every-seed",
		test: test{"internal/cluster/progress", "TestADiskWaitsForTheOneSeedThatKnowsBetter"},
	},
	{
		name: "disk-waits-for-witness-that-has-yet-to-join",
		test: test{"internal/cluster/progress", "TestADiskWaitsForAWitnessThatIsUpAndHasYetToJoin"},
	},
	{
		name: "disk-waits-for-one-keepers-machine",
		test: test{"internal/cluster/progress", "TestADiskWaitsForOneKeepersMachineAndNoMore"},
	},
	{
		name: "seed-that-has-forgotten-disks-run-is-not-outvoted",
		test: test{"internal/cluster/progress", "TestOldFoldersDoNotOutvoteASeedThatHasSeenManyRestarts"},
	},
	{
		name: "witness-that-has-stayed-up-is-not-outvoted",
		test: test{"internal/cluster/progress", "TestAWitnessThatComesLateIsNotOutvoted"},
	},
	{
		name: "witness-that-saw-run-go-on-is-not-outvoted",
		test: test{"internal/cluster/progress", "TestAWitnessThatComesLateIsNotOutvoted"},
	},
	{
		name: "witness-hears-of-those-that-it-calls",
		test: test{"internal/cluster/progress", "TestASeedIsAWitnessOfThoseThatItCanCall"},
	},
	{
		name: "witness-remembers-on-full-disk",
		test: test{"internal/cluster/progress", "TestAWitnessRemembersOnAFullDisk"},
	},
	{
		name: "disk-notes-each-run",
		test: test{"internal/cluster/progress", "TestEveryShortStoryOfAccidents"},
	},
	{
		name: "shard-gives-up-store-that-another-has-taken",
		test: test{"internal/cluster/progress", "TestAShardGivesUpAStoreThatAnotherHasTaken"},
	},
	{
		name: "empty-table-stands-in-for-no-other",
		test: test{"internal/cluster/progress", "TestAnEmptyStoreThatCannotBeListedStandsInForNoOther"},
	},
	{
		name: "store-in-which-shard-counts-is-refused",
		test: test{"internal/cluster/progress", "TestAStoreIsIdleOnlyOnceNoShardCountsInIt"},
	},
	{
		name: "count-that-covers-new-standby-is-saved-at-once",
		test: test{"internal/cluster/progress", "TestAStandbyThatHasBeenReplacedIsFoundBehind"},
	},
	{
		name: "mark-on-disk-that-is-behind-ends-no-worker",
		test: test{"internal/cluster/progress", "TestTheWorkerOfADiskThatIsBehindCanClaimAgain"},
	},
	{
		name: "databases-damaged-entry-does-not-show-that-its-boot-is-new",
		test: test{"internal/cluster/progress", "TestTheWorkerOfADatabaseWhoseEntryIsDamagedIsFenced"},
	},
	{
		name: "mark-fences-worker-that-no-new-boot-has",
		test: test{"internal/cluster/progress", "TestTheWorkerOfADatabaseThatGoesBackUnderItsBootIsFenced"},
	},
}

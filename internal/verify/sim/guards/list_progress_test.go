package guards

// The guards of which disk may serve.
var progressGuards = []guard{
	{
		name:    "damaged-witness-is-silent",
		test:    test{"internal/daemon/witness", "TestADamagedWitnessBelievesNoOldDisk"},
		symptom: `has lost both copies goes on`,
	},
	{
		name:    "disk-is-behind-within-run",
		test:    test{"internal/daemon/witness", "TestEveryShortStoryOfAccidents"},
		symptom: `a copy's disk serves`,
	},
	{
		name:    "stand-in-replaces-what-it-has-refilled",
		test:    test{"internal/daemon/witness", "TestEveryShortStoryOfAccidents"},
		symptom: `an old \S+ passes for intact`,
	},
	{
		name:    "stand-in-replaces-nothing-else",
		test:    test{"internal/daemon/witness", "TestEveryShortStoryOfAccidents"},
		symptom: `the newest \S+ counts as lost`,
	},
	{
		name:    "disk-that-is-refilling-says-so",
		test:    test{"internal/daemon/witness", "TestLongStoriesOfAccidents"},
		symptom: `the newest \S+ counts as lost`,
	},
	{
		name:    "disk-gives-up-its-records-once-for-run",
		test:    test{"internal/daemon/witness", "TestLongStoriesOfAccidents"},
		symptom: `the newest \S+ counts as lost`,
	},
	{
		name:    "run-needs-witness-besides-its-own-folder",
		test:    test{"internal/daemon/witness", "TestEveryShortStoryOfAccidents"},
		symptom: `a copy's disk serves`,
	},
	{
		name:    "disk-that-has-run-elsewhere-is-refused",
		test:    test{"internal/daemon/witness", "TestEveryShortStoryOfAccidents"},
		symptom: `a copy's disk serves`,
	},
	{
		name:    "disk-that-has-run-on-is-refused",
		test:    test{"internal/daemon/witness", "TestADiskThatRanOnAfterItWasCopiedIsRefusedByTheCopy"},
		symptom: `the original's disk got <nil>`,
	},
	{
		name:    "most-witnesses-outweigh-one-that-vouches",
		test:    test{"internal/daemon/witness", "TestAFolderFromACopyIsOutvoted"},
		symptom: `the copy's disk got <nil>`,
	},
	{
		name:    "folder-from-copy-makes-no-disk-lost",
		test:    test{"internal/daemon/witness", "TestAFolderFromACopyIsOutvoted"},
		symptom: `the original's disk got {\[{`,
	},
	{
		name:    "old-folders-do-not-vouch-for-each-other",
		test:    test{"internal/daemon/witness", "TestHowManySeedsADiskWaitsFor"},
		symptom: `on a machine that has just started: .*, <nil>`,
	},
	{
		name:    "databases-first-count-is-read-back-too",
		test:    test{"internal/daemon/witness", "TestADatabaseThatGoesBackWhileItIsJudgedIsFoundOut"},
		symptom: `the shard goes on, with <nil>`,
	},
	{
		name:    "copy-of-table-needs-restore",
		test:    test{"internal/daemon/witness", "TestACopyOfATableServesOnlyAfterARestore"},
		symptom: `a copy: got <nil>`,
	},
	{
		name:    "trial-does-not-make-copy-of-table-original",
		test:    test{"internal/daemon/witness", "TestACopyOfATableThatHasBeenTriedIsStillRefused"},
		symptom: `a copy: got <nil>`,
	},
	{
		name:    "disk-is-judged-by-every-machine-that-knows-better",
		test:    test{"internal/daemon/witness", "TestAnyMachineKnowsThatTheSeedsAreBehind"},
		symptom: `does not answer: the shard has been seen to come further`,
	},
	{
		name:    "every-machine-is-told-of-every-count",
		test:    test{"internal/daemon/witness", "TestEveryMachineIsToldOfEveryShard"},
		symptom: `an old disk's record passes for intact`,
	},
	{
		name:    "shard-whose-up-hangs-notes-its-counts",
		test:    test{"internal/daemon/witness", "TestAShardNotesItsCountsWhileItsOnlyWitnessHangs"},
		symptom: `the shard has counted to \d+, and the folder says \d+`,
	},
	{
		name:    "only-lone-machines-shard-does-without-any-up",
		test:    test{"internal/daemon/witness", "TestOnlyALoneMachinesShardDoesWithoutAnyUp"},
		symptom: `got <nil>, want .* does not answer`,
	},
	{
		name:    "up-that-wakes-reads-its-shards-notes",
		test:    test{"internal/daemon/witness", "TestAShardNotesItsCountsWhileItsOnlyWitnessHangs"},
		symptom: `an old disk's record passes for intact`,
	},
	{
		name:    "shards-calls-are-screened-while-another-machine-answers",
		test:    test{"internal/rollback", "TestALookoutClearsNoCallOnceAMachineKnowsBetter"},
		symptom: `it answers in time: an old disk serves`,
	},
	{
		name:    "look-asks-every-machine",
		test:    test{"internal/daemon/witness", "TestAMachineGoesBackWithItsMemoryAndItsClocks"},
		symptom: `an old disk serves until its next count`,
	},
	{
		name:    "only-look-that-finds-nothing-clears-calls",
		test:    test{"internal/rollback", "TestALookoutClearsNoCallOnceAMachineKnowsBetter"},
		symptom: `it answers in time: an old disk serves`,
	},
	{
		name:    "look-needs-answer",
		test:    test{"internal/rollback", "TestACallThatNobodyHeardOfIsClearedOnceSomeoneAnswers"},
		symptom: `no other machine has answered`,
	},
	{
		name:    "machine-that-has-been-silent-is-still-waited-for",
		test:    test{"internal/rollback", "TestALookoutClearsNoCallOnceAMachineKnowsBetter"},
		symptom: `it was silent at the snapshot: an old disk serves`,
	},
	{
		name:    "another-clocks-leap-clears-no-call-until-count-is-noted-again",
		test:    test{"internal/rollback", "TestALookoutWaitsLongerWhenThereIsCauseForDoubt"},
		symptom: `an old disk serves:`,
	},
	{
		name:    "look-waits-longer-for-first-of-many-machines-without-shards",
		test:    test{"internal/rollback", "TestALookoutWaitsLongerWhenThereIsCauseForDoubt"},
		symptom: `an old disk serves:`,
	},
	{
		name:    "machines-delays-add-up",
		test:    test{"internal/rollback", "TestASlowMachineHoldsUpFewCalls"},
		symptom: `call \d+ still waits`,
	},
	{
		name:    "broken-connection-hides-no-machine-from-look",
		test:    test{"internal/daemon/witness", "TestAMachineGoesBackWithItsMemoryAndItsClocks"},
		symptom: `an old disk serves until its next count`,
	},
	{
		name:    "only-witness-keeps-lease-of-shard-whose-up-hangs",
		test:    test{"internal/daemon/witness", "TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt"},
		symptom: `got <nil>, want .* notes its counts`,
	},
	{
		name:    "shard-whose-up-hangs-stops-if-machine-knows-better",
		test:    test{"internal/daemon/witness", "TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt"},
		symptom: `got <nil>, want .* seen to come further`,
	},
	{
		name:    "shard-whose-up-hangs-stops-once-it-is-replaced",
		test:    test{"internal/daemon/witness", "TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt"},
		symptom: `got <nil>, want .* takes no count`,
	},
	{
		name:    "shard-whose-up-hangs-stops-once-file-gives-it-to-another",
		test:    test{"internal/daemon/witness", "TestAShardWhoseUpHangsStopsWhereItsUpWouldHaveStoppedIt"},
		symptom: `got <nil>, want .* takes no count`,
	},
	{
		name:    "shard-that-does-without-its-up-notes-its-counts-at-home-too",
		test:    test{"internal/daemon/witness", "TestAnUpThatWakesKnowsWhatItsShardToldTheOthers"},
		symptom: `an old disk's record passes for intact`,
	},
	{
		name:    "shard-that-nobody-hears-does-not-count-on",
		test:    test{"internal/daemon/witness", "TestAShardThatNobodyHearsDoesNotCountPastThoseWhoKnow"},
		symptom: `an old disk serves`,
	},
	{
		name:    "only-witness-keeps-lease",
		test:    test{"internal/daemon/witness", "TestAShardThatOnlyALauncherHearsStopsAnswering"},
		symptom: `got <nil>, want .*see that one of`,
	},
	{
		name:    "machine-that-is-no-witness-has-no-vote",
		test:    test{"internal/daemon/witness", "TestMachinesThatAreNoWitnessesKeepNoGoodDiskOut"},
		symptom: `the newest disk's record counts as lost`,
	},
	{
		name:    "witness-that-knows-better-ends-lease",
		test:    test{"internal/daemon/witness", "TestAWitnessThatComesLateIsNotOutvoted"},
		symptom: `the shard goes on, with <nil>`,
	},
	{
		name:    "full-disks-lease-needs-witness-too",
		test:    test{"internal/daemon/witness", "TestAShardThatWakesAfterItsReplacementDoesNotAnswer"},
		symptom: `it goes on, with <nil>`,
	},
	{
		name:    "shard-that-cannot-count-loses-its-lease-in-end",
		test:    test{"internal/daemon/witness", "TestAShardKeepsItsLeaseForAWhileThoughItsCountIsSlow"},
		symptom: `it keeps its lease however long it does not count`,
	},
	{
		name:    "witness-that-cannot-save-keeps-no-lease",
		test:    test{"internal/daemon/witness", "TestAShardAnswersOnlyWhileAWitnessCanSave"},
		symptom: `got <nil>, want .* cannot be written`,
	},
	{
		name:    "witness-whose-disk-hangs-keeps-no-lease",
		test:    test{"internal/daemon/witness", "TestAWitnessWhoseDiskHangsKeepsNoLease"},
		symptom: `got <nil>, want .*its disk hangs`,
	},
	{
		name:    "databases-count-is-read-back",
		test:    test{"internal/daemon/witness", "TestADatabaseThatGoesBackUnderItsBootIsFoundOut"},
		symptom: `the shard goes on, with <nil>`,
	},
	{
		name:    "count-is-fenced-once-its-database-has-gone-back",
		test:    test{"internal/daemon/witness", "TestADatabaseThatGoesBackUnderItsBootIsFoundOut"},
		symptom: `the shard goes on, with <nil>`,
	},
	{
		name:    "count-that-may-land-late-is-fenced",
		test:    test{"internal/daemon/witness", "TestACountThatLandsLateUnderALeaseIsFenced"},
		symptom: `the late write got <nil>`,
	},
	{
		name:    "keepers-machine-is-witness",
		test:    test{"internal/daemon/witness", "TestAFrontMachinesWordKeepsALease"},
		symptom: `the shard does not answer: see that one of`,
	},
	{
		name:    "gateways-machine-is-witness",
		test:    test{"internal/daemon/witness", "TestAFrontMachinesWordKeepsALease"},
		symptom: `the shard does not answer: see that one of`,
	},
	{
		name:    "disk-waits-for-every-seed",
		test:    test{"internal/daemon/witness", "TestADiskWaitsForTheOneSeedThatKnowsBetter"},
		symptom: `got <nil>, want .*it waits to hear from`,
	},
	{
		name:    "disk-waits-for-witness-that-has-yet-to-join",
		test:    test{"internal/daemon/witness", "TestADiskWaitsForAWitnessThatIsUpAndHasYetToJoin"},
		symptom: `got <nil>, want .*it waits to hear from`,
	},
	{
		name:    "disk-waits-for-one-keepers-machine",
		test:    test{"internal/daemon/witness", "TestADiskWaitsForOneKeepersMachineAndNoMore"},
		symptom: `got <nil>, want .*it waits to hear from`,
	},
	{
		name:    "seed-that-has-forgotten-disks-run-is-not-outvoted",
		test:    test{"internal/daemon/witness", "TestOldFoldersDoNotOutvoteASeedThatHasSeenManyRestarts"},
		symptom: `got <nil>, want .* saw the shard count to`,
	},
	{
		name:    "witness-that-has-stayed-up-is-not-outvoted",
		test:    test{"internal/daemon/witness", "TestAWitnessThatComesLateIsNotOutvoted"},
		symptom: `does not answer: the shard has been seen to come further`,
	},
	{
		name:    "witness-that-saw-run-go-on-is-not-outvoted",
		test:    test{"internal/daemon/witness", "TestAWitnessThatComesLateIsNotOutvoted"},
		symptom: `the shard goes on, with <nil>`,
	},
	{
		name:    "witness-hears-of-those-that-it-calls",
		test:    test{"internal/daemon/witness", "TestASeedIsAWitnessOfThoseThatItCanCall"},
		symptom: `an old disk's record passes for intact`,
	},
	{
		name:    "witness-remembers-on-full-disk",
		test:    test{"internal/daemon/witness", "TestAWitnessRemembersOnAFullDisk"},
		symptom: `no space left on device`,
	},
	{
		name:    "disk-notes-each-run",
		test:    test{"internal/daemon/witness", "TestEveryShortStoryOfAccidents"},
		symptom: `a copy's disk serves`,
	},
	{
		name:    "shard-gives-up-store-that-another-has-taken",
		test:    test{"internal/daemon/witness", "TestAShardGivesUpAStoreThatAnotherHasTaken"},
		symptom: `the first shard woke, and got <nil>`,
	},
	{
		name:    "empty-table-stands-in-for-no-other",
		test:    test{"internal/daemon/witness", "TestAnEmptyStoreThatCannotBeListedStandsInForNoOther"},
		symptom: `it is let in, although the shard has run on another`,
	},
	{
		name:    "store-in-which-shard-counts-is-refused",
		test:    test{"internal/daemon/witness", "TestAStoreIsIdleOnlyOnceNoShardCountsInIt"},
		symptom: `while a shard counts: <nil>`,
	},
	{
		name:    "count-that-covers-new-standby-is-saved-at-once",
		test:    test{"internal/daemon/witness", "TestAStandbyThatHasBeenReplacedIsFoundBehind"},
		symptom: `an old disk's record passes for intact`,
	},
	{
		name:    "mark-on-disk-that-is-behind-ends-no-worker",
		test:    test{"internal/daemon/witness", "TestTheWorkerOfADiskThatIsBehindCanClaimAgain"},
		symptom: `its bid got store: fenced by a newer incarnation`,
	},
	{
		name:    "databases-damaged-entry-does-not-show-that-its-boot-is-new",
		test:    test{"internal/daemon/witness", "TestTheWorkerOfADatabaseWhoseEntryIsDamagedIsFenced"},
		symptom: `its write got <nil>`,
	},
	{
		name:    "mark-fences-worker-that-no-new-boot-has",
		test:    test{"internal/daemon/witness", "TestTheWorkerOfADatabaseThatGoesBackUnderItsBootIsFenced"},
		symptom: `its write got <nil>`,
	},
}

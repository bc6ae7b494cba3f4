package guards

// The guards of the steps that answers wait for.
var stepGuards = []guard{
	{
		name:    "machine-that-disk-waits-for-saves-each-mark",
		test:    test{"internal/rollback", "TestOneMachineThatADiskWaitsForSavesEachMark"},
		symptom: `a write is confirmed`,
	},
	{
		name:    "shard-stops-once-its-database-lacks-a-mark",
		test:    test{"internal/daemon/witness", "TestAShardStopsAtTheFirstWriteToADatabaseThatHasGoneBack"},
		symptom: `the shard goes on`,
	},
	{
		name:    "transaction-changes-no-database-that-has-gone-back",
		test:    test{"store/postgres", "TestATransactionThatChangesARecordHasItsMark"},
		symptom: `gone back is written to`,
	},
	{
		name:    "transaction-stores-its-mark",
		test:    test{"store/postgres", "TestATransactionThatChangesARecordHasItsMark"},
		symptom: `takes the step from`,
	},
	{
		name:    "read-waits-for-transaction-that-has-begun",
		test:    test{"internal/rollback", "TestNoAnswerShowsAWriteThatCouldBeLostUnseen"},
		symptom: `too few would see`,
	},
	{
		name:    "step-that-has-failed-is-not-ready",
		test:    test{"internal/rollback", "TestADatabaseThatLacksAConfirmedTransactionLacksItsStep"},
		symptom: `would be found behind`,
	},
	{
		name:    "base-covers-only-transactions-that-have-ended",
		test:    test{"internal/rollback", "TestADatabaseThatLacksAConfirmedTransactionLacksItsStep"},
		symptom: `passes for whole`,
	},
	{
		name:    "ring-begins-no-step-whose-row-is-still-needed",
		test:    test{"internal/rollback", "TestADatabaseThatLacksAConfirmedTransactionLacksItsStep"},
		symptom: `passes for whole|found behind|lacks the tag`,
	},
	{
		name:    "database-is-at-first-step-that-it-lacks",
		test:    test{"internal/rollback", "TestADatabaseThatLacksAConfirmedTransactionLacksItsStep"},
		symptom: `passes for whole`,
	},
	{
		name:    "disk-is-judged-by-its-tags",
		test:    test{"internal/daemon/witness", "TestADiskIsJudgedByItsTags"},
		symptom: `found behind is false`,
	},
	{
		name:    "proof-leaves-room-for-two-machines-that-forget",
		test:    test{"internal/rollback", "TestHowManyMachinesSaveAMark"},
		symptom: `prove a disk whole without`,
	},
	{
		name:    "one-zone-of-three-stops-no-shard",
		test:    test{"internal/rollback", "TestHowManyMachinesSaveAMark"},
		symptom: `a zone with`,
	},
	{
		name:    "minority-of-machines-stops-no-shard",
		test:    test{"internal/rollback", "TestHowManyMachinesSaveAMark"},
		symptom: `a minority of 7`,
	},
	{
		name:    "old-panel-saves-marks-until-it-has-handed-over",
		test:    test{"internal/rollback", "TestAnOldPanelSavesMarksUntilItIsDropped"},
		symptom: `m0 has not saved it`,
	},
	{
		name:    "absence-is-accounted-for-by-panel-that-snapshot-had",
		test:    test{"internal/rollback", "TestANewPanelExcusesNoAbsence"},
		symptom: `an old disk serves`,
	},
	{
		name:    "call-shares-no-census-that-began-before-it",
		test:    test{"internal/rollback", "TestACallSharesNoCensusThatBeganBeforeIt"},
		symptom: `an old disk serves`,
	},
	{
		name:    "shard-that-is-shown-anothers-mark-is-behind",
		test:    test{"internal/rollback", "TestAStepThatTheShardHasNotTakenShowsThatItHasGoneBack"},
		symptom: `an old disk serves`,
	},
	{
		name:    "shard-knows-its-marks-by-their-tags",
		test:    test{"internal/rollback", "TestAShardDoesNotStepPastAMachineThatKnowsLittleMore"},
		symptom: `an old disk serves`,
	},
	{
		name:    "machine-keeps-mark-that-question-does-not-name",
		test:    test{"internal/rollback", "TestAShardDoesNotStepPastAMachineThatKnowsLittleMore"},
		symptom: `an old disk serves`,
	},
	{
		name:    "commit-stores-its-mark",
		test:    test{"store/diskstore", "TestWhichCommitsAreMarked"},
		symptom: `takes the step from`,
	},
	{
		name:    "absence-is-accounted-for-by-every-witness",
		test:    test{"internal/rollback", "TestAnAbsenceCountsAsARestartUnlessEveryWitnessAnswers"},
		symptom: `an old disk serves`,
	},
	{
		name:    "absence-that-other-clocks-show-is-accounted-for",
		test:    test{"internal/rollback", "TestAnAbsenceCountsAsARestartUnlessEveryWitnessAnswers"},
		symptom: `an old disk serves`,
	},
	{
		name:    "only-up-that-ran-on-excuses-absence",
		test:    test{"internal/rollback", "TestAnAbsenceCountsAsARestartUnlessEveryWitnessAnswers"},
		symptom: `an old disk serves`,
	},
	{
		name:    "absence-that-own-clock-shows-is-accounted-for",
		test:    test{"internal/rollback", "TestAnAbsenceCountsAsARestartUnlessEveryWitnessAnswers"},
		symptom: `an old disk serves`,
	},
	{
		name:    "disk-that-lacks-saved-step-is-behind",
		test:    test{"internal/verify/sim", "TestAShardIsLostJustAfterItsWorkerHasMadeRoom"},
		symptom: `is committed, and only`,
	},
	{
		name:    "write-waits-for-step-that-is-taken-after-it",
		test:    test{"internal/rollback", "TestNoAnswerShowsAWriteThatCouldBeLostUnseen"},
		symptom: `too few would see`,
	},
	{
		name:    "read-waits-for-write-that-it-may-have-seen",
		test:    test{"internal/rollback", "TestNoAnswerShowsAWriteThatCouldBeLostUnseen"},
		symptom: `too few would see`,
	},
	{
		name:    "first-read-waits-for-writes-of-last-run",
		test:    test{"internal/rollback", "TestNoAnswerShowsAWriteThatCouldBeLostUnseen"},
		symptom: `too few would see`,
	},
	{
		name:    "step-is-stored-before-it-is-told",
		test:    test{"internal/daemon/witness", "TestNoWriteIsConfirmedUntilItsStepIsSaved"},
		symptom: `its step is not saved`,
	},
	{
		name:    "step-is-saved-at-home-too",
		test:    test{"internal/rollback", "TestSeeds"},
		symptom: `too few would see`,
	},
	{
		name:    "step-is-saved-by-another-machine",
		test:    test{"internal/rollback", "TestSeeds"},
		symptom: `too few would see`,
	},
	{
		name:    "claim-waits-for-step",
		test:    test{"internal/shard", "TestWhichAnswersWaitForAStep"},
		symptom: `a claim: that it waits is false`,
	},
	{
		name:    "write-waits-for-step",
		test:    test{"internal/shard", "TestWhichAnswersWaitForAStep"},
		symptom: `a write: that it waits is false`,
	},
	{
		name:    "frame-waits-for-step",
		test:    test{"internal/shard", "TestWhichAnswersWaitForAStep"},
		symptom: `a frame: that it waits is false`,
	},
	{
		name:    "answer-waits-until-its-step-is-saved",
		test:    test{"internal/shard", "TestWhichAnswersWaitForAStep"},
		symptom: `that it waits is false`,
	},
	{
		name:    "answers-to-reads-and-copies-wait-for-steps-too",
		test:    test{"internal/shard", "TestWhichAnswersWaitForAStep"},
		symptom: `the next read does is false`,
	},
	{
		name:    "steps-need-witness-besides-own-folder",
		test:    test{"internal/daemon/witness", "TestNoWriteIsConfirmedUntilItsStepIsSaved"},
		symptom: `its step is not saved`,
	},
	{
		name:    "step-that-store-refuses-is-not-told",
		test:    test{"internal/daemon/witness", "TestNoWriteIsConfirmedUntilItsStepIsSaved"},
		symptom: `its step is not saved`,
	},
	{
		name:    "step-that-own-folder-refuses-clears-nothing",
		test:    test{"internal/daemon/witness", "TestNoWriteIsConfirmedUntilItsStepIsSaved"},
		symptom: `its step is not saved`,
	},
	{
		name:    "witness-that-cannot-save-attests-no-step",
		test:    test{"internal/daemon/witness", "TestNoWriteIsConfirmedUntilItsStepIsSaved"},
		symptom: `its step is not saved`,
	},
	{
		name:    "witness-saves-steps-only-of-run-that-it-has-saved",
		test:    test{"internal/daemon/witness", "TestAWitnessKeepsTheHighestStepOfThePresentRun"},
		symptom: `a restart would forget`,
	},
	{
		name:    "witness-saves-no-step-of-earlier-run",
		test:    test{"internal/daemon/witness", "TestAWitnessKeepsTheHighestStepOfThePresentRun"},
		symptom: `the folder has step`,
	},
	{
		name:    "late-step-sets-no-witness-back",
		test:    test{"internal/daemon/witness", "TestAWitnessKeepsTheHighestStepOfThePresentRun"},
		symptom: `the folder has step 8`,
	},
	{
		name:    "witness-that-restarts-recalls-steps",
		test:    test{"internal/daemon/witness", "TestAWitnessKeepsTheHighestStepOfThePresentRun"},
		symptom: `the folder has step 0`,
	},
	{
		name:    "witness-that-has-lost-step-is-silent",
		test:    test{"internal/daemon/witness", "TestAWitnessOutlastsDamageToOneCopyOfAStep"},
		symptom: `has lost both copies goes on`,
	},
	{
		name:    "step-shows-that-its-run-has-counted",
		test:    test{"internal/daemon/witness", "TestADiskFromBeforeARunThatHasOnlyJustBegunIsBehind"},
		symptom: `passes for unused`,
	},
	{
		name:    "count-makes-no-witness-forget-step",
		test:    test{"internal/daemon/witness", "TestAMachineThatLosesItsFoldersLastStepTooIsFoundOutByAnother"},
		symptom: `an old disk's record passes for intact`,
	},
	{
		name:    "disk-is-judged-by-steps-that-its-shard-saved-at-home",
		test:    test{"internal/daemon/witness", "TestADiskThatLacksOneConfirmedWriteIsBehind"},
		symptom: `an old disk's record passes for intact`,
	},
	{
		name:    "disk-is-judged-by-its-step",
		test:    test{"internal/daemon/witness", "TestADiskThatLacksOneConfirmedWriteIsBehind"},
		symptom: `an old disk's record passes for intact`,
	},
	{
		name:    "disk-that-lacks-step-loses-records-that-its-run-has-yet-to-list",
		test:    test{"internal/daemon/witness", "TestAStandInThatLacksAWriteToARecordThatHasJustRefilledIsBehind"},
		symptom: `an old disk's record passes for intact`,
	},
	{
		name:    "run-takes-no-step-before-its-first-count",
		test:    test{"internal/daemon/witness", "TestAWriteBeforeARunsFirstCountPutsNoWholeDiskBehind"},
		symptom: `the newest disk's record counts as lost`,
	},
	{
		name:    "shard-takes-steps",
		test:    test{"e2e", "TestARouteWhoseDisksLoseTheirLastWriteWaitsForThem"},
		symptom: `taken no step`,
	},
	{
		name:    "caller-waits-for-answer-that-is-held",
		test:    test{"store/remote", "TestACallWaitsWhileItsShardHoldsTheAnswer"},
		symptom: `the call ends after`,
	},
	{
		name:    "shard-says-that-it-holds-answer",
		test:    test{"internal/shard", "TestACallerHearsInEachTimeoutThatItsAnswerIsHeld"},
		symptom: `its caller has gone`,
	},
	{
		name:    "up-remembers-step-that-its-folder-refuses",
		test:    test{"internal/daemon/witness", "TestAShardAnswersWhileItsDataFolderTakesNoStep"},
		symptom: `passes for intact`,
	},
	{
		name:    "seed-that-stands-in-for-folder-is-one-more",
		test:    test{"internal/daemon/witness", "TestNoWriteIsConfirmedUntilItsStepIsSaved"},
		symptom: `its step is not saved`,
	},
	{
		name:    "full-disk-takes-runs-first-counts",
		test:    test{"store/diskstore", "TestAFullDiskTakesStepsAndARunsFirstCountsLongestOfAll"},
		symptom: `no run can begin`,
	},
	{
		name:    "runs-first-counts-ask-for-last-room",
		test:    test{"internal/daemon/witness", "TestAShardThatRestartsWithNoRoomForACountAnswersReads"},
		symptom: `no read is answered`,
	},
	{
		name:    "counter-waits-for-bid-that-it-may-have-seen",
		test:    test{"internal/rollback", "TestNoAnswerShowsAWriteThatCouldBeLostUnseen"},
		symptom: `whose loss too few would see`,
	},
	{
		name:    "write-to-refilled-record-waits-until-that-is-listed",
		test:    test{"internal/daemon/witness", "TestTheFirstDiskReturnsJustAfterItsStandInHasRefilled"},
		symptom: `passes for intact`,
	},
	{
		name:    "count-that-lists-record-is-saved-at-once",
		test:    test{"internal/daemon/witness", "TestTheFirstDiskReturnsJustAfterItsStandInHasRefilled"},
		symptom: `passes for intact`,
	},
	{
		name:    "disk-that-has-written-since-its-copy-is-refused",
		test:    test{"internal/daemon/witness", "TestADiskThatHasWrittenSinceItWasCopiedIsRefusedByTheCopy"},
		symptom: `is let in`,
	},
	{
		name:    "count-that-was-taken-twice-puts-disk-behind",
		test:    test{"internal/daemon/witness", "TestAShardDoesNotCountPastAMachineThatKnowsLittleMore"},
		symptom: `an old disk serves`,
	},
	{
		name:    "machine-that-has-missed-counts-checks-its-last",
		test:    test{"internal/daemon/witness", "TestAShardDoesNotCountPastAMachineThatKnowsLittleMore"},
		symptom: `an old disk serves`,
	},
	{
		name:    "machine-that-has-only-restarted-is-not-outvoted",
		test:    test{"internal/daemon/witness", "TestAMachineThatRestartsAndComesLateKeepsWhatItKnew"},
		symptom: `an old disk serves`,
	},
	{
		name:    "stalled-shard-shows-no-unwitnessed-write",
		test:    test{"internal/shard", "TestAShardThatHasStalledAnswersWhatShowsNoUnwitnessedWrite"},
		symptom: `that it waits is false`,
	},
	{
		name:    "stalled-shard-confirms-no-copy-of-frame",
		test:    test{"internal/shard", "TestAShardThatHasStalledAnswersWhatShowsNoUnwitnessedWrite"},
		symptom: `that it waits is false`,
	},
	{
		name:    "database-is-judged-by-its-tags",
		test:    test{"internal/daemon/witness", "TestADatabaseThatIsFoundBehindDoesNotOvertakeItsWitnesses"},
		symptom: `is let in`,
	},
	{
		name:    "database-disowns-mark-whose-step-has-failed",
		test:    test{"internal/daemon/witness", "TestADatabaseThatIsFoundBehindDoesNotOvertakeItsWitnesses"},
		symptom: `that the first fails is true`,
	},
	{
		name:    "transaction-stores-its-tag",
		test:    test{"store/postgres", "TestATransactionThatChangesARecordHasItsMark"},
		symptom: `its tag is`,
	},
	{
		name:    "machine-that-has-not-run-on-vouches-for-no-absence",
		test:    test{"internal/rollback", "TestAnAbsenceCountsAsARestartUnlessEveryWitnessAnswers"},
		symptom: `another was paused: an old disk serves`,
	},
	{
		name:    "machine-whose-clock-has-lost-time-vouches-for-no-absence",
		test:    test{"internal/rollback", "TestAnAbsenceCountsAsARestartUnlessEveryWitnessAnswers"},
		symptom: `hide its pause: an old disk serves`,
	},
	{
		name:    "machines-that-ran-on-account-for-absence",
		test:    test{"internal/rollback", "TestAnAbsenceCountsAsARestartUnlessEveryWitnessAnswers"},
		symptom: `the shard stops beside 2 silent machines of 6`,
	},
	{
		name:    "gateways-machine-is-told-of-each-mark",
		test:    test{"internal/daemon/witness", "TestAGatewaysMachineKnowsOfEachWriteThatItHasAnswered"},
		symptom: `passes for intact`,
	},
	{
		name:    "last-mark-goes-round",
		test:    test{"internal/rollback", "TestEveryMachineSoonHearsOfTheLastMark"},
		symptom: `has not heard of the last write`,
	},
	{
		name:    "machine-that-is-not-mute-has-its-whole-time",
		test:    test{"internal/daemon/instance", "TestAStartWaitsOnceForASeedThatIsSilent"},
		symptom: `only slow is not heard`,
	},
	{
		name:    "only-later-restore-retires-landmark",
		test:    test{"internal/daemon/witness", "TestAnUpgradeIsRepeatedAfterTheWayBack"},
		symptom: `ends with <nil>`,
	},
	{
		name:    "late-machines-mark-has-disk-judged-again",
		test:    test{"internal/daemon/witness", "TestAShardIsJudgedByTheTagsOfAMachineThatComesLate"},
		symptom: `its next count gets <nil>`,
	},
	{
		name:    "disk-is-not-judged-by-another-disks-tags",
		test:    test{"internal/daemon/witness", "TestAStandInIsNotJudgedByTheRealDisksTags"},
		symptom: `a branch that never was`,
	},
	{
		name:    "shard-notes-that-it-has-forked",
		test:    test{"internal/daemon/witness", "TestAShardThatIsShownAnothersMarkLateIsJudgedBehind"},
		symptom: `passes for intact`,
	},
}

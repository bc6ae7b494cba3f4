package guards

// The guards of streams.
var streamGuards = []guard{
	{
		name:    "resumed-gateways-commands-are-refused",
		test:    test{"internal/streamapi", "TestAResumedGatewayAppendsNothingAgain"},
		symptom: `before;once;once;`,
	},
	{
		name:    "source-outlives-deletion-while-forks-read-it",
		test:    test{"internal/streamapi", "TestAPathIsFreeAsSoonAsItsLastForkHasExpired"},
		symptom: `got 201, want 409`,
	},
	{
		name:    "trim-spares-what-forks-read",
		test:    test{"internal/streamapi", "TestAForkKeepsItsBytesWhateverBecomesOfItsSource"},
		symptom: `got 410, want 200`,
	},
	{
		name:    "append-with-key-is-made-once",
		test:    test{"internal/streamapi", "TestAKeyGivesItsFirstAnswerOrIsRefused"},
		symptom: `got 422, want 204`,
	},
	{
		name:    "append-at-expected-offset",
		test:    test{"internal/streamapi", "TestOfRivalsAtOneOffsetOneAppends"},
		symptom: `rivals at one offset got map\[204:20\]`,
	},
	{
		name:    "producers-append-is-made-once",
		test:    test{"internal/streamapi", "TestAnAppendWhoseAnswerIsLostIsMadeOnce"},
		symptom: `got 409, want 204`,
	},
	{
		name:    "upload-is-appended-whole-or-not-at-all",
		test:    test{"internal/streamapi", "TestAnUploadThatIsNotWholeLeavesNothing"},
		symptom: `a holds 6 bytes, "second"`,
	},
	{
		name:    "lapsed-claim-makes-no-fork",
		test:    test{"internal/streams", "TestALateForkIsNotMade"},
		symptom: `may have been unpinned got verdict 1`,
	},
	{
		name:    "offset-of-lost-history-is-refused",
		test:    test{"internal/streamapi", "TestAnOffsetOfAnotherHistoryIsRefused"},
		symptom: `got 200, want 400: more`,
	},
	{
		name:    "fork-reads-no-bytes-of-restored-source",
		test:    test{"internal/streamapi", "TestAForkOfARestoredSourceGivesNoOtherBytes"},
		symptom: `got 200, want 410: keptanew`,
	},
	{
		name:    "fork-reads-no-bytes-of-reverted-source",
		test:    test{"internal/streamapi", "TestAForkOfARevertedSourceGivesNoOtherBytes"},
		symptom: `got 200, want 410: open;to ada`,
	},
	{
		name:    "undecided-fork-keeps-its-pin",
		test:    test{"internal/streamapi", "TestAForkThatIsCutShortAtAnyStepIsMadeOrUndone"},
		symptom: `got 404, want 410`,
	},
	{
		name:    "silent-group-may-have-forks",
		test:    test{"internal/streamapi", "TestAForkWhoseGroupIsDownIsNotTakenForLost"},
		symptom: `got 410, want 200`,
	},
	{
		name:    "fork-is-heir-of-all-that-it-inherits-from",
		test:    test{"internal/streamapi", "TestAForkOfALostForkKeepsWhatItInherited"},
		symptom: `got 410, want 200`,
	},
	{
		name:    "fork-that-may-come-back-keeps-its-source",
		test:    test{"internal/streamapi", "TestAForkWhoseLossIsUndoneHasItsBytes"},
		symptom: `got 410, want 200`,
	},
	{
		name:    "erasure-merges-all-runs",
		test:    test{"internal/node/rsm", "TestADeletedRangeIsErased"},
		symptom: `deleted value 0 is kept`,
	},
	{
		name:    "erasure-leaves-later-deletion-for-the-next",
		test:    test{"internal/node/rsm", "TestADeletedRangeIsErased"},
		symptom: `deleted value 2 is kept`,
	},
	{
		name:    "moved-table-overlaps-no-other-row",
		test:    test{"internal/node/rsm", "TestABulkTreeAgreesWithModelThroughFaults"},
		symptom: `want`,
	},
	{
		name:    "claim-counts-as-heir",
		test:    test{"internal/streams", "TestAForkThatIsBeingMadeIsAnHeir"},
		symptom: `a claim does not keep its source`,
	},
	{
		name:    "fork-shares-no-read-beyond-its-cut",
		test:    test{"internal/streamapi", "TestForksThatCutOneLongAppendAreReadAtOnce"},
		symptom: `holds \d+ bytes|got 400, want 200`,
	},
	{
		name:    "follower-reads-what-came-before-the-feed",
		test:    test{"internal/streamapi", "TestAReaderFromBeforeTheFeedReadsAgain"},
		symptom: `an append that the feed has passed`,
	},
	{
		name:    "follower-takes-only-what-follows-on",
		test:    test{"internal/streamapi", "TestAFollowerOfALostHistoryIsRefused"},
		symptom: `the follower got 200, "anew"`,
	},
	{
		name:    "restored-source-may-have-forks",
		test:    test{"internal/streamapi", "TestASourceThatIsRestoredToBeforeItsForkStillKeepsItsBytes"},
		symptom: `got 410, want 200`,
	},
	{
		name:    "unpinned-source-may-have-forks",
		test:    test{"internal/streamapi", "TestAForkThatEndsBeforeARevertHasItsBytes"},
		symptom: `got 410, want 200`,
	},
	{
		name:    "remains-outlast-a-backup-under-way",
		test:    test{"internal/streamapi", "TestAForkThatEndsDuringABackupIsRestoredWithItsBytes"},
		symptom: `got 410, want 200`,
	},
	{
		name:    "remains-stay-for-a-fork-with-no-pin",
		test:    test{"internal/streamapi", "TestAForkThatEndsDuringABackupIsRestoredWithItsBytes"},
		symptom: `got 410, want 200`,
	},
	{
		name:    "outage-runs-down-no-ttl",
		test:    test{"internal/streamapi", "TestAnOutageTakesNoStreamFromItsReader"},
		symptom: `got 404, want 200`,
	},
	{
		name:    "low-disks-take-no-new-data",
		test:    test{"internal/verify/sim", "TestARouteThatNeedsLowDisksTakesOnlyReadsAndDeletions"},
		symptom: `a seat is held`,
	},
	{
		name:    "full-shards-beside-a-dead-one-turn-writes-away",
		test:    test{"internal/verify/sim", "TestALongDeletionHoldsUpNoReadBesideTwoFullShardsAndADeadOne"},
		symptom: `a read has +no answer`,
	},
	{
		name:    "group-that-saves-room-fires-no-timer",
		test:    test{"internal/verify/sim", "TestNoTimerFiresWhileDisksAreLow"},
		symptom: `a timer has fired`,
	},
	{
		name:    "group-that-cannot-commit-fires-no-timer",
		test:    test{"internal/verify/sim", "TestNoTimerIsStampedWhileItsGroupCannotCommit"},
		symptom: `before its group could commit again`,
	},
	{
		name:    "read-that-renews-nothing-is-refused",
		test:    test{"internal/streamapi", "TestAReadThatIsAnsweredLeavesAWholeTTL"},
		symptom: `got 404, want 200`,
	},
	{
		name:    "creation-with-key-is-made-once",
		test:    test{"internal/streamapi", "TestALateCreationBringsBackNoDeletedStream"},
		symptom: `got 200, want 404`,
	},
	{
		name:    "deletion-with-key-is-made-once",
		test:    test{"internal/streamapi", "TestADeletionsKeyTakesNoLaterStream"},
		symptom: `got 404, want 200`,
	},
	{
		name:    "deletion-ends-only-the-stream-that-it-names",
		test:    test{"internal/streamapi", "TestABareDeletionThatLandsLateTakesNoLaterStream"},
		symptom: `got 404, want 200`,
	},
	{
		name:    "deletion-whose-client-has-left-is-not-begun",
		test:    test{"internal/streamapi", "TestABareDeletionWhoseClientHasLeftIsNotBegun"},
		symptom: `got 404, want 200`,
	},
	{
		name:    "outage-between-checks-runs-down-no-ttl",
		test:    test{"internal/streamapi", "TestAnOutageBetweenTwoChecksUsesUpNoTTL"},
		symptom: `got 404, want 200`,
	},
	{
		name:    "new-fork-takes-no-offset-without-a-life",
		test:    test{"internal/streamapi", "TestAForkTakesNoOffsetOfAStreamThatEndedBeforeTheUpgrade"},
		symptom: `200 GREEN2`,
	},
	{
		name:    "relatives-offset-from-own-path-is-refused",
		test:    test{"internal/streamapi", "TestAForkTakesNoOffsetOfAnEarlierStreamAtItsPath"},
		symptom: `got 200, want 400`,
	},
	{
		name:    "relatives-offset-is-taken-only-in-shared-bytes",
		test:    test{"internal/streamapi", "TestAnOffsetFromBeyondWhereRelativesPartIsRefused"},
		symptom: `got 200, want 400`,
	},
	{
		name:    "offset-of-another-life-is-refused",
		test:    test{"internal/streamapi", "TestAForkTakesNoOffsetOfAnEarlierStreamAtItsPath"},
		symptom: `got 200, want 400`,
	},
	{
		name:    "no-fork-is-made-while-a-backup-begins",
		test:    test{"internal/streamapi", "TestAForkThatIsMadeDuringABackupIsRestoredWholeOrNotAtAll"},
		symptom: `got 410, want 404`,
	},
	{
		name:    "scan-of-streams-ends-at-a-deleted-row",
		test:    test{"internal/streams", "TestAPageOfTheListPassesFewDeletedStreams"},
		symptom: `1 pages have passed`,
	},
}

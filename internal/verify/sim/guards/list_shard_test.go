package guards

// The guards of what a shard answers.
var shardGuards = []guard{
	{
		name:    "resumed-process-writes-nothing",
		test:    test{"store/remote", "TestAResumedProcessWritesNothing"},
		symptom: `has overwritten`,
	},
	{
		name:    "session-has-one-connection-at-a-time",
		test:    test{"store/remote", "TestOnlyOneOfTwoClonesWrites"},
		symptom: `has overwritten`,
	},
	{
		name:    "table-does-not-serve-from-anothers-bucket",
		test:    test{"internal/shard", "TestAShardStaysDownWhileItsBucketIsAnothers"},
		symptom: `a second table is let in`,
	},
	{
		name:    "answer-waits-until-its-call-is-cleared",
		test:    test{"internal/shard", "TestAnAnswerWaitsUntilItsCallIsCleared"},
		symptom: `it is answered on a word that was asked for before it came`,
	},
	{
		name:    "shard-answers-only-under-its-lease",
		test:    test{"internal/shard", "TestAShardAnswersOnlyUnderItsLease"},
		symptom: `after its lease: <nil>`,
	},
	{
		name:    "shard-that-serves-mends-its-stamp",
		test:    test{"internal/shard", "TestAShardThatServesMendsItsOwnStampAndNoOther"},
		symptom: `(deleted|emptied): the folder is now`,
	},
	{
		name:    "shard-stamps-no-folder-but-one-that-it-opened",
		test:    test{"internal/shard", "TestAShardThatServesMendsItsOwnStampAndNoOther"},
		symptom: `another folder, without one: the folder is now`,
	},
	{
		name:    "stamp-is-looked-for-again-after-claim",
		test:    test{"internal/shard/stamp", "TestAStampThatLandsJustBeforeARivalsClaimStays"},
		symptom: `the latecomer got <nil>`,
	},
	{
		name:    "answers-wait-until-new-standby-is-covered",
		test:    test{"internal/shard", "TestAnAnswerWaitsUntilANewStandbyIsCovered"},
		symptom: `it is answered, and the standby before could be promoted unnoticed`,
	},
	{
		name:    "repeat-of-bid-wins-only-while-no-higher-one-has",
		test:    test{"internal/shard", "TestARepeatOfABidThatHasWonTakesOneCall"},
		symptom: `a repeat after a higher bid got <nil>`,
	},
	{
		name:    "multi-read-checks-stamp-too",
		test:    test{"internal/shard", "TestADatabaseIsCheckedAgainWhenItChangesUnderAShard"},
		symptom: `in a stranger's database, a multi-read got <nil>`,
	},
	{
		name:    "damaged-shard-asks-again-once-it-has-stopped",
		test:    test{"internal/shard", "TestAShardAsksAgainOnceItHasStoppedServing"},
		symptom: `its data was not kept for that reason: <nil>`,
	},
	{
		name:    "copy-of-frame-waits-for-first",
		test:    test{"internal/shard", "TestACopyOfAFrameWaitsForTheFirst"},
		symptom: `before the frame has landed`,
	},
	{
		name:    "only-copy-of-frame-is-given-its-verdicts",
		test:    test{"internal/shard", "TestACopyOfAFrameWaitsForTheFirst"},
		symptom: `another frame is taken for a copy`,
	},
	{
		name:    "frames-bytes-are-reused-only-by-a-disk",
		test:    test{"internal/shard", "TestOnAnOutsideStoreACopyMayOvertakeTheFirst"},
		symptom: `still under way has been changed`,
	},
	{
		name:    "slow-chore-does-not-make-shard-deaf",
		test:    test{"internal/shard", "TestTurnsGoOnWhileAChoreHangs"},
		symptom: `the shard is deaf for`,
	},
}

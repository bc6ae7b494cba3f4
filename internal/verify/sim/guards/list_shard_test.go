package guards

// The guards of what a shard answers.
var shardGuards = []guard{
	{
		name: "table-does-not-serve-from-anothers-bucket",
		test: test{"internal/shard", "TestAShardStaysDownWhileItsBucketIsAnothers"},
	},
	{
		name: "answer-waits-until-its-call-is-cleared",
		test: test{"internal/shard", "TestAnAnswerWaitsUntilItsCallIsCleared"},
	},
	{
		name: "shard-answers-only-under-its-lease",
		test: test{"internal/shard", "TestAShardAnswersOnlyUnderItsLease"},
	},
	{
		name: "shard-that-serves-mends-its-stamp",
		test: test{"internal/shard", "TestAShardThatServesMendsItsOwnStampAndNoOther"},
	},
	{
		name: "shard-stamps-no-folder-but-one-that-it-opened",
		test: test{"internal/shard", "TestAShardThatServesMendsItsOwnStampAndNoOther"},
	},
	{
		name: "stamp-is-looked-for-again-after-claim",
		test: test{"internal/shard/stamp", "TestAStampThatLandsJustBeforeARivalsClaimStays"},
	},
	{
		name: "answers-wait-until-new-standby-is-covered",
		test: test{"internal/shard", "TestAnAnswerWaitsUntilANewStandbyIsCovered"},
	},
	{
		name: "repeat-of-bid-wins-only-while-no-higher-one-has",
		test: test{"internal/shard", "TestARepeatOfABidThatHasWonTakesOneCall"},
	},
	{
		name: "multi-read-checks-stamp-too",
		test: test{"internal/shard", "TestADatabaseIsCheckedAgainWhenItChangesUnderAShard"},
	},
	{
		name: "damaged-shard-asks-again-once-it-has-stopped",
		test: test{"internal/shard", "TestAShardAsksAgainOnceItHasStoppedServing"},
	},
}

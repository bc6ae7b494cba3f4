package guards

var feedCut = test{"internal/gateway", "TestAFeedTellsEachChangeOnceWhereverItIsCut"}

var feedVersions = test{"internal/node/rsm", "TestAFeedReadsEachCommandAsTheVersionThatRanIt"}

// The guards of feeds.
var feedGuards = []guard{
	{name: "feed-sends-no-change-twice", test: feedCut, symptom: `the consumer has`},
	{name: "feed-takes-no-page-of-a-tail-from-before-its-reset", test: test{"internal/gateway", "TestTheLoopLeavesAFeedsPageWholeUnlessItCanSendAllOfIt"}, symptom: `in spite of a reset`},
	{name: "feed-tells-no-change-of-item-that-it-has-yet-to-list", test: feedCut, symptom: `the consumer has`},
	{name: "feed-lists-no-lapse-that-it-will-tell", test: test{"internal/gateway", "TestLoansThatLapseWhileTheyAreListedLapseOnce"}, symptom: `the consumer has`},
	{name: "feed-tells-lapses-before-retirement", test: feedCut, symptom: `the consumer has`},
	{name: "position-lists-lapses-that-are-put-off", test: feedCut, symptom: `the consumer has`},
	{
		name:    "lapse-follows-changes-before-it",
		test:    test{"internal/gateway", "TestALapseWaitsForTheChangesBeforeIt"},
		symptom: `the consumer has`,
	},
	{
		name:    "feed-resumes-only-in-its-lineage",
		test:    test{"internal/gateway", "TestAFeedIsResetOnlyWhereItsPositionIsUndone"},
		symptom: `the consumer is told`,
	},
	{
		name:    "feed-is-reset-if-its-route-has-gone-back",
		test:    test{"internal/gateway", "TestAFeedIsResetOnlyWhereItsPositionIsUndone"},
		symptom: `the consumer is told`,
	},
	{
		name:    "feed-shows-only-routes-of-its-token",
		test:    test{"internal/gateway", "TestPartsShareTheRoutesThatATokenMaySee"},
		symptom: `hidden reset`,
	},
	{
		name:    "feed-skips-no-trimmed-change",
		test:    test{"internal/node/rsm", "TestARetiredScopeStaysForFeedsUntilItsLastCommandIsTrimmed"},
		symptom: `goes on from what has been trimmed`,
	},
	{
		name:    "retired-scope-stays-for-feed",
		test:    test{"internal/node/rsm", "TestARetiredScopeStaysForFeedsUntilItsLastCommandIsTrimmed"},
		symptom: `behind the retirement is shown`,
	},
	{
		name:    "lingering-scope-goes-with-its-last-command",
		test:    test{"internal/node/rsm", "TestARetiredScopeStaysForFeedsUntilItsLastCommandIsTrimmed"},
		symptom: `outlasts its history`,
	},
	{
		name:    "merge-keeps-rows-that-linger",
		test:    test{"internal/node/rsm", "TestAMergeKeepsTheRowsThatLinger"},
		symptom: `behind the retirement is shown`,
	},
	{
		name:    "feed-reads-no-scope-whose-rows-are-going",
		test:    test{"internal/node/rsm", "TestAFeedIsResetAtAScopeThatHasNotLingered"},
		symptom: `goes on without the scope's items`,
	},
	{
		name:    "feed-repeats-nothing-amid-a-command",
		test:    test{"internal/gateway", "TestAPositionAmidACommandHoldsThoughThatComesWhole"},
		symptom: `the consumer has`,
	},
	{name: "position-covers-every-lapse-that-was-told", test: feedCut, symptom: `the consumer has`},
	{name: "feed-reads-a-command-as-its-own-version", test: feedVersions, symptom: `the first leader reads the commands as`},
	{name: "feeds-past-outlives-snapshot", test: feedVersions, symptom: `the next reads the commands as`},
	{
		name:    "feed-is-reset-by-an-accepted-divergence",
		test:    test{"internal/node/rsm", "TestAnAcceptedDivergenceResetsEveryEarlierPosition"},
		symptom: `which the old program has served`,
	},
	{
		name:    "feed-retires-only-what-is-retired",
		test:    test{"internal/node/rsm", "TestAFeedTellsOfARetirementOnceAndWhenItTakesEffect"},
		symptom: `while the scope lives`,
	},
	{name: "feeds-page-ends-by-what-it-reads", test: test{"internal/node/rsm", "TestAPageEndsByWhatItReads"}, symptom: `read in 1 pages`},
	{name: "feeds-answer-fits-a-letter", test: test{"internal/node/rsm", "TestAViewAndItsChangesFitOneLetter"}, symptom: `the answer has 2 items`},
	{name: "feeds-pages-crowd-out-no-customer", test: test{"internal/node/rsm", "TestPagesGetNoCustomerRefused"}, symptom: `a customer is answered`},
	{
		name:    "callers-word-of-logs-end-binds-no-other",
		test:    test{"internal/groupclient", "TestACallersWordOfTheLogsEndLetsOnlyItsOwnCallsSleep"},
		symptom: `on another's word`,
	},
}

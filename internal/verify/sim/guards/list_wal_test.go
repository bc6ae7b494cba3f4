package guards

import "github.com/ferrybook/mayfly/internal/verify/sim"

// The guards of a node's log.
var walGuards = []guard{
	{
		name: "record-that-is-behind-counts-as-lost",
		test: test{"internal/keeper/provision", "TestARecordThatIsMarkedLostKeepsItsLog"},
	},
	{
		name: "load-does-not-span-restart",
		test: test{"internal/node/wal", "TestLoadDoesNotSpanARestart"},
	},
	{
		name: "new-worker-remembers-its-vote",
	},
	{
		name: "value-carries-all-that-is-unconfirmed",
	},
	{
		name: "log-is-trimmed-only-behind-stored-root",
	},
	{
		name: "suspect-keeps-its-snapshot-only-if-its-log-has-end-of-others",
		test: test{"internal/node/wal", "TestALogFollowsOnlyOneThatItMeets"},
	},
	{
		name: "suspect-keeps-its-snapshot-only-if-others-log-has-end-of-that",
		test: test{"internal/node/wal", "TestALogFollowsOnlyOneThatItMeets"},
	},
	{
		name: "lost-record-does-not-keep-its-snapshot",
		test: test{"internal/node/wal", "TestALogFollowsOnlyOneThatItMeets"},
	},
	{
		name:    "restarted-record-is-suspect",
		despite: []sim.Check{sim.OneVote},
	},
	{
		name:  "storing-term-does-not-make-empty-record-whole",
		story: "majority unmounted",
	},
	{
		name: "only-record-of-same-epoch-is-mended",
		test: test{"internal/node/wal", "TestOnlyAPrefixFromTheSameEpochIsMended"},
	},
	{
		name: "only-prefix-is-mended",
		test: test{"internal/node/wal", "TestOnlyAPrefixFromTheSameEpochIsMended"},
	},
	{
		name: "mended-log-fits-one-write",
		test: test{"internal/node/wal", "TestAMendedLogFitsOneWrite"},
	},
	{
		name:  "memo-stays-while-its-record-is-lost",
		story: "memo outlives its worker",
	},
	{
		name: "memo-that-cannot-be-taken-stops-route",
		test: test{"internal/keeper/provision", "TestAMemoThatDoesNotJoinTheLogStopsTheGroup"},
	},
	{
		name: "memo-is-cut-to-fit-one-write",
		test: test{"internal/keeper/provision", "TestALogThatNoWriteHoldsLeavesAMemo"},
	},
	{
		name: "part-of-value-lands-under-cover",
		test: test{"internal/node/wal", "TestRecoveryAtEveryStepOfALogInParts"},
	},
	{
		name: "cover-hides-no-value",
		test: test{"internal/node/wal", "TestRecoveryAtEveryStepOfALogInParts"},
	},
	{
		name: "value-waits-for-each-of-its-parts",
		test: test{"internal/node/wal", "TestRecoveryAtEveryStepOfALogInParts"},
	},
	{
		name: "values-parts-are-not-trimmed",
		test: test{"internal/node/wal", "TestRecoveryAtEveryStepOfALogInParts"},
	},
	{
		name: "part-is-not-salvaged-as-record",
		test: test{"internal/node/wal", "TestAPartIsNotTakenForWhatAnAbandonedRecordHeld"},
	},
	{
		name: "memo-from-before-accepted-loss-does-not-count",
		test: test{"internal/node/wal", "TestAMemoCountsOnlyInItsEra"},
	},
	{
		name: "memo-extends-only-log-that-it-joins",
		test: test{"internal/node/wal", "TestALogIsExtendedFromAMemo"},
	},
	{
		name: "memo-never-makes-log-less-up-to-date",
		test: test{"internal/node/wal", "TestALogIsExtendedFromAMemo"},
	},
	{
		name: "record-of-another-era-is-not-mended",
		test: test{"internal/node/wal", "TestOnlyAPrefixFromTheSameEpochIsMended"},
	},
	{
		name:  "intact-record-takes-acceptances-term-with-its-era",
		story: "gap's acceptance is cut short",
	},
	{
		name:  "worker-remembers-until-record-is-stored-as-lost",
		story: "shards restart again before the mark",
	},
	{
		name: "rewrite-that-is-asked-for-does-not-crowd-out-memo",
		test: test{"internal/node/wal", "TestAMemoIsNotCrowdedOutByARewrite"},
	},
	{
		name: "rewrite-of-many-values-does-not-crowd-out-memo",
		test: test{"internal/node/wal", "TestAMemoIsNotCrowdedOutByARewrite"},
	},
	{
		name: "short-read-that-may-have-missed-something-is-not-taken-for-record",
		test: test{"internal/keeper/provision", "TestALongRecordIsReadWhole"},
	},
	{
		name: "each-loss-starts-new-epoch",
		test: test{"internal/node/wal", "TestEachAbandonmentStartsANewEpoch"},
	},
}

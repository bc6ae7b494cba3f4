package guards

import "github.com/ferrybook/mayfly/internal/verify/sim"

// The guards of a node's log.
var walGuards = []guard{
	{
		name:    "value-that-is-sent-again-keeps-its-bytes",
		test:    test{"internal/node/wal", "TestAValueKeepsItsBytesWhileItsQueueUsesMemoryAgain"},
		symptom: `a value has been written over`,
	},
	{
		name:    "memory-that-frames-share-is-not-used-again",
		test:    test{"internal/node/wal", "TestAValueKeepsItsBytesWhileItsQueueUsesMemoryAgain"},
		symptom: `a value has been written over`,
	},
	{
		name:    "record-that-is-behind-counts-as-lost",
		test:    test{"internal/records", "TestARecordThatIsMarkedLostKeepsItsLog"},
		symptom: `the records are iii, and not bbb`,
	},
	{
		name:    "load-does-not-span-restart",
		test:    test{"internal/node/wal", "TestLoadDoesNotSpanARestart"},
		symptom: `the load ended with <nil>`,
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
		name:    "suspect-keeps-its-snapshot-only-if-its-log-has-end-of-others",
		test:    test{"internal/node/wal", "TestALogFollowsOnlyOneThatItMeets"},
		symptom: `1\|12 after 113\|3: true`,
	},
	{
		name:    "followed-log-is-stored-from-its-first-difference",
		test:    test{"internal/node/wal", "TestFollowStoresOnlyWhatDiffers"},
		symptom: `forked: it has stored another log`,
	},
	{
		name:    "lost-log-completes-no-other",
		test:    test{"internal/node/wal", "TestLoadAheadGivesWhatLoadDoes"},
		symptom: `lost: it gives another log`,
	},
	{
		name:    "log-completes-another-only-if-they-share-its-last-entry",
		test:    test{"internal/node/wal", "TestLoadAheadGivesWhatLoadDoes"},
		symptom: `another ending: it gives another log`,
	},
	{
		name:    "suspect-keeps-its-snapshot-only-if-others-log-has-end-of-that",
		test:    test{"internal/node/wal", "TestALogFollowsOnlyOneThatItMeets"},
		symptom: `112\| after 1\|133: true`,
	},
	{
		name:    "lost-record-does-not-keep-its-snapshot",
		test:    test{"internal/node/wal", "TestALogFollowsOnlyOneThatItMeets"},
		symptom: `lost after \S+: true`,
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
		name:    "only-record-of-same-epoch-is-mended",
		test:    test{"internal/node/wal", "TestOnlyAPrefixFromTheSameEpochIsMended"},
		symptom: `it is misjudged`,
	},
	{
		name:    "only-prefix-is-mended",
		test:    test{"internal/node/wal", "TestOnlyAPrefixFromTheSameEpochIsMended"},
		symptom: `it is misjudged`,
	},
	{
		name:    "mended-log-fits-one-write",
		test:    test{"internal/node/wal", "TestAMendedLogFitsOneWrite"},
		symptom: `mended is true`,
	},
	{
		name:  "saved-tail-stays-while-its-record-is-lost",
		story: "saved tail outlives its worker",
	},
	{
		name:    "saved-tail-that-cannot-be-taken-stops-route",
		test:    test{"internal/records", "TestASavedTailThatDoesNotJoinTheLogStopsTheGroup"},
		symptom: `the nodes say "", and an operator is offered a loss: false`,
	},
	{
		name:    "saved-tail-is-cut-to-fit-one-write",
		test:    test{"internal/records", "TestALogThatNoWriteHoldsLeavesASavedTail"},
		symptom: `the nodes say "", and an operator is offered a loss: false`,
	},
	{
		name:    "part-of-value-lands-under-cover",
		test:    test{"internal/node/wal", "TestRecoveryAtEveryStepOfALogInParts"},
		symptom: `has lost its base`,
	},
	{
		name:    "cover-hides-no-value",
		test:    test{"internal/node/wal", "TestRecoveryAtEveryStepOfALogInParts"},
		symptom: `recovered version \d+ .*, after \d+ was stored`,
	},
	{
		name:    "value-waits-for-each-of-its-parts",
		test:    test{"internal/node/wal", "TestRecoveryAtEveryStepOfALogInParts"},
		symptom: `has lost its base`,
	},
	{
		name:    "values-parts-are-not-trimmed",
		test:    test{"internal/node/wal", "TestRecoveryAtEveryStepOfALogInParts"},
		symptom: `has lost its base`,
	},
	{
		name:    "part-is-not-salvaged-as-record",
		test:    test{"internal/node/wal", "TestAPartIsNotTakenForWhatAnAbandonedRecordHeld"},
		symptom: `what it held is not found`,
	},
	{
		name:    "saved-tail-from-before-accepted-loss-does-not-count",
		test:    test{"internal/node/wal", "TestASavedTailCountsOnlyInItsEra"},
		symptom: `the saved tail is misjudged when the loss has been accepted`,
	},
	{
		name:    "saved-tail-extends-only-log-that-it-joins",
		test:    test{"internal/node/wal", "TestALogIsExtendedFromASavedTail"},
		symptom: `a saved tail from another log leaves`,
	},
	{
		name:    "saved-tail-never-makes-log-less-up-to-date",
		test:    test{"internal/node/wal", "TestALogIsExtendedFromASavedTail"},
		symptom: `in an older term leaves`,
	},
	{
		name:    "record-of-another-era-is-not-mended",
		test:    test{"internal/node/wal", "TestOnlyAPrefixFromTheSameEpochIsMended"},
		symptom: `it is misjudged`,
	},
	{
		name:  "worker-remembers-until-record-is-stored-as-lost",
		story: "shards restart again before the mark",
	},
	{
		name:    "rewrite-that-is-asked-for-does-not-crowd-out-saved-tail",
		test:    test{"internal/node/wal", "TestASavedTailIsNotCrowdedOutByARewrite"},
		symptom: `a peer has misread it: .* beside 0 saved tails`,
	},
	{
		name:    "rewrite-of-many-values-does-not-crowd-out-saved-tail",
		test:    test{"internal/node/wal", "TestASavedTailIsNotCrowdedOutByARewrite"},
		symptom: `too many values: .* beside 0 saved tails`,
	},
	{
		name:    "short-read-that-may-have-missed-something-is-not-taken-for-record",
		test:    test{"internal/records", "TestALongRecordIsReadWhole"},
		symptom: `the logs have .* entries \(<nil>\)`,
	},
	{
		name:    "each-loss-starts-new-epoch",
		test:    test{"internal/node/wal", "TestEachAbandonmentStartsANewEpoch"},
		symptom: `epoch \d+ comes again`,
	},
}

package guards

// The guards of the state machine and its tables.
var stateGuards = []guard{
	{
		name:    "lost-garbage-not-before-first-manifest-is-read",
		test:    test{"internal/node/rsm", "TestLostGarbageIsDeletedByWorkersWithShortLives"},
		symptom: `node \d+: damaged data`,
	},
	{
		name:  "replay-must-match-digest",
		story: "program changes without a version",
	},
	{
		name:  "group-is-led-only-by-its-own-machine",
		story: "wrong program",
	},
	{
		name:    "machine-gets-copy-of-its-input",
		test:    test{"internal/node/rsm", "TestAMachineMayChangeItsInput"},
		symptom: `a retry got .* after`,
	},
	{
		name:    "machine-gets-copy-of-value",
		test:    test{"internal/node/rsm", "TestAMachineMayChangeItsValues"},
		symptom: `the value has become`,
	},
	{
		name:    "machine-gets-copies-from-scan",
		test:    test{"internal/node/rsm", "TestAMachineMayChangeItsValues"},
		symptom: `the value has become`,
	},
	{
		name:    "names-are-forgotten-when-one-is-written",
		test:    test{"internal/node/rsm", "TestAQuerySeesEachChangeToTheDirectory"},
		symptom: `after a third, the directory is`,
	},
	{
		name:    "names-that-have-missed-are-not-kept",
		test:    test{"internal/node/rsm", "TestAQuerySeesEachChangeToTheDirectory"},
		symptom: `after a restart, the directory is`,
	},
	{
		name:    "state-keeps-copy-of-value",
		test:    test{"internal/node/rsm", "TestAMachineMayChangeItsValues"},
		symptom: `the value has become`,
	},
	{
		name:    "raw-bytes-reach-no-machine-that-has-endpoints",
		test:    test{"internal/rawapi", "TestBadCallsChangeNothing"},
		symptom: `want 404 no_such_route`,
	},
	{
		name:    "caller-gets-copy-of-answer",
		test:    test{".", "TestCallersThatShareAReadDoNotShareItsAnswer"},
		symptom: `the second caller is told "sold"`,
	},
	{
		name: "refusals-are-remembered",
	},
	{
		name: "request-ids-outlive-snapshot",
	},
	{
		name: "receipts-outlive-history",
	},
	{
		name:    "receipt-of-broken-limit-outlives-history",
		test:    test{"internal/node/rsm", "TestABrokenLimitOutlivesTheHistory"},
		symptom: `a retry got {Status:1 .* after`,
	},
	{
		name:    "volume-is-salvaged-to-its-end",
		test:    test{"internal/node/rsm", "TestALargeVolumeIsSalvagedWhole"},
		symptom: `has lost its quotation`,
	},
	{
		name: "flush-trims-only-history-whose-rows-it-has",
	},
	{
		name: "kept-commands-outlive-history",
	},
	{
		name:    "accepted-loss-is-dated-after-events-before-it",
		test:    test{"internal/keeper/disks", "TestAClockThatIsBehindGivesNoIndexOutAgain"},
		symptom: `an accepted loss .* goes on from index \d+, and \d+ has been given out`,
	},
	{
		name:    "clock-in-far-future-leaves-room-for-later-dates",
		test:    test{"internal/proto/state", "TestNoClockGivesAnIndexAgainOrOneThatIsTooLarge"},
		symptom: `goes on from index \d+, and \d+ has been given out`,
	},
	{
		name:    "one-clock-that-is-behind-dates-no-restore",
		test:    test{"internal/keeper/disks", "TestAFounderWhoseClockIsBehindGivesNoIndexOutAgain"},
		symptom: `has been given out`,
	},
	{
		name:    "restore-is-dated-after-events-that-its-backup-shows",
		test:    test{"internal/keeper/disks", "TestAFoundingIsDatedAfterEarlierEvents"},
		symptom: `it begins at index \d+, before the backup`,
	},
	{
		name:    "bookings-name-has-mark",
		test:    test{"ferrybook/ledger", "TestALostBookingsNameLeadsToNoOther"},
		symptom: `the refund of the lost \w+ gives back`,
	},
	{
		name:    "calls-beyond-bandwidth-are-refused",
		test:    test{"internal/verify/sim", "TestAColdLeaderKeepsSelling"},
		symptom: `old calls were starved, or never refused`,
		speed:   true,
	},
	{
		name: "tables-are-kept-until-newer-root-is-stored",
	},
	{
		name:    "deleted-table-is-not-copied-again",
		test:    test{"internal/node/rsm", "TestADeletedTableIsNotCopiedUnderTheSameClaim"},
		symptom: `going back to a collected root: <nil>`,
	},
	{
		name:    "table-whose-delete-failed-is-not-counted-on",
		test:    test{"internal/node/rsm", "TestATableWhoseDeleteFailedIsNotCountedOn"},
		symptom: `a copy that needs those tables: <nil>`,
	},
	{
		name:    "volume-stays-while-bundle-covers-it",
		test:    test{"internal/node/rsm", "TestABundledHistoryAgreesWithModelThroughFaults"},
		symptom: `has only the name of table`,
	},
	{
		name:    "bundle-is-copied-with-its-volumes",
		test:    test{"internal/node/rsm", "TestABundledHistoryAgreesWithModelThroughFaults"},
		symptom: `lacks piece`,
	},
	{
		name:    "claim-that-has-bundled-or-unbundled-series-deletes-none-of-it",
		test:    test{"internal/node/rsm", "TestABundledHistoryAgreesWithModelThroughFaults"},
		symptom: `has only the name of table`,
	},
	{
		name:    "decision-that-is-missing-from-history-is-loss",
		test:    test{"internal/verify/sim", "TestATickInThePlaceOfALostWriteIsSeenBehindASnapshot"},
		symptom: `the gateway that saw the sailing open is told of none`,
	},
	{
		name:    "missing-decision-is-no-loss-after-accepted-divergence",
		test:    test{"internal/verify/sim", "TestAGatewayDoesNotDisputeAnAcceptedDivergence"},
		symptom: `waiting until the seats are read`,
	},
	{
		name:    "retired-scope-needs-no-receipt",
		test:    test{"internal/verify/sim", "TestAGatewayDoesNotDisputeATrim"},
		symptom: `UNSAFE: survival: .* has lost nothing`,
	},
	{
		name:    "accepted-divergence-may-have-undone-receipt",
		test:    test{"internal/verify/sim", "TestAGatewayDoesNotDisputeADivergenceBehindATrim"},
		symptom: `waiting until the seats are read`,
	},
	{
		name:    "accepted-divergence-excuses-no-other-entry",
		test:    test{"internal/verify/sim", "TestALostWriteIsSeenAfterAnAcceptedDivergence"},
		symptom: `the gateway that saw the sailing open is told of none`,
	},
	{
		name:    "trim-leaves-name-of-last-decision",
		test:    test{"internal/verify/sim", "TestALostSnapshotIsSeenBesideATrim"},
		symptom: `the gateway that saw the sailing open is told of none`,
	},
	{
		name:    "decision-that-divergence-has-made-is-not-named",
		test:    test{"internal/node/rsm", "TestASnapshotsLastDecisionIsNamedUnlessItDiverged"},
		symptom: `with the other answer, .* is named, not`,
	},
	{
		name:    "rejoin-does-not-count-on-table-that-its-node-missed",
		test:    test{"internal/verify/sim", "TestANodeDoesNotRejoinWithATableThatItHasMissed"},
		symptom: `A is trusted again`,
	},
	{
		name:    "table-that-node-missed-is-searched-however-long-that-takes",
		test:    test{"internal/verify/sim", "TestATableThatTheNodesHaveMissedIsSearchedFirst"},
		symptom: `\d+ logs are offered that the route cannot go on from`,
	},
	{
		name:    "successor-takes-no-command-below-its-version",
		test:    test{"internal/verify/sim", "TestASuccessorIsRaisedBeforeItsFirstCommand"},
		symptom: `is decided as version 1`,
	},
	{
		name:    "leader-raises-least-version",
		test:    test{"internal/verify/sim", "TestARouteAtVersion1IsRaisedBeforeItsNextCommand"},
		symptom: `should have a mark`,
	},
	{
		name:    "erasure-sweeps-every-dead-row",
		test:    test{"internal/node/rsm", "TestARetiredScopeIsErasedHoweverShortTheWorkersLives"},
		symptom: `the retired value is kept: true`,
	},
	{
		name:    "erasure-grace-fits-workers-life",
		test:    test{"internal/node/rsm", "TestARetiredScopeIsErasedHoweverShortTheWorkersLives"},
		symptom: `the retired value is kept: true`,
	},
	{
		name:    "erasure-flushes-long-salvage",
		test:    test{"internal/node/rsm", "TestAHistoryThatTakesLongerToReadThanAWorkerLivesIsTrimmed"},
		symptom: `bytes of \d+ are left`,
	},
	{
		name:    "flush-reaches-excerpts-newest-ranges",
		test:    test{"internal/node/lsm", "TestAFlushReachesEveryRowOfAnExcerpt"},
		symptom: `is "old"`,
	},
	{
		name:    "excerpt-follows-flushes",
		test:    test{"internal/node/rsm", "TestACallThatPassesMuchAgreesWithTheModel"},
		symptom: `another answer than the model's`,
	},
	{
		name:    "excerpt-leaves-out-what-its-try-has-deleted",
		test:    test{"internal/node/lsm", "TestAnExcerptLeavesOutWhatItsTryHasDeleted"},
		symptom: `the excerpt covers`,
	},
	{
		name:    "scan-learns-nothing-under-its-own-writes",
		test:    test{"internal/node/rsm", "TestACallThatPassesMuchAgreesWithTheModel"},
		symptom: `another answer than the model's`,
	},
	{
		name:    "scan-cuts-nothing-that-only-its-try-has-deleted",
		test:    test{"internal/node/rsm", "TestAScanDeletesNothingForACommandThatFails"},
		symptom: `the key has gone`,
	},
	{
		name:    "shared-table-is-not-dropped-unread",
		test:    test{"internal/node/rsm", "TestOnlyRetiredScopesLoseTheirTimersAndAnswers"},
		symptom: `has lost its answer`,
	},
	{
		name:    "leap-puts-off-lease-whose-start-is-not-given",
		test:    test{"internal/node/rsm", "TestALeapShortensNoLeaseWhoseStartIsNotGiven"},
		symptom: `the lease "long" ends at`,
	},
	{
		name:    "start-of-lease-is-kept-while-leaps-put-it-off",
		test:    test{"internal/node/rsm", "TestALeapShortensNoLeaseWhoseStartIsNotGiven"},
		symptom: `the lease "short" ends at`,
	},
}

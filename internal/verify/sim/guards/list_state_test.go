package guards

// The guards of the state machine and its tables.
var stateGuards = []guard{
	{
		name: "lost-garbage-not-before-first-manifest-is-read",
		test: test{"internal/node/rsm", "TestLostGarbageIsDeletedByWorkersWithShortLives"},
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
		name: "machine-gets-copy-of-its-input",
		test: test{"internal/node/rsm", "TestAMachineMayChangeItsInput"},
	},
	{
		name: "machine-gets-copy-of-value",
		test: test{"internal/node/rsm", "TestAMachineMayChangeItsValues"},
	},
	{
		name: "machine-gets-copies-from-scan",
		test: test{"internal/node/rsm", "TestAMachineMayChangeItsValues"},
	},
	{
		name: "state-keeps-copy-of-value",
		test: test{"internal/node/rsm", "TestAMachineMayChangeItsValues"},
	},
	{
		name: "caller-gets-copy-of-answer",
		test: test{".", "TestCallersThatShareAReadDoNotShareItsAnswer"},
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
		name: "receipt-of-broken-limit-outlives-history",
		test: test{"internal/node/rsm", "TestABrokenLimitOutlivesTheHistory"},
	},
	{
		name: "volume-is-salvaged-to-its-end",
		test: test{"internal/node/rsm", "TestALargeVolumeIsSalvagedWhole"},
	},
	{
		name: "flush-trims-only-history-whose-rows-it-has",
	},
	{
		name: "kept-commands-outlive-history",
	},
	{
		name: "accepted-loss-is-dated-after-events-before-it",
		test: test{"internal/keeper/provision", "TestAClockThatIsBehindGivesNoIndexOutAgain"},
	},
	{
		name: "clock-in-far-future-leaves-room-for-later-dates",
		test: test{"internal/proto/state", "TestNoClockGivesAnIndexAgainOrOneThatIsTooLarge"},
	},
	{
		name: "restore-is-dated-after-events-that-its-backup-shows",
		test: test{"internal/cluster/backup", "TestARestoreByAClockThatIsBehindIsDatedAfterWhatItsBackupShows"},
	},
	{
		name: "bookings-name-has-mark",
		test: test{"ferrybook/ledger", "TestALostBookingsNameLeadsToNoOther"},
	},
	{
		name: "write-that-may-be-saved-is-not-said-to-have-failed",
		test: test{"internal/node/rsm", "TestTheRetryOfASavedWriteNeverFailsForReadingTooMuch"},
	},
	{
		name:  "calls-beyond-bandwidth-are-refused",
		test:  test{"internal/verify/sim", "TestAColdLeaderKeepsSelling"},
		speed: true,
	},
	{
		name: "tables-are-kept-until-newer-root-is-stored",
	},
	{
		name: "deleted-table-is-not-copied-again",
		test: test{"internal/node/rsm", "TestADeletedTableIsNotCopiedUnderTheSameClaim"},
	},
	{
		name: "table-whose-delete-failed-is-not-counted-on",
		test: test{"internal/node/rsm", "TestATableWhoseDeleteFailedIsNotCountedOn"},
	},
	{
		name: "volume-stays-while-bundle-covers-it",
		test: test{"internal/node/rsm", "TestABundledHistoryAgreesWithModelThroughFaults"},
	},
	{
		name: "bundle-is-copied-with-its-volumes",
		test: test{"internal/node/rsm", "TestABundledHistoryAgreesWithModelThroughFaults"},
	},
	{
		name: "claim-that-has-bundled-or-unbundled-series-deletes-none-of-it",
		test: test{"internal/node/rsm", "TestABundledHistoryAgreesWithModelThroughFaults"},
	},
	{
		name: "decision-that-is-missing-from-history-is-loss",
		test: test{"internal/verify/sim", "TestATickInThePlaceOfALostWriteIsSeenBehindASnapshot"},
	},
	{
		name: "missing-decision-is-no-loss-after-accepted-divergence",
		test: test{"internal/verify/sim", "TestAGatewayDoesNotDisputeAnAcceptedDivergence"},
	},
	{
		name: "retired-scope-needs-no-receipt",
		test: test{"internal/verify/sim", "TestAGatewayDoesNotDisputeATrim"},
	},
	{
		name: "accepted-divergence-may-have-undone-receipt",
		test: test{"internal/verify/sim", "TestAGatewayDoesNotDisputeADivergenceBehindATrim"},
	},
	{
		name: "accepted-divergence-excuses-no-other-entry",
		test: test{"internal/verify/sim", "TestALostWriteIsSeenAfterAnAcceptedDivergence"},
	},
	{
		name: "trim-leaves-name-of-last-decision",
		test: test{"internal/verify/sim", "TestALostSnapshotIsSeenBesideATrim"},
	},
	{
		name: "decision-that-divergence-has-made-is-not-named",
		test: test{"internal/node/rsm", "TestASnapshotsLastDecisionIsNamedUnlessItDiverged"},
	},
	{
		name: "rejoin-does-not-count-on-table-that-its-node-missed",
		test: test{"internal/verify/sim", "TestATableThatTheNodesHaveMissedIsSearchedFirst"},
	},
	{
		name: "table-that-node-missed-is-searched-however-long-that-takes",
		test: test{"internal/verify/sim", "TestATableThatTheNodesHaveMissedIsSearchedFirst"},
	},
}

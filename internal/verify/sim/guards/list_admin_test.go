package guards

// The guards of the operator's commands.
var adminGuards = []guard{
	{
		name:    "rows-are-buried-before-they-are-deleted",
		test:    test{"store/dynamo", "TestACopyWithSkewHasALogOrTheSnapshotThatReplacedIt"},
		symptom: `the copy has .another=sold.,`,
	},
	{
		name:    "nothing-is-exhumed-that-came-after-the-backup",
		test:    test{"store/dynamo", "TestACopyWithSkewHasALogOrTheSnapshotThatReplacedIt"},
		symptom: `snapshot=sold`,
	},
	{
		name:    "upgrade-asks-every-launchers-program",
		test:    test{"internal/daemon/admin", "TestAnUpgradeWaitsForAMachineThatRunsNoWorker"},
		symptom: `version 2 may be ordered`,
	},
	{
		name:    "new-machine-needs-the-clusters-kind-of-store",
		test:    test{"internal/daemon", "TestAReplacementWithAnotherKindOfStoreDoesNotJoin"},
		symptom: `it has joined`,
	},
	{
		name:    "late-edit-drains-no-machine-again",
		test:    test{"internal/proto/members", "TestALateEditDrainsNoMachineThatHasJoinedAgain"},
		symptom: `drained once more`,
	},
	{
		name:    "mended-loss-covers-no-later-one",
		test:    test{"internal/daemon/admin", "TestADryRunOfAMendedLossCoversNoLaterOne"},
		symptom: `a loss is accepted unseen`,
	},
	{
		name:    "only-the-loss-that-was-shown-is-accepted",
		test:    test{"internal/daemon/admin", "TestARouteThatWasNotShownHasNoLossAccepted"},
		symptom: `more is given up than was shown`,
	},
	{
		name:    "safe-to-foresees-later-routes",
		test:    test{"internal/daemon/admin", "TestWhatIsSafeToStopStaysSoForARouteThatIsCreatedLater"},
		symptom: `the objection is <nil>`,
	},
	{
		name:    "safe-to-waits-for-its-own-shards",
		test:    test{"internal/daemon/admin", "TestWhatIsSafeToTakeAway"},
		symptom: `has yet to start its shard: it is called safe`,
	},
	{
		name:    "refill-is-over-only-when-records-are-trusted",
		test:    test{"internal/daemon/admin", "TestWhenARefillIsOver"},
		symptom: `is suspect: the objection is <nil>`,
	},
	{
		name:    "untried-sleeper-does-not-count-as-serving",
		test:    test{"internal/verify/sim", "TestANewKeeperCountsNoRouteThatIsDownAsServing"},
		symptom: `counts the route as serving`,
	},
	{
		name:    "safe-to-foresees-later-moves",
		test:    test{"internal/daemon/admin", "TestTwoMachinesThatAreSafeToStopStaySoWhileRecordsMove"},
		symptom: `could lose its majority`,
	},
	{
		name:    "safe-to-destroy-no-predecessor",
		test:    test{"internal/daemon/admin", "TestWhatIsSafeToTakeAway"},
		symptom: `has a predecessor: it is called safe`,
	},
	{
		name:    "safe-to-counts-only-trusted-records",
		test:    test{"internal/daemon/admin", "TestWhatIsSafeToTakeAway"},
		symptom: `is suspect.*: it is called safe`,
	},
	{
		name:    "safe-to-counts-no-record-read-before-a-restart",
		test:    test{"internal/daemon/admin", "TestWhatIsSafeToTakeAway"},
		symptom: `has restarted since.*: it is called safe`,
	},
	{
		name:    "safe-to-counts-no-damaged-record",
		test:    test{"internal/daemon/admin", "TestWhatIsSafeToTakeAway"},
		symptom: `has lost a table.*: it is called safe`,
	},
	{
		name:    "safe-to-counts-no-scrub-of-another-boot",
		test:    test{"internal/daemon/admin", "TestWhatIsSafeToTakeAway"},
		symptom: `restarted during the scrub.*: it is called safe`,
	},
	{
		name:    "safe-to-keeps-a-majority",
		test:    test{"internal/daemon/admin", "TestWhatIsSafeToTakeAway"},
		symptom: `two are dead.*: it is called safe`,
	},
	{
		name:    "safe-to-destroy-only-after-a-scrub",
		test:    test{"internal/daemon/admin", "TestNoDiskIsSafeToDestroyUntilTheOthersScrubsHaveEnded"},
		symptom: `the objection is <nil>`,
	},
	{
		name:    "disk-in-doubt-its-nodes-count-as-recovering",
		test:    test{"internal/daemon/admin", "TestTheMetricsShowADiskRefilledOnlyWhenEveryNodeIsWell"},
		symptom: `in doubt: it shows "0\\n"`,
	},
	{
		name:    "disk-in-doubt-no-files-are-deleted-on-its-strength",
		test:    test{"internal/daemon/admin", "TestNoFilesAreDeletedOnTheStrengthOfADiskInDoubt"},
		symptom: `OthersIntact:true Refilled:true`,
	},
	{
		name:    "only-a-stopped-route-has-its-loss-accepted",
		test:    test{"internal/daemon/admin", "TestARouteThatHasItsRecordsKeepsItsGroup"},
		symptom: `a group has ended`,
	},
	{
		name:    "no-group-ends-while-one-of-its-shards-is-silent",
		test:    test{"internal/daemon/admin", "TestNoRouteGoesOnWhileOneOfItsShardsIsSilent"},
		symptom: `a group has ended`,
	},
	{
		name:    "no-route-reverts-to-a-predecessor-without-a-log",
		test:    test{"internal/daemon/admin", "TestNoRouteRevertsToAPredecessorWithoutALog"},
		symptom: `a group has ended`,
	},
	{
		name:    "a-repeated-revert-ends-no-group",
		test:    test{"internal/daemon/admin", "TestARevertThatIsRepeatedChangesNothing"},
		symptom: `has 3 predecessors`,
	},
}

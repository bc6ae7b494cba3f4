package guards

import "github.com/ferrybook/mayfly/internal/verify/sim"

// The guards of the store's contract.
var storeGuards = []guard{
	{
		name: "only-buckets-owner-sweeps-it",
		test: test{"store/dynamo", "TestTheOriginalsSweepLeavesARestoredTablesValues"},
	},
	{
		name:    "fence",
		despite: []sim.Check{sim.NewestWriter},
	},
	{
		name:    "restart-fences-every-claim",
		despite: []sim.Check{sim.NewestWriter},
	},
	{
		name:    "two-bids-never-win-one-incarnation",
		despite: []sim.Check{sim.NewestWriter},
	},
	{
		name: "checksums",
	},
	{
		name: "multi-write-that-postgresql-fails-is-not-acknowledged",
		test: test{"store/postgres", "TestAMultiCallThatFailsHasNoPartThatSucceeds"},
	},
	{
		name: "commit-is-seen-to-wait-for-standby-before-any-is-confirmed",
		test: test{"store/postgres", "TestNothingIsAcknowledgedUntilCommitsReallyWait"},
	},
	{
		name: "after-any-reload-commit-is-seen-to-wait-again",
		test: test{"store/postgres", "TestASettingThatWentAwayUnseenIsNotBelieved"},
	},
	{
		name: "standby-that-attaches-again-is-counted",
		test: test{"store/postgres", "TestASecondStandbyOfOneNameIsCountedBeforeAnyAnswer"},
	},
	{
		name: "standby-that-no-call-has-seen-confirms-nothing",
		test: test{"store/postgres", "TestAStandbyThatNoCallHasSeenConfirmsNothing"},
	},
	{
		name: "multi-read-that-postgresql-fails-is-not-empty",
		test: test{"store/postgres", "TestAMultiCallThatFailsHasNoPartThatSucceeds"},
	},
	{
		name: "promoted-standby-is-one-that-was-waited-for",
		test: test{"store/postgres", "TestWhichArrangementsAreSafe"},
	},
	{
		name:    "paused-workers-deletes-are-fenced",
		despite: []sim.Check{sim.NewestWriter},
		story:   "zombie collects garbage",
	},
	{
		name: "bid-for-one-boot-reaches-no-other",
		test: test{"store/remote", "TestABidForOneBootReachesNoOther"},
	},
}

package guards

import "github.com/ferrybook/mayfly/internal/verify/sim"

// The guards of the store's contract.
var storeGuards = []guard{
	{
		name:    "only-buckets-owner-sweeps-it",
		test:    test{"store/dynamo", "TestTheOriginalsSweepLeavesARestoredTablesValues"},
		symptom: `the eraser is told that it has finished`,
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
		name:    "multi-write-that-postgresql-fails-is-not-acknowledged",
		test:    test{"store/postgres", "TestAMultiCallThatFailsHasNoPartThatSucceeds"},
		symptom: `though the last part failed, write \d+ was acknowledged`,
	},
	{
		name:    "commit-is-seen-to-wait-for-standby-before-any-is-confirmed",
		test:    test{"store/postgres", "TestNothingIsAcknowledgedUntilCommitsReallyWait"},
		symptom: `a claim was acknowledged, and the standby has been sent nothing`,
	},
	{
		name:    "after-any-reload-commit-is-seen-to-wait-again",
		test:    test{"store/postgres", "TestASettingThatWentAwayUnseenIsNotBelieved"},
		symptom: `a write was acknowledged, and the standby has been sent nothing`,
	},
	{
		name:    "standby-that-attaches-again-is-counted",
		test:    test{"store/postgres", "TestASecondStandbyOfOneNameIsCountedBeforeAnyAnswer"},
		symptom: `a write that only the second standby has was answered, and nothing shows that`,
	},
	{
		name:    "standby-that-no-call-has-seen-confirms-nothing",
		test:    test{"store/postgres", "TestAStandbyThatNoCallHasSeenConfirmsNothing"},
		symptom: `the call was answered, and nothing shows which standby has confirmed it`,
	},
	{
		name:    "multi-read-that-postgresql-fails-is-not-empty",
		test:    test{"store/postgres", "TestAMultiCallThatFailsHasNoPartThatSucceeds"},
		symptom: `with the server down, a read got`,
	},
	{
		name: "counts-that-stand-still-identify-no-table",
		test: test{"store/dynamo", "TestACopyWhoseCountsStandStillIsNotUsed"}, symptom: `the function uses the table`,
	},
	{
		name: "counts-of-another-boot-identify-no-table",
		test: test{"store/dynamo", "TestATableThatOtherShardsServeIsNotUsed"}, symptom: `the function uses the table`,
	},
	{
		name: "call-runs-only-in-its-own-session",
		test: test{"store/postgres", "TestAPoolerThatChangesItsModeMixesNoShards"}, symptom: `ran in the schema "s`,
	},
	{
		name:    "postgres-checks-hash-of-arguments",
		test:    test{"store/postgres", "TestACallThatIsChangedOnTheWayFails"},
		symptom: `a changed put was accepted`,
	},
	{
		name:    "postgres-checks-hash-of-answer",
		test:    test{"store/postgres", "TestACallThatIsChangedOnTheWayFails"},
		symptom: `a changed page was accepted`,
	},
	{
		name:    "note-of-another-system-vouches-for-no-promotion",
		test:    test{"store/postgres", "TestANoteFromAnotherSystemHidesNoPromotion"},
		symptom: `got <nil>, want a refusal`,
	},
	{
		name:    "lost-note-is-renewed-only-when-no-shard-is-left",
		test:    test{"internal/shard", "TestALostNoteOfStandbysIsRenewedOnceEveryShardIsSetAside"},
		symptom: `has records, a damaged standbys gives <nil>`,
	},
	{
		name:    "promoted-standby-is-one-that-was-waited-for",
		test:    test{"store/postgres", "TestWhichArrangementsAreSafe"},
		symptom: `in the noted standby's place: .* with the error <nil>`,
	},
	{
		name:    "paused-workers-deletes-are-fenced",
		despite: []sim.Check{sim.NewestWriter},
		story:   "zombie collects garbage",
	},
	{
		name:    "bid-for-one-boot-reaches-no-other",
		test:    test{"store/remote", "TestABidForOneBootReachesNoOther"},
		symptom: `it wins under another boot`,
	},
}

package guards

// The guards of new groups and accepted losses.
var provisionGuards = []guard{
	{
		name:    "record-that-cannot-be-read-is-marked-as-behind-too",
		test:    test{"internal/keeper/provision", "TestARecordThatCannotBeReadIsMarkedToo"},
		symptom: `the records are iii, and not bbb`,
	},
	{
		name:  "accepted-loss-goes-on-from-log-that-was-only-misread",
		story: "log is misread for one start",
	},
	{
		name:    "what-shard-has-hung-up-on-is-inspected-again-in-turn",
		test:    test{"internal/keeper/provision", "TestManyLongLogsAreInspected"},
		symptom: `\d+ records are intact, and \d+ unreachable`,
	},
	{
		name:    "acceptance-changes-few-records-at-once",
		test:    test{"internal/keeper/provision", "TestTheLossOfManyLongLogsIsAccepted"},
		symptom: `node \d: EOF`,
	},
	{
		name:    "acceptance-makes-no-majority-of-records-that-lack-best-log",
		test:    test{"internal/verify/sim", "TestLogsThatAreLostJustAfterAnAcceptanceAreNotGivenUpInSilence"},
		symptom: `UNSAFE: kept promise: .* is trusted, and lacks`,
	},
	{
		name:    "accepted-loss-takes-no-memo-from-before-earlier-one",
		test:    test{"internal/keeper/provision", "TestAnAcceptedLossKeepsWhatMemosHold"},
		symptom: `has entries of the terms \[1 5\]`,
	},
	{
		name:    "life-is-dated-after-what-other-shards-know-of-last",
		test:    test{"internal/keeper/server", "TestALifeIsDatedAfterOneWhoseShardsAreAllDown"},
		symptom: `it is dated \d+, and the one before \d+`,
	},
}

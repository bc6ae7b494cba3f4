package guards

// The guards against what PostgreSQL and DynamoDB may do.
var outsideGuards = []guard{
	{
		name:    "wildcard-does-not-stand-for-standby",
		test:    test{"store/postgres", "TestWhichArrangementsAreSafe"},
		symptom: `any two may: noted .*, with the error <nil>`,
	},
	{
		name:    "listed-name-counts-though-nobody-has-it",
		test:    test{"store/postgres", "TestWhichArrangementsAreSafe"},
		symptom: `one that has never been seen may: noted .*, with the error <nil>`,
	},
	{
		name:    "commit-that-meets-reload-does-not-count",
		test:    test{"store/postgres", "TestAReloadDuringAWriteIsNotMissed"},
		symptom: `a write was acknowledged, though fsync was turned off`,
	},
}

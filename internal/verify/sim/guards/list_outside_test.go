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
	{
		name:    "damaged-schema-is-kept-while-it-is-needed",
		test:    test{"internal/shard", "TestADamagedSchemaIsKeptWhileItMayBeNeeded"},
		symptom: `it was set aside while it was needed`,
	},
	{
		name:    "schema-that-was-set-aside-is-kept-until-shard-is-refilled",
		test:    test{"internal/shard", "TestADamagedSchemaIsKeptWhileItMayBeNeeded"},
		symptom: `the schemas that are left are \[\]`,
	},
	{
		name:    "damaged-stamp-of-database-is-replaced-only-by-its-owner",
		test:    test{"internal/shard", "TestOnlyItsOwnShardMendsTheStampOfADatabase"},
		symptom: `a stranger has taken the database`,
	},
	{
		name:    "database-that-is-behind-gets-new-boot",
		test:    test{"internal/cluster/progress", "TestADatabaseThatWentBackWhileItsShardWasDownGetsANewBoot"},
		symptom: `it keeps its boot`,
	},
}

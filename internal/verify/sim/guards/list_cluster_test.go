package guards

// The guards of the cluster's identity and its backups.
var clusterGuards = []guard{
	{
		name:    "founding-needs-every-seed",
		test:    test{"internal/cluster/instance", "TestEmptySeedsFoundNothingWhileAnotherIsSilent"},
		symptom: `founding it again: <nil>`,
	},
	{
		name:    "seeds-own-word-does-not-count-against-its-objectors",
		test:    test{"internal/cluster/instance", "TestASeedAndItsSuccessorAreNeverBothLetIn"},
		symptom: `two machines run store-\d+`,
	},
	{
		name:    "seed-draws-only-in-lineage-that-most-back",
		test:    test{"internal/cluster/instance", "TestEveryOrderOfRestoresAndStarts"},
		symptom: `may take the instance of seed \d: true`,
	},
	{
		name:    "new-lineage-has-marks-of-most-seeds",
		test:    test{"internal/cluster/instance", "TestEveryOrderOfRestoresAndStarts"},
		symptom: `may take the instance of seed \d: false`,
	},
	{
		name:    "new-shard-needs-most-of-seeds",
		test:    test{"internal/cluster/instance", "TestAMachineNeedsAMajorityForItsShards"},
		symptom: `has joined .* on the word of two seeds`,
	},
	{
		name:    "backup-that-is-checked-is-judged-by-its-dumps",
		test:    test{"internal/cluster/backup", "TestACheckDoesNotTakeTheManifestsWord"},
		symptom: `empty records, it has lost \[\]`,
	},
	{
		name:    "backups-lost-values-count-against-it",
		test:    test{"internal/cluster/backup", "TestARouteIsJudgedByItsDumps"},
		symptom: `ddtww: stopped is false`,
	},
}

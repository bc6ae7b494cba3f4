package guards

// The guards of the cluster's identity and its backups.
var clusterGuards = []guard{
	{
		name: "founding-needs-every-seed",
		test: test{"internal/cluster/instance", "TestEmptySeedsFoundNothingWhileAnotherIsSilent"},
	},
	{
		name: "seeds-own-word-does-not-count-against-its-objectors",
		test: test{"internal/cluster/instance", "TestASeedAndItsSuccessorAreNeverBothLetIn"},
	},
	{
		name: "seed-draws-only-in-lineage-that-most-back",
		test: test{"internal/cluster/instance", "TestEveryOrderOfRestoresAndStarts"},
	},
	{
		name: "new-lineage-has-marks-of-most-seeds",
		test: test{"internal/cluster/instance", "TestEveryOrderOfRestoresAndStarts"},
	},
	{
		name: "new-shard-needs-most-of-seeds",
		test: test{"internal/cluster/instance", "TestAMachineNeedsAMajorityForItsShards"},
	},
	{
		name: "backup-that-is-checked-is-judged-by-its-dumps",
		test: test{"internal/cluster/backup", "TestACheckDoesNotTakeTheManifestsWord"},
	},
	{
		name: "backups-lost-values-count-against-it",
		test: test{"internal/cluster/backup", "TestARouteIsJudgedByItsDumps"},
	},
}

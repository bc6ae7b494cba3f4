package guards

// The guards of the cluster's identity and its backups.
var clusterGuards = []guard{
	{
		name:  "founding needs every seed",
		edits: []edit{{"internal/cluster/instance/member.go", "seeds.answered() < len(seeds.seeds)", "seeds.answered() < seeds.majority()"}},
		test:  test{"internal/cluster/instance", "TestEmptySeedsFoundNothingWhileAnotherIsSilent"},
	},
	{
		name:  "a seed's own word does not count against its objectors",
		edits: []edit{{"internal/cluster/instance/rule.go", "\t\tenough--\n", ""}},
		test:  test{"internal/cluster/instance", "TestASeedAndItsSuccessorAreNeverBothLetIn"},
	},
	{
		name:  "a seed draws only in a lineage that most back",
		edits: []edit{{"internal/cluster/instance/lineage.go", "(backed || !draws)", "true"}},
		test:  test{"internal/cluster/instance", "TestEveryOrderOfRestoresAndStarts"},
	},
	{
		name:  "a new lineage has the marks of most seeds",
		edits: []edit{{"internal/cluster/instance/lineage.go", "unjoined >= p.majority()", "unjoined > 0"}},
		test:  test{"internal/cluster/instance", "TestEveryOrderOfRestoresAndStarts"},
	},
	{
		name:  "a new shard needs most of the seeds",
		edits: []edit{{"internal/cluster/instance/rule.go", "!p.hasShards && !objected", "!objected"}},
		test:  test{"internal/cluster/instance", "TestAMachineNeedsAMajorityForItsShards"},
	},
	{
		name:  "a backup that is checked is judged by its dumps",
		edits: []edit{{"internal/cluster/backup/restore.go", "err != nil || len(m.allShards()) == 0", "true"}},
		test:  test{"internal/cluster/backup", "TestACheckDoesNotTakeTheManifestsWord"},
	},
	{
		name:  "a backup's lost values count against it",
		edits: []edit{{"internal/cluster/backup/records.go", "(!r.intactHead || r.lostValue)", "!r.intactHead"}},
		test:  test{"internal/cluster/backup", "TestARouteIsJudgedByItsDumps"},
	},
}

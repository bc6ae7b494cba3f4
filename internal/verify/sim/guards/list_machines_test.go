package guards

// The guards of the list of machines.
var machineGuards = []guard{
	{
		name:    "late-change-to-machines-is-refused",
		test:    test{"internal/catalog", "TestMachinesThatJoinAtOnceGetDifferentShards"},
		symptom: `both have store-5`,
	},
	{
		name:    "draining-shard-gets-no-new-group",
		test:    test{"internal/catalog", "TestADrainingShardGetsNoRecord"},
		symptom: `has a record on the draining store-\d`,
	},
}

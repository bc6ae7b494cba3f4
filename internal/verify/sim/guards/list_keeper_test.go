package guards

// The guards of the keeper's care of workers.
var keeperGuards = []guard{
	{
		name: "worker-that-is-needed-asks-its-shard-before-it-makes-room",
		test: test{"internal/verify/sim", "TestNoWorkerMakesRoomJustAfterItsShardHasRestarted"},
	},
	{
		name: "closed-records-counter-is-not-remembered",
		test: test{"internal/keeper", "TestANodeWhoseRecordWasClosedIsStaffedOnItsNextDisk"},
	},
	{
		name: "last-worker-to-know-of-write-keeps-its-place",
		test: test{"internal/verify/sim", "TestNoWorkerThatAloneKnowsOfAWriteMakesRoom"},
	},
}

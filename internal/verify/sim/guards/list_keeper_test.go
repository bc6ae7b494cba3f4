package guards

// The guards of the keeper's care of workers.
var keeperGuards = []guard{
	{
		name:    "worker-keeps-its-place-until-a-majority-holds-its-writes",
		test:    test{"internal/verify/sim", "TestNoMemberMakesRoomWhileTooFewRecordsHoldItsWrites"},
		symptom: `UNSAFE: survival: .* is committed, and only`,
	},
	{
		name:    "worker-that-is-needed-asks-its-shard-before-it-makes-room",
		test:    test{"internal/verify/sim", "TestNoWorkerMakesRoomJustAfterItsShardHasRestarted"},
		symptom: `UNSAFE: survival: .* is committed, and only`,
	},
	{
		name:    "closed-records-counter-is-not-remembered",
		test:    test{"internal/keeper", "TestANodeWhoseRecordWasClosedIsStaffedOnItsNextDisk"},
		symptom: `not within .*: it is staffed`,
	},
	{
		name:    "last-worker-to-know-of-write-keeps-its-place",
		test:    test{"internal/verify/sim", "TestNoWorkerThatAloneKnowsOfAWriteMakesRoom"},
		symptom: `UNSAFE: survival: .* is committed, and only`,
	},
}

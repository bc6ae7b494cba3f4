package guards

// The guards of choosing moves, and of carrying them out.
var healingGuards = []guard{
	{
		name:    "moves-are-paced",
		test:    test{"internal/keeper/planner", "TestADrainDisturbsLittleOfTheTrafficAtATime"},
		symptom: `meets an election in one second`,
	},
	{
		name:    "move-respects-room",
		test:    test{"internal/keeper/planner", "TestAShardGetsNoRecordThatItHasNoRoomFor"},
		symptom: `4 records are sent`,
	},
	{
		name:    "move-respects-machines",
		test:    test{"internal/keeper/planner", "TestNoMovePutsTooManyRecordsTogether"},
		symptom: `has 2 records on one machine`,
	},
	{
		name:    "move-respects-zones",
		test:    test{"internal/keeper/planner", "TestNoMovePutsTooManyRecordsTogether"},
		symptom: `and 3 in one zone`,
	},
	{
		name:    "weakest-routes-are-rebuilt-first",
		test:    test{"internal/keeper/planner", "TestTheRoutesNearestToLosingTheirQuorumGoFirst"},
		symptom: `goes before one with three`,
	},
	{
		name:    "evening-out-comes-to-an-end",
		test:    test{"internal/keeper/planner", "TestEveningOutEndsThoughTheShardsCannotBeEven"},
		symptom: `still moving records`,
	},
	{
		name:    "wavering-load-moves-nothing",
		test:    test{"internal/keeper/planner", "TestLoadThatWaversMovesNothing"},
		symptom: `it flaps`,
	},
}

package guards

// The guards of moving records.
var moveGuards = []guard{
	{
		name:    "old-record-is-kept-until-new-one-has-rejoined",
		test:    test{"internal/catalog", "TestAMoveKeepsTheOldRecordUntilItIsFinished"},
		symptom: `erased too soon`,
	},
	{
		name:    "closing-new-record-does-not-silence-old-one",
		test:    test{"internal/catalog", "TestAMoveKeepsTheOldRecordUntilItIsFinished"},
		symptom: `could still answer`,
	},
	{
		name:    "cancelled-move-is-not-switched-to",
		test:    test{"internal/catalog", "TestALateStepOfAMoveDoesNothing"},
		symptom: `may have been erased`,
	},
	{
		name:    "route-of-one-node-is-not-moved",
		test:    test{"internal/catalog", "TestMovesThatAreRefused"},
		symptom: `and not: a route of one node`,
	},
	{
		name:    "one-record-of-group-moves-at-a-time",
		test:    test{"internal/catalog", "TestMovesThatAreRefused"},
		symptom: `and not: another of the route`,
	},
	{
		name:    "restored-cluster-uses-no-generation-again",
		test:    test{"internal/catalog", "TestARestoredClusterUsesNoGenerationAgain"},
		symptom: `from another history`,
	},
}

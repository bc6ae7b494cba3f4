package guards

// The guards of the operator's commands.
var adminGuards = []guard{
	{
		name: "disk-in-doubt-its-nodes-count-as-recovering",
		test: test{"internal/cluster/admin", "TestTheRunbookCallsADiskRefilledOnlyWhenEveryNodeIsWell"},
	},
	{
		name: "disk-in-doubt-no-files-are-deleted-on-its-strength",
		test: test{"internal/cluster/admin", "TestNoFilesAreDeletedOnTheStrengthOfADiskInDoubt"},
	},
	{
		name: "many-losses-are-inspected-again-and-accepted-in-batches",
		test: test{"internal/cluster/admin", "TestTheLastOfManyLossesIsInspectedAgainWhenItsTurnComes"},
	},
	{
		name: "list-is-spread-before-catalogs-loss-is-accepted",
		test: test{"internal/cluster/admin", "TestEveryShardIsGivenTheListBeforeTheCatalogsLossIsAccepted"},
	},
	{
		name: "displaced-route-whose-records-are-there-is-preferred",
		test: test{"internal/cluster/admin", "TestTheDisksDecideBetweenRoutesOfTwoHistories"},
	},
	{
		name: "no-displaced-route-is-preferred-to-one-whose-records-are-there",
		test: test{"internal/cluster/admin", "TestTheDisksDecideBetweenRoutesOfTwoHistories"},
	},
	{
		name: "no-loss-is-accepted-while-disks-do-not-decide-between-two-histories",
		test: test{"internal/cluster/admin", "TestNoLossIsAcceptedOnDisksOfTwoHistories"},
	},
}

package guards

// The guards of the operator's commands.
var adminGuards = []guard{
	{
		name:  "disk in doubt: its nodes count as recovering",
		edits: []edit{{"internal/cluster/admin/metrics.go", "nodes[mail.Recovering] += more", ""}},
		test:  test{"internal/cluster/admin", "TestTheRunbookCallsADiskRefilledOnlyWhenEveryNodeIsWell"},
	},
	{
		name:  "disk in doubt: no files are deleted on its strength",
		edits: []edit{{"internal/cluster/admin/redundancy.go", "case !d.isUnproven(inv.Group, n):", "case true:"}},
		test:  test{"internal/cluster/admin", "TestNoFilesAreDeletedOnTheStrengthOfADiskInDoubt"},
	},
	{
		name:  "many losses are inspected again and accepted in batches",
		edits: []edit{{"internal/cluster/admin/losses.go", "slices.Chunk(losses, lossBatch)", "slices.Chunk(losses, lossBatch<<10)"}},
		test:  test{"internal/cluster/admin", "TestTheLastOfManyLossesIsInspectedAgainWhenItsTurnComes"},
	},
	{
		name:  "the list is spread before the catalog's loss is accepted",
		edits: []edit{{"internal/cluster/admin/losses.go", "err := s.spreadCopies(ctx); err != nil", "err := ctx.Err(); err != nil"}},
		test:  test{"internal/cluster/admin", "TestEveryShardIsGivenTheListBeforeTheCatalogsLossIsAccepted"},
	},
	{
		name:  "a displaced route whose records are there is preferred",
		edits: []edit{{"internal/cluster/admin/losses.go", "list.Prefer(preferred...)", ""}},
		test:  test{"internal/cluster/admin", "TestTheDisksDecideBetweenRoutesOfTwoHistories"},
	},
	{
		name:  "no displaced route is preferred to one whose records are there",
		edits: []edit{{"internal/cluster/admin/losses.go", "inv.Count(provision.Empty) < inv.Group.Size() || ", ""}},
		test:  test{"internal/cluster/admin", "TestTheDisksDecideBetweenRoutesOfTwoHistories"},
	},
	{
		name:  "no loss is accepted while the disks do not decide between two histories",
		edits: []edit{{"internal/cluster/admin/losses.go", "case len(shardsWithLog(inv)) == 0:", "case len(shardsWithLog(inv)) < 5:"}},
		test:  test{"internal/cluster/admin", "TestNoLossIsAcceptedOnDisksOfTwoHistories"},
	},
}

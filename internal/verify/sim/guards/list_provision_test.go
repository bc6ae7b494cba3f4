package guards

// The guards of new groups and accepted losses.
var provisionGuards = []guard{
	{
		name:  "a route's second life begins in a lifted term",
		edits: []edit{{"internal/keeper/provision/provision.go", "if inv.Reborn {", "if false {"}},
		test:  test{"internal/keeper/server", "TestAGroupThatMayHaveANamesakeBeginsInALiftedTerm"},
	},
	{
		name:  "an era is drawn at random",
		edits: []edit{{"internal/keeper/provision/provision.go", "Next(p.Loop.Rand().Uint64())", "Next(0)"}},
		story: "leader from between two acceptances",
	},
	{
		name:  "an acceptance puts the intact records in its era",
		edits: []edit{{"internal/keeper/provision/provision.go", "return r.intact() && !r.Remembered() && !r.staysLost }", "return false }"}},
		story: "survivors hear a forgotten leader",
	},
	{
		name:  "a record that cannot be read is marked as behind too",
		edits: []edit{{"internal/keeper/provision/behind.go", "err == nil && head.Lost() {", "err != nil || head.Lost() {"}},
		test:  test{"internal/keeper/provision", "TestARecordThatCannotBeReadIsMarkedToo"},
	},
	{
		name:  "an accepted loss goes on from a log that was only misread",
		edits: []edit{{"internal/keeper/provision/salvage.go", "if f == nil || f.Last == 0 {", "if true {"}},
		story: "log is misread for one start",
	},
	{
		name:  "a snapshot that is still on the disks is not given up",
		edits: []edit{{"internal/keeper/provision/salvage.go", "if gone {", "if gone || rest[0].Root.LogIndex > 0 {"}},
		story: "snapshot is misread for one start",
	},
	{
		name:  "an intact log is not offered if a table that it needs is gone",
		edits: []edit{{"internal/keeper/provision/salvage.go", " && len(blamed) == 0", ""}},
		test:  test{"internal/verify/sim", "TestAnIntactLogWhoseTableIsGoneIsNotOffered"},
	},
	{
		name:  "the record that takes what memos hold is the first in the new era",
		edits: []edit{{"internal/keeper/provision/provision.go", "return r.intact() && r.Remembered() }", "return r.intact() }"}},
		test:  test{"internal/keeper/provision", "TestAnEraThatSpreadsFromHalfAnAcceptanceShutsOutNoMemo"},
	},
	{
		name:  "an inspection reads few records whole at once",
		edits: []edit{{"internal/keeper/provision/memos.go", "p.gate.enter(", "gate(nil).enter("}},
		test:  test{"internal/keeper/provision", "TestTheLossOfManyLongLogsIsAccepted"},
	},
	{
		name:  "what a shard has hung up on is inspected again in turn",
		edits: []edit{{"internal/keeper/provision/run.go", "return !down[shard]", "return down[shard] && hungUp[shard]"}},
		test:  test{"internal/keeper/provision", "TestManyLongLogsAreInspected"},
	},
	{
		name:  "an acceptance changes few records at once",
		edits: []edit{{"internal/keeper/provision/run.go", "gated(Provisioner.AcceptLoss)", "Provisioner.AcceptLoss"}},
		test:  test{"internal/keeper/provision", "TestTheLossOfManyLongLogsIsAccepted"},
	},
	{
		name:  "an acceptance makes no majority of records that lack the best log",
		edits: []edit{{"internal/keeper/provision/reserve.go", "room <= 0", "false"}},
		test:  test{"internal/verify/sim", "TestLogsThatAreLostJustAfterAnAcceptanceAreNotGivenUpInSilence"},
	},
	{
		name:  "nor does it leave such a majority of intact records",
		edits: []edit{{"internal/keeper/provision/provision.go", "ok && seen.staysLost &&", "ok && false &&"}},
		test:  test{"internal/keeper/provision", "TestAnAcceptanceLeavesNoMajorityOfIntactRecordsThatLackTheBestLog"},
	},
	{
		name:  "those records are marked before anything ends the wait",
		edits: []edit{{"internal/keeper/provision/provision.go", "slices.Insert(steps, 0,", "slices.Insert(steps, len(steps),"}},
		test:  test{"internal/keeper/provision", "TestAnAcceptanceThatIsRepeatedLeavesNoMajorityThatLacksTheBestLog"},
	},
	{
		name:  "a log whose snapshot is gone is not offered",
		edits: []edit{{"internal/keeper/provision/salvage.go", "if gone {", "if gone && false {"}},
		test:  test{"internal/verify/sim", "TestStory/snapshot is gone for good"},
	},
	{
		name:  "an accepted loss draws on memos",
		edits: []edit{{"internal/keeper/provision/memos.go", "if len(logs) == 0 {", "if true {"}},
		test:  test{"internal/keeper/provision", "TestAnAcceptedLossKeepsWhatMemosHold"},
	},
	{
		name:  "an accepted loss takes no memo from before an earlier one",
		edits: []edit{{"internal/keeper/provision/memos.go", " && m.Era >= l.Era", ""}},
		test:  test{"internal/keeper/provision", "TestAnAcceptedLossKeepsWhatMemosHold"},
	},
	{
		name:  "a log that is misread again is not emptied",
		edits: []edit{{"internal/keeper/provision/provision.go", "case found == Damaged && seen.salvaged && !seen.snapshotLost:", "case false:"}},
		test:  test{"internal/keeper/provision", "TestALogThatIsMisreadAgainIsNotEmptied"},
	},
	{
		name:  "the best log is provisioned first",
		edits: []edit{{"internal/keeper/provision/provision.go", "ok && best.lost() {", "ok && false {"}},
		test:  test{"internal/keeper/provision", "TestAnAcceptanceThatIsCutShortGivesUpNoMoreThanItSaid"},
	},
	{
		name:  "only the disks that were inspected are provisioned",
		edits: []edit{{"internal/keeper/provision/provision.go", "case c.Boot != seen.Boot:", "case false:"}},
		story: "creation held up until a loss",
	},
	{
		name:  "after an accepted loss, the empty records still rejoin",
		edits: []edit{{"internal/keeper/provision/provision.go", "log.Join(seen.joins(), max(term, former.Term))", "if term >= termMargin {\nlog.Join(r.Epoch(), max(term, r.Term))\n} else {\nlog.Join(wal.Provisioned, max(term, r.Term))\n}"}},
		story: "accepted loss keeps the logs that are left",
	},
	{
		name:  "a life is dated after what other shards know of the last",
		edits: []edit{{"internal/keeper/provision/reached.go", "max(inv.reached, spread), nil", "min(inv.reached, spread), nil"}},
		test:  test{"internal/keeper/server", "TestALifeIsDatedAfterOneWhoseShardsAreAllDown"},
	},
	{
		name:  "a closed record takes no part in an acceptance",
		edits: []edit{{"internal/keeper/provision/provision.go", "inv.Records = open", ""}},
		test:  test{"internal/keeper/provision", "TestALossIsAcceptedBesideAClosedRecord"},
	},
	{
		name:  "a closed majority is never accepted",
		edits: []edit{{"internal/keeper/provision/provision.go", "len(open) < inv.Group.Quorum()", "false"}},
		test:  test{"internal/keeper/provision", "TestNoLossOfAnErasedGroupIsAccepted"},
	},
}

package guards

// The guards of the list of groups.
var catalogGuards = []guard{
	{
		name:  "a slow copy of the catalog is waited for",
		edits: []edit{{"internal/catalog/copies.go", "if !patient && answered ==", "if answered =="}},
		test:  test{"internal/catalog", "TestASlowCopyKeepsARouteFromBeingBornAgain"},
	},
	{
		name:  "the copies are spread before the catalog's loss is accepted",
		edits: []edit{{"internal/catalog/client.go", "return NewCopies(c.cfg.Shards).Save(ctx, entries)", "return nil"}},
		test:  test{"internal/catalog", "TestACopyThatWasSpreadOutlastsItsShard"},
	},
	{
		name:  "a function is sent only to a table that most of its group's shards serve",
		edits: []edit{{"internal/keeper/server/table.go", "served < a.Group.Quorum()", "served < 1"}},
		test:  test{"internal/keeper/server", "TestATableIsNamedOnlyIfMostOfAGroupsShardsServeIt"},
	},
	{
		name:  "a keeper reinstates in each term before it saves the copies",
		edits: []edit{{"internal/keeper/server/catalog.go", "term != 0 && term == j.savedIn", "true"}},
		test:  test{"internal/keeper/server", "TestAKeeperThatMissedTheOutageSavesNoMemoryOverTheDisks"},
	},
	{
		name:  "only a group that is still pending is provisioned",
		edits: []edit{{"internal/keeper/server/provision.go", "\tpending = c.Known(catalog.Pending)\n", ""}},
		test:  test{"internal/keeper/server", "TestAGroupThatIsNoLongerPendingIsNotCreated"},
	},
	{
		name:  "a group that is made again has records of its own",
		edits: []edit{{"internal/proto/group/group.go", `"." + g.ID.String() + `, ""}},
		test:  test{"internal/keeper/server", "TestANewGroupSharesNoRecordWithAForgottenOne"},
	},
	{
		name:  "a name that only the copies know is not free",
		edits: []edit{{"internal/catalog/change.go", "if len(c.missing(names)) > 0 {", "if false {"}},
		test:  test{"internal/catalog", "TestAnEmptiedCatalogIsGivenItsGroupsAgain"},
	},
	{
		name:  "a deleted group holds its name until a majority is erased",
		edits: []edit{{"internal/keeper/server/erase.go", "silenced && e.Stage == ", "e.Stage == "}},
		test:  test{"internal/keeper/server", "TestANameIsFreeOnlyOnceAMajorityOfItsRecordsAreErased"},
	},
	{
		name:  "a record with no room for its date keeps it as a counter",
		edits: []edit{{"internal/keeper/server/erase.go", "provision.ClaimDate(ctx, shards, shard, partition, reached)", "ctx.Err()"}},
		test:  test{"internal/keeper/server", "TestARecordThatIsErasedFromADiskWithNoRoomKeepsItsDate"},
	},
	{
		name:  "an erased record can never be claimed",
		edits: []edit{{"internal/keeper/server/erase.go", "Incarnation: store.LastIncarnation", "Incarnation: 1 << 32"}},
		test:  test{"internal/keeper/server", "TestANameIsFreeOnlyOnceAMajorityOfItsRecordsAreErased"},
	},
	{
		name:  "an eraser closes records only under the boots that it saw",
		edits: []edit{{"internal/keeper/server/erase.go", "b.Boot = s.boots[shard]", ""}},
		test:  test{"internal/keeper/server", "TestAnEraserThatIsHeldUpSparesAGroupThatHasGoneOn"},
	},
	{
		name:  "an eraser takes only the catalog's word",
		edits: []edit{{"internal/catalog/change.go", " || e.Stage != Deleting && e.Stage != Deleted", ""}},
		test:  test{"internal/keeper/server", "TestAnEraserThatIsHeldUpSparesAGroupThatHasGoneOn"},
	},
	{
		name:  "an eraser advances no entry that has been overruled",
		edits: []edit{{"internal/catalog/change.go", "opReinstate, []Entry{{", "opAdvance, []Entry{{"}},
		test:  test{"internal/keeper/server", "TestAnEraserThatIsHeldUpSparesAGroupThatHasGoneOn"},
	},
	{
		name:  "an eraser does not act on an old answer",
		edits: []edit{{"internal/keeper/server/erase.go", "time.Since(s.asked) > eraseWithin", "false"}},
		test:  test{"internal/keeper/server", "TestAnEraserThatIsHeldUpSparesAGroupWhoseShardsRanOn"},
	},
	{
		name:  "a stale entry does not undo a deletion",
		edits: []edit{{"internal/catalog/machine.go", "listed.Stage < given.Stage", "listed.Stage != given.Stage"}},
		test:  test{"internal/catalog", "TestADeletedGroupNeverComesBack"},
	},
	{
		name:  "a reinstated group is not pending",
		edits: []edit{{"internal/catalog/machine.go", "given.Stage = max(given.Stage, Live)", ""}},
		test:  test{"internal/catalog", "TestAReinstatedGroupIsNeverPending"},
	},
	{
		name:  "a lost deletion is overruled before its route goes on",
		edits: []edit{{"internal/catalog/change.go", "chosen[i].Revision++", "_ = i"}},
		test:  test{"internal/cluster/admin", "TestALostDeletionNeverStrikesARouteThatHasGoneOn"},
	},
	{
		name:  "deleted groups are reaffirmed too",
		edits: []edit{{"internal/catalog/change.go", "e.Stage == Pending || !which(e)", "e.Stage != Live || !which(e)"}},
		test:  test{"internal/catalog", "TestADiskFromAHistoryThatWasGivenUpChangesNoGroup"},
	},
	{
		name:  "a keeper reaffirms what is older than a leap",
		edits: []edit{{"internal/catalog/change.go", "return c.reaffirm(ctx, isOlder)", "return nil"}},
		test:  test{"internal/catalog", "TestADiskFromAHistoryThatWasGivenUpChangesNoGroup"},
	},
	{
		name:  "nothing is reaffirmed by a keeper without every copy",
		edits: []edit{{"internal/catalog/change.go", "c.recallEvery(ctx)", "c.Recall(ctx)"}},
		test:  test{"internal/catalog", "TestNothingIsSettledWithoutEveryCopy"},
	},
	{
		name:  "an overruled deletion ends no reminders",
		edits: []edit{{"internal/catalog/client.go", "&& !overruled &&", "&& (true || overruled) &&"}},
		test:  test{"internal/catalog", "TestNobodyIsToldOfADeletionThatIsOverruled"},
	},
	{
		name:  "a memory displaces no group that is on the disks",
		edits: []edit{{"internal/catalog/displaced.go", "c.replace(void, disks)", ""}},
		test:  test{"internal/catalog", "TestAKeepersMemoryDisplacesNoGroupThatIsOnTheDisks"},
	},
	{
		name:  "no remembered group that has a record is forgotten",
		edits: []edit{{"internal/catalog/displaced.go", "return hasRecord[e.ID]", "return false"}},
		test:  test{"internal/catalog", "TestAKeeperForgetsNoGroupThatMayHaveARecord"},
	},
	{
		name:  "revisions rise across the catalog's loss",
		edits: []edit{{"internal/catalog/machine.go", ", Revision(c.tx.Now())*1000", ""}},
		test:  test{"internal/catalog", "TestTheCatalogOverrulesACopy"},
	},
}

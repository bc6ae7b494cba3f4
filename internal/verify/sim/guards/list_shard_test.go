package guards

// The guards of what a shard answers.
var shardGuards = []guard{
	{
		name:  "a table does not serve from another's bucket",
		edits: []edit{{"internal/shard/shard.go", "gate = gate.withBucket(table)", "_ = table"}},
		test:  test{"internal/shard", "TestAShardStaysDownWhileItsBucketIsAnothers"},
	},
	{
		name:  "an answer waits until its call is cleared",
		edits: []edit{{"internal/shard/loop.go", "case l.lease.IsClear(c.turn) &&", "case true &&"}},
		test:  test{"internal/shard", "TestAnAnswerWaitsUntilItsCallIsCleared"},
	},
	{
		name:  "a shard answers only under its lease",
		edits: []edit{{"internal/shard/call.go", "if !c.loop.lease.holds() {", "if false {"}},
		test:  test{"internal/shard", "TestAShardAnswersOnlyUnderItsLease"},
	},
	{
		name:  "a shard that serves mends its stamp",
		edits: []edit{{"internal/shard/damage.go", "p.mendStamp() // a failure", "// a failure"}},
		test:  test{"internal/shard", "TestAShardThatServesMendsItsOwnStampAndNoOther"},
	},
	{
		name:  "a shard stamps no folder but the one that it opened",
		edits: []edit{{"internal/shard/damage.go", "os.SameFile(opened, now) {", "os.SameFile(opened, now) || true {"}},
		test:  test{"internal/shard", "TestAShardThatServesMendsItsOwnStampAndNoOther"},
	},
	{
		name:  "a stamp is looked for again after the claim",
		edits: []edit{{"internal/shard/stamp/store.go", "if err != nil || found.Stamp != (Stamp{}) {", "if _ = found; err != nil {"}},
		test:  test{"internal/shard/stamp", "TestAStampThatLandsJustBeforeARivalsClaimStays"},
	},
	{
		name:  "answers wait until a new standby is covered",
		edits: []edit{{"internal/shard/loop.go", " && l.lease.IsCovered():", ":"}},
		test:  test{"internal/shard", "TestAnAnswerWaitsUntilANewStandbyIsCovered"},
	},
	{
		name:  "a repeat of a bid wins only while no higher one has",
		edits: []edit{{"internal/shard/stamp.go", "granted == b && page.Incarnation == b.Incarnation", "granted == b"}},
		test:  test{"internal/shard", "TestARepeatOfABidThatHasWonTakesOneCall"},
	},
	{
		name:  "a multi-read checks the stamp too",
		edits: []edit{{"internal/shard/stamp.go", "p.check(r.Page.Boot, r.Err)", "r.Err"}},
		test:  test{"internal/shard", "TestADatabaseIsCheckedAgainWhenItChangesUnderAShard"},
	},
	{
		name:  "a damaged shard asks again once it has stopped",
		edits: []edit{{"internal/shard/damage.go", "if why := p.whyNeeded(ctx); why != nil {", "if why := p.whyNeeded(ctx); why != nil && damage == nil {"}},
		test:  test{"internal/shard", "TestAShardAsksAgainOnceItHasStoppedServing"},
	},
}

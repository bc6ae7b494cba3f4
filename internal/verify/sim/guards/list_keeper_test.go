package guards

// The guards of the keeper's care of workers.
var keeperGuards = []guard{
	{
		name:  "a worker keeps its place until it has had time to store its memo",
		edits: []edit{{"internal/keeper/spare.go", "n.memoBy = now + health.Absence", "n.memoBy = 0"}},
		test:  test{"internal/verify/sim", "TestNoOlderWorkerMakesRoomBeforeItsMemoIsStored"},
	},
	{
		name:  "a worker that is needed asks its shard before it makes room",
		edits: []edit{{"internal/keeper/room.go", "k.sendAway(s, true)", "k.sendAway(s, false)"}},
		test:  test{"internal/verify/sim", "TestNoWorkerMakesRoomJustAfterItsShardHasRestarted"},
	},
	{
		name:  "a closed record's counter is not remembered",
		edits: []edit{{"internal/keeper/queue.go", "if p.Incarnation == store.LastIncarnation {", "if false {"}},
		test:  test{"internal/keeper", "TestANodeWhoseRecordWasClosedIsStaffedOnItsNextDisk"},
	},
	{
		name:  "the last worker to know of a write keeps its place",
		edits: []edit{{"internal/keeper/spare.go", "return n.hasClaimed() && (k.missesShard(", "return false && (k.missesShard("}},
		test:  test{"internal/verify/sim", "TestNoWorkerThatAloneKnowsOfAWriteMakesRoom"},
	},
}

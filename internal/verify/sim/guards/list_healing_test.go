package guards

// The guards of choosing moves, and of carrying them out.
var healingGuards = []guard{
	{
		name:    "crowded-records-are-parted",
		test:    test{"internal/keeper/placement", "TestCrowdedRecordsAreParted"},
		symptom: `stay together`,
	},
	{
		name:    "moves-are-paced",
		test:    test{"internal/keeper/placement", "TestADrainDisturbsLittleOfTheTrafficAtATime"},
		symptom: `meets an election in one second`,
	},
	{
		name:    "move-respects-room",
		test:    test{"internal/keeper/placement", "TestAShardGetsNoRecordThatItHasNoRoomFor"},
		symptom: `4 records are sent`,
	},
	{
		name:    "move-respects-machines",
		test:    test{"internal/keeper/placement", "TestNoMovePutsTooManyRecordsTogether"},
		symptom: `has 2 records on one machine`,
	},
	{
		name:    "move-respects-databases",
		test:    test{"internal/keeper/placement", "TestNoMovePutsTwoRecordsInOneDatabase"},
		symptom: `is in [1-4] databases`,
	},
	{
		name:    "backup-retires-no-shard-that-its-dumps-need",
		test:    test{"internal/daemon/backup", "TestADeadShardIsRetiredOnlyIfTheDumpsDoWithoutIt"},
		symptom: `before the move, the dead shard's host is ""`,
	},
	{
		name:    "move-respects-zones",
		test:    test{"internal/keeper/placement", "TestNoMovePutsTooManyRecordsTogether"},
		symptom: `and 3 in one zone`,
	},
	{
		name:    "weakest-routes-are-rebuilt-first",
		test:    test{"internal/keeper/placement", "TestTheRoutesNearestToLosingTheirQuorumGoFirst"},
		symptom: `goes before one with three`,
	},
	{
		name:    "evening-out-comes-to-an-end",
		test:    test{"internal/keeper/placement", "TestEveningOutEndsThoughTheShardsCannotBeEven"},
		symptom: `still moving records`,
	},
	{
		name:    "wavering-load-moves-nothing",
		test:    test{"internal/keeper/placement", "TestLoadThatWaversMovesNothing"},
		symptom: `it flaps`,
	},
	{
		name:    "catalogs-old-records-are-never-erased",
		test:    test{"internal/keeper/disks", "TestASilentShardsRecordsAreRebuiltAndErasedWhenItReturns"},
		symptom: `the catalog's old record is erased`,
	},
	{
		name:    "records-stay-until-move-after",
		test:    test{"internal/keeper/disks", "TestASilentShardsRecordsAreRebuiltAndErasedWhenItReturns"},
		symptom: `before its shard has had the time`,
	},
	{
		name:    "shard-is-not-empty-until-its-moves-have-finished",
		test:    test{"internal/keeper/disks", "TestAnOldRecordIsNeededUntilTheNewOneHasRejoined"},
		symptom: `said to have 0 records`,
	},
	{
		name:    "overtaken-move-keeps-its-old-record-needed",
		test:    test{"internal/catalog", "TestAnEmptiedShardStaysEmpty"},
		symptom: `needs the wrong records`,
	},
	{
		name:    "move-ends-only-when-its-record-has-rejoined",
		test:    test{"internal/keeper/disks", "TestAnOldRecordIsNeededUntilTheNewOneHasRejoined"},
		symptom: `erased too soon`,
	},
	{
		name:    "keeper-that-is-cut-off-moves-nothing",
		test:    test{"internal/keeper/disks", "TestAKeeperThatIsCutOffMovesNothing"},
		symptom: `it gives up the shards`,
	},
	{
		name:    "shard-that-any-keeper-reaches-is-not-silent",
		test:    test{"internal/keeper/disks", "TestAShardThatAnotherKeeperReachesKeepsItsRecords"},
		symptom: `moved off a shard that is well`,
	},
	{
		name:    "move-is-cancelled-if-its-shard-returns",
		test:    test{"internal/keeper/disks", "TestAMoveIsCancelledIfItsCauseEndsBeforeTheSwitch"},
		symptom: `though its shard is back`,
	},
	{
		name:    "move-begins-only-with-witnesses",
		test:    test{"internal/keeper/disks", "TestNoMoveBeginsWithoutWitnesses"},
		symptom: `could not end`,
	},
	{
		name:    "move-is-switched-only-with-witnesses",
		test:    test{"internal/keeper/disks", "TestNoMoveTakesARecordThatTheQuorumNeeds"},
		symptom: `two trusted records`,
	},
	{
		name:    "record-is-prepared-only-while-it-is-still-coming",
		test:    test{"internal/keeper/disks", "TestAKeeperThatIsHeldUpPreparesNoRecordThatHasRejoined"},
		symptom: `marked as new`,
	},
	{
		name:    "old-record-is-erased-only-once-copies-have-its-move",
		test:    test{"internal/keeper/disks", "TestAnOldRecordStaysWhileARestoreWouldLookForIt"},
		symptom: `that has been erased`,
	},
	{
		name:    "drain-that-cannot-end-is-refused",
		test:    test{"internal/daemon/admin", "TestADrainThatCouldNeverEndIsRefused"},
		symptom: `got 202`,
	},
	{
		name:    "copies-for-routes-without-a-quorum-go-first",
		test:    test{"internal/node/record", "TestACopyThatAQuorumNeedsPassesTheOthers"},
		symptom: `only 0 reads have passed`,
	},
	{
		name:    "worker-is-not-moved-while-its-bare-majority-serves",
		test:    test{"internal/keeper", "TestAWorkerWhoseElectionsAreOnlyLateIsNotMoved"},
		symptom: `a worker was moved`,
	},
	{
		name:    "move-gives-way-to-a-rebuild",
		test:    test{"internal/keeper/disks", "TestAMoveThatLacksWitnessesGivesWayToARebuild"},
		symptom: `neither dead record is rebuilt`,
	},
}

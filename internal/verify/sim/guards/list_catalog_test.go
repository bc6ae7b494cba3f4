package guards

// The guards of the list of groups.
var catalogGuards = []guard{
	{
		name: "slow-copy-of-catalog-is-waited-for",
		test: test{"internal/catalog", "TestASlowCopyKeepsARouteFromBeingBornAgain"},
	},
	{
		name: "copies-are-spread-before-catalogs-loss-is-accepted",
		test: test{"internal/catalog", "TestACopyThatWasSpreadOutlastsItsShard"},
	},
	{
		name: "function-is-sent-only-to-table-that-most-of-its-groups-shards-serve",
		test: test{"internal/keeper/server", "TestATableIsNamedOnlyIfMostOfAGroupsShardsServeIt"},
	},
	{
		name: "keeper-reinstates-in-each-term-before-it-saves-copies",
		test: test{"internal/keeper/server", "TestAKeeperThatMissedTheOutageSavesNoMemoryOverTheDisks"},
	},
	{
		name: "only-group-that-is-still-pending-is-provisioned",
		test: test{"internal/keeper/server", "TestAGroupThatIsNoLongerPendingIsNotCreated"},
	},
	{
		name: "group-that-is-made-again-has-records-of-its-own",
		test: test{"internal/keeper/server", "TestANewGroupSharesNoRecordWithAForgottenOne"},
	},
	{
		name: "name-that-only-copies-know-is-not-free",
		test: test{"internal/catalog", "TestAnEmptiedCatalogIsGivenItsGroupsAgain"},
	},
	{
		name: "deleted-group-holds-its-name-until-majority-is-erased",
		test: test{"internal/keeper/server", "TestANameIsFreeOnlyOnceAMajorityOfItsRecordsAreErased"},
	},
	{
		name: "record-with-no-room-for-its-date-keeps-it-as-counter",
		test: test{"internal/keeper/server", "TestARecordThatIsErasedFromADiskWithNoRoomKeepsItsDate"},
	},
	{
		name: "erased-record-can-never-be-claimed",
		test: test{"internal/keeper/server", "TestANameIsFreeOnlyOnceAMajorityOfItsRecordsAreErased"},
	},
	{
		name: "eraser-closes-records-only-under-boots-that-it-saw",
		test: test{"internal/keeper/server", "TestAnEraserThatIsHeldUpSparesAGroupThatHasGoneOn"},
	},
	{
		name: "eraser-takes-only-catalogs-word",
		test: test{"internal/keeper/server", "TestAnEraserThatIsHeldUpSparesAGroupThatHasGoneOn"},
	},
	{
		name: "eraser-advances-no-entry-that-has-been-overruled",
		test: test{"internal/keeper/server", "TestAnEraserThatIsHeldUpSparesAGroupThatHasGoneOn"},
	},
	{
		name: "eraser-does-not-act-on-old-answer",
		test: test{"internal/keeper/server", "TestAnEraserThatIsHeldUpSparesAGroupWhoseShardsRanOn"},
	},
	{
		name: "stale-entry-does-not-undo-deletion",
		test: test{"internal/catalog", "TestADeletedGroupNeverComesBack"},
	},
	{
		name: "reinstated-group-is-not-pending",
		test: test{"internal/catalog", "TestAReinstatedGroupIsNeverPending"},
	},
	{
		name: "lost-deletion-is-overruled-before-its-route-goes-on",
		test: test{"internal/cluster/admin", "TestALostDeletionNeverStrikesARouteThatHasGoneOn"},
	},
	{
		name: "deleted-groups-are-reaffirmed-too",
		test: test{"internal/catalog", "TestADiskFromAHistoryThatWasGivenUpChangesNoGroup"},
	},
	{
		name: "keeper-reaffirms-what-is-older-than-leap",
		test: test{"internal/catalog", "TestADiskFromAHistoryThatWasGivenUpChangesNoGroup"},
	},
	{
		name: "nothing-is-reaffirmed-by-keeper-without-every-copy",
		test: test{"internal/catalog", "TestNothingIsSettledWithoutEveryCopy"},
	},
	{
		name: "overruled-deletion-ends-no-reminders",
		test: test{"internal/catalog", "TestNobodyIsToldOfADeletionThatIsOverruled"},
	},
	{
		name: "memory-displaces-no-group-that-is-on-disks",
		test: test{"internal/catalog", "TestAKeepersMemoryDisplacesNoGroupThatIsOnTheDisks"},
	},
	{
		name: "no-remembered-group-that-has-record-is-forgotten",
		test: test{"internal/catalog", "TestAKeeperForgetsNoGroupThatMayHaveARecord"},
	},
	{
		name: "revisions-rise-across-catalogs-loss",
		test: test{"internal/catalog", "TestTheCatalogOverrulesACopy"},
	},
}

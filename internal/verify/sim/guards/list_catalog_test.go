package guards

// The guards of the list of groups.
var catalogGuards = []guard{
	{
		name:    "function-is-sent-only-to-table-that-most-of-its-groups-shards-serve",
		test:    test{"internal/keeper/server", "TestATableIsNamedOnlyIfMostOfAGroupsShardsServeIt"},
		symptom: `the payload names table 7`,
	},
	{
		name:    "group-that-is-made-again-has-records-of-its-own",
		test:    test{"internal/keeper/disks", "TestANewGroupSharesNoRecordWithAForgottenOne"},
		symptom: `only \d+ of the new group's records are empty`,
	},
	{
		name:    "slow-copy-of-catalog-is-waited-for",
		test:    test{"internal/catalog", "TestASlowCopyKeepsARouteFromBeingBornAgain"},
		symptom: `the groups are`,
	},
	{
		name:    "stale-entry-does-not-undo-deletion",
		test:    test{"internal/catalog", "TestADeletedGroupNeverComesBack"},
		symptom: `has brought back`,
	},
	{
		name:    "revisions-rise-across-founding",
		test:    test{"internal/keeper/disks", "TestAKeeperThatIsPausedBeforeItsSaveSavesNoMemoryOverTheDisks"},
		symptom: `the real route is orphaned`,
	},
	{
		name:    "open-catalog-is-not-founded-again",
		test:    test{"internal/catalog", "TestALateFounderChangesNothing"},
		symptom: `the groups are`,
	},
	{
		name:    "unfounded-catalog-changes-nothing",
		test:    test{"internal/catalog", "TestANewCatalogSaysNothingUntilItHasAllItsOriginsGroups"},
		symptom: `serves before its founding`,
	},
	{
		name:    "unfounded-catalog-denies-no-name",
		test:    test{"internal/catalog", "TestANewCatalogSaysNothingUntilItHasAllItsOriginsGroups"},
		symptom: `serves before its founding`,
	},
	{
		name:    "successor-has-higher-floor",
		test:    test{"internal/catalog", "TestAnOrderThatIsRepeatedOrLateEndsNoOtherGroup"},
		symptom: `indexes may repeat`,
	},
	{
		name:    "late-creation-spares-deleted-name",
		test:    test{"internal/catalog", "TestACreationThatIsHeldUpSparesANameThatWasDeletedMeanwhile"},
		symptom: `are made again`,
	},
	{
		name:    "deleted-route-stays-deleted",
		test:    test{"internal/catalog", "TestOnlyAnExplicitCreationUsesADeletedName"},
		symptom: `are made again`,
	},
	{
		name:    "founding-raises-every-floor",
		test:    test{"internal/catalog", "TestANewCatalogSaysNothingUntilItHasAllItsOriginsGroups"},
		symptom: `may repeat its origin`,
	},
	{
		name:    "founding-needs-every-shard",
		test:    test{"internal/catalog", "TestAFoundingNeedsEveryShardAndSomeCopy"},
		symptom: `without a shard`,
	},
	{
		name:    "list-that-lacks-a-page-is-not-restored",
		test:    test{"internal/catalog", "TestACopyThatLacksAPageIsNotReadAsWhole"},
		symptom: `routes: <nil>`,
	},
	{
		name:    "founding-needs-some-copy",
		test:    test{"internal/keeper/disks", "TestOnlyAnEmptyClusterIsFoundedWithNoCopy"},
		symptom: `empty disks is founded`,
	},
	{
		name:    "founding-refuses-two-histories",
		test:    test{"internal/catalog", "TestNoCatalogIsFoundedOnDisksOfTwoHistories"},
		symptom: `taken for the other`,
	},
	{
		name:    "no-group-is-staffed-from-origins-copies",
		test:    test{"internal/catalog", "TestNoGroupIsTakenFromTheOriginsCopies"},
		symptom: `the groups are`,
	},
	{
		name:    "catalog-overrules-copies",
		test:    test{"internal/catalog", "TestADiskFromAHistoryThatWasGivenUpChangesNoGroup"},
		symptom: `the groups are`,
	},
	{
		name:    "disks-change-only-on-catalogs-word",
		test:    test{"internal/catalog", "TestWhatIsConfirmedHasNothingFromTheCopies"},
		symptom: `the groups are`,
	},
	{
		name:    "successors-log-is-chosen-once",
		test:    test{"internal/catalog", "TestAnIDStandsForOneLog"},
		symptom: `its log has changed`,
	},
	{
		name:    "group-is-ended-only-by-its-id",
		test:    test{"internal/catalog", "TestAnOrderThatIsRepeatedOrLateEndsNoOtherGroup"},
		symptom: `not: the route has changed`,
	},
	{
		name:    "source-of-succession-is-not-dropped",
		test:    test{"internal/catalog", "TestAPredecessorStaysUntilItIsDropped"},
		symptom: `has not finished`,
	},
	{
		name:    "successor-has-new-id",
		test:    test{"internal/keeper/disks", "TestALossThatWasAcceptedByMistakeIsUndone"},
		symptom: `does not finish|entries, and not`,
	},
	{
		name:    "only-group-that-is-still-pending-is-provisioned",
		test:    test{"internal/keeper/disks", "TestAGroupThatIsNoLongerPendingIsNotCreated"},
		symptom: `born again`,
	},
	{
		name:    "entry-reaches-copies-before-it-is-staffed",
		test:    test{"internal/keeper/disks", "TestAGroupGoesLiveOnlyOnceMostOfItsShardsListIt"},
		symptom: `live is true`,
	},
	{
		name:    "copies-hear-of-each-step-of-succession-first",
		test:    test{"internal/keeper/disks", "TestARestoreAnywhereInASuccessionLeavesARouteThatServes"},
		symptom: `the restored route has`,
	},
	{
		name:    "cluster-has-one-catalog",
		test:    test{"internal/keeper/disks", "TestAClusterIsFoundedOnce"},
		symptom: `a second catalog`,
	},
	{
		name:    "deleted-group-holds-its-name-until-majority-is-erased",
		test:    test{"internal/keeper/disks", "TestANameIsFreeOnlyOnceAMajorityOfItsRecordsAreErased"},
		symptom: `the group is at stage`,
	},
	{
		name:    "erased-record-can-never-be-claimed",
		test:    test{"internal/keeper/disks", "TestANameIsFreeOnlyOnceAMajorityOfItsRecordsAreErased"},
		symptom: `a late launch <nil>`,
	},
	{
		name:    "record-keeps-its-date-until-catalog-has-it",
		test:    test{"internal/keeper/disks", "TestARouteThatIsErasedFromDisksWithNoRoomKeepsItsDate"},
		symptom: `is lost`,
	},
	{
		name:    "eraser-closes-records-only-under-boots-that-it-saw",
		test:    test{"internal/keeper/disks", "TestAnEraserThatIsHeldUpSparesAGroupThatHasGoneOn"},
		symptom: `the group that went on`,
	},
	{
		name:    "registry-checks-what-copies-say",
		test:    test{"internal/keeper/disks", "TestANewKeeperAsksTheCatalogOnlyAboutTheRoutesThatWait"},
		symptom: `is called live`,
	},
	{
		name:    "registry-reads-the-catalog",
		test:    test{"internal/keeper/disks", "TestTheRegistryGivesOnlyTheCatalogsPresentWord"},
		symptom: `is called live`,
	},
	{
		name:    "emptied-catalog-gives-out-no-name",
		test:    test{"internal/catalog", "TestAStoredCatalogThatWasEmptiedGivesOutNoName"},
		symptom: `starts afresh`,
	},
	{
		name:    "backup-asks-the-catalog-itself",
		test:    test{"e2e", "TestARouteThatIsCreatedAsABackupBeginsFailsIt"},
		symptom: `the backup ended with <nil>`,
	},
	{
		name:    "eraser-takes-only-catalogs-word",
		test:    test{"internal/keeper/disks", "TestALossThatWasAcceptedByMistakeIsUndone"},
		symptom: `has 0 entries, and not 2`,
	},
	{
		name:    "eraser-spares-predecessor-until-it-is-dropped",
		test:    test{"internal/keeper/disks", "TestALossThatWasAcceptedByMistakeIsUndone"},
		symptom: `has 0 entries, and not 2`,
	},
}

package guards

// The guards of all that deletes records and backups by itself.
var deleterGuards = []guard{
	{
		name:    "successors-copies-stand-in-for-its-source",
		test:    test{"internal/keeper/disks", "TestASuccessorsCopiesStandInForItsSource"},
		symptom: `does not finish`,
	},
	{
		name:    "replaced-successor-is-kept",
		test:    test{"internal/keeper/disks", "TestAReplacedSuccessorsCopiesAreKept"},
		symptom: `last copies are erased`,
	},
	{
		name:    "predecessor-keeps-what-its-moves-left",
		test:    test{"internal/keeper/disks", "TestAnAcceptedLossKeepsTheRecordThatAMoveLeftAndGoesOnFromIt"},
		symptom: `last record is given up`,
	},
	{
		name:    "accepted-loss-draws-on-what-moves-left",
		test:    test{"internal/keeper/disks", "TestAnAcceptedLossKeepsTheRecordThatAMoveLeftAndGoesOnFromIt"},
		symptom: `has 0 entries`,
	},
	{
		name:    "stopped-route-keeps-what-its-moves-left",
		test:    test{"internal/keeper/disks", "TestAStoppedRouteKeepsTheRecordThatAFinishedMoveLeft"},
		symptom: `last log is erased`,
	},
	{
		name:    "damaged-store-is-kept-for-what-no-refill-brings-back",
		test:    test{"internal/shard", "TestDamagedStoresAreKeptWhileTheyMayBeNeeded"},
		symptom: `a predecessor`,
	},
	{
		name:    "deletion-ends-only-the-life-that-it-names",
		test:    test{"internal/catalog", "TestALateDeletionSparesTheNextRouteOfItsName"},
		symptom: `made again is gone`,
	},
	{
		name:    "catalog-acts-once-for-a-key",
		test:    test{"internal/daemon/admin", "TestALateCallWithAKeyChangesNoRoute"},
		symptom: `gets 200, and the route exists`,
	},
	{
		name:    "late-creation-does-not-outlive-deletion",
		test:    test{"internal/catalog", "TestALateCreationDoesNotBringBackADeletedRoute"},
		symptom: `deleted route is back`,
	},
	{
		name:    "lapse-ages-no-backup",
		test:    test{"internal/daemon/backup", "TestALeapOfTheClockOrAnOutageDoesNotEmptyASeries"},
		symptom: `are gone`,
	},
	{
		name:    "only-what-was-given-up-is-gleaned",
		test:    test{"internal/keeper/disks", "TestWhatTheCatalogMerelyDoesNotListIsNotErased"},
		symptom: `is erased`,
	},
	{
		name:    "stopped-route-keeps-a-record-that-returns",
		test:    test{"internal/keeper/disks", "TestAMovedRecordIsErasedFromADiskThatWasAwayUnlessItIsTheLast"},
		symptom: `stopped route`,
	},
	{
		name:    "only-keepers-and-seeds-have-a-say",
		test:    test{"internal/daemon", "TestAnUpgradeGivesNoForceToAGatewaysOldFile"},
		symptom: `trusts after 5s`,
	},
	{
		name:    "late-edit-of-a-setting-undoes-nothing",
		test:    test{"internal/daemon", "TestAMachineThatIsOutOfDateTrimsNoLogAndTrustsNoDisk"},
		symptom: `trusts after 9s`,
	},
	{
		name:    "longer-retention-of-a-live-machine-stands",
		test:    test{"internal/daemon", "TestTheRetentionShortensOnlyWhenTheMachinesChangeToIt"},
		symptom: `trims after 6s`,
	},
	{
		name:    "no-machine-shortens-the-retention-alone",
		test:    test{"internal/daemon", "TestTheRetentionShortensOnlyWhenTheMachinesChangeToIt"},
		symptom: `trims after 5s`,
	},
	{
		name:    "edit-takes-no-server-that-is-needed",
		test:    test{"internal/daemon/membership", "TestAnEditThatMovesTheMailboxesToNewMachinesLeavesOne"},
		symptom: `no mailbox server`,
	},
	{
		name:    "trust-goes-with-the-machine-that-gave-it",
		test:    test{"internal/daemon/membership", "TestTrustInDisksGoesWithTheMachineWhoseFlagItWas"},
		symptom: `behind`,
	},
	{
		name:    "disk-with-a-last-log-is-not-let-go",
		test:    test{"internal/daemon/admin", "TestADiskThatMayHaveALastLogIsNotLetGo"},
		symptom: `is let go`,
	},
	{
		name:    "machine-goes-by-the-clusters-settings",
		test:    test{"internal/daemon", "TestAMachineThatIsOutOfDateTrimsNoLogAndTrustsNoDisk"},
		symptom: `trims after`,
	},
	{
		name:    "heir-inherits-from-disk-that-returns",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/old record's volume is mounted late"},
		symptom: `all rejoin`,
	},
	{
		name:    "accepted-loss-keeps-what-comes-before-damage",
		test:    test{"internal/records", "TestAnAcceptedLossKeepsWhatComesBeforeTheDamage"},
		symptom: `from entry 0`,
	},
}

package guards

// The guards of the list of machines.
var machineGuards = []guard{
	{
		name:    "copy-of-a-folder-takes-no-new-name",
		test:    test{"internal/daemon", "TestOnlyTheFolderItselfTakesANewName"},
		symptom: `a copy takes`,
	},
	{
		name:    "refused-clone-takes-no-name-later",
		test:    test{"internal/daemon", "TestOnlyTheFolderItselfTakesANewName"},
		symptom: `a clone takes`,
	},
	{
		name:    "running-machine-keeps-its-name",
		test:    test{"e2e", "TestAJoinedMachineReturnsUnderANewName"},
		symptom: `which is running`,
	},
	{
		name:    "seeds-listen-for-outsiders-before-they-start-the-cluster",
		test:    test{"internal/daemon/instance", "TestSeedsThatRestartGiveSuchAMachineTimeToCall"},
		symptom: `has not listened`,
	},
	{
		name:    "seeds-ask-outsiders-before-they-start-the-cluster",
		test:    test{"internal/daemon/instance", "TestSeedsThatHaveGoneBackHearOfAMachineThatTheirListLeavesOut"},
		symptom: `without a machine that was dead`,
	},
	{
		name:    "outsider-that-calls-is-asked",
		test:    test{"internal/daemon/instance", "TestSeedsThatHaveGoneBackHearOfAMachineThatTheirListLeavesOut"},
		symptom: `without a machine that has called`,
	},
	{
		name:    "outsider-from-a-copy-is-not-heard",
		test:    test{"internal/daemon/instance", "TestACopyThatCallsIsNotHeard"},
		symptom: `goes by the copy's list`,
	},
	{
		name:    "machine-answers-under-one-name",
		test:    test{"internal/daemon/instance", "TestAMachineDoesNotPassForAnotherThatHadItsAddress"},
		symptom: `has answered for the seed`,
	},
	{
		name:    "edit-of-one-file-does-not-spread",
		test:    test{"internal/daemon/instance", "TestAnEditOfOneFileDoesNotSpreadWithTheList"},
		symptom: `has taken the edit`,
	},
	{
		name:    "restore-in-place-keeps-the-list-of-machines",
		test:    test{"internal/daemon/instance", "TestARestoreInPlaceGoesOnFromTheListOfAnyMachine"},
		symptom: `lacks the machine that had joined`,
	},
	{
		name:    "late-change-to-machines-is-refused",
		test:    test{"internal/catalog", "TestMachinesThatJoinAtOnceGetDifferentShards"},
		symptom: `both have store-5`,
	},
	{
		name:    "draining-shard-gets-no-new-group",
		test:    test{"internal/catalog", "TestADrainingShardGetsNoRecord"},
		symptom: `has a record on the draining store-\d`,
	},
	{
		name:    "first-list-is-that-of-most-seeds",
		test:    test{"internal/daemon/membership", "TestTheFirstListIsThatOfMostSeeds"},
		symptom: `has become the catalog's list`,
	},
	{
		name:    "running-machine-is-not-renamed",
		test:    test{"internal/daemon/membership", "TestAShardGoesToAnotherHostOnlyOnceThatRunsIt"},
		symptom: `a running machine has lost its shard`,
	},
	{
		name:    "machine-with-records-does-not-leave",
		test:    test{"internal/daemon/membership", "TestAMachineLeavesOnlyOnceItHasNoRecord"},
		symptom: `it has left with a record`,
	},
	{
		name:    "machine-leaves-only-by-the-list-that-was-read",
		test:    test{"internal/daemon/membership", "TestAMachineLeavesOnlyOnceItHasNoRecord"},
		symptom: `it has left with a record`,
	},
	{
		name:    "seeds-follow-the-catalog",
		test:    test{"internal/daemon/membership", "TestTheSeedsFollowTheCatalog"},
		symptom: `does not have the new seed`,
	},
	{
		name:    "list-of-another-cluster-is-not-taken",
		test:    test{"internal/daemon/instance", "TestAListOfAnotherClusterIsNotTaken"},
		symptom: `another cluster's list`,
	},
	{
		name:    "seed-that-is-cut-off-calls-nobody-dead",
		test:    test{"internal/daemon/instance", "TestOnlyMostOfTheSeedsCallAMachineDead"},
		symptom: `two seeds call .* dead`,
	},
	{
		name:    "newcomer-applies-only-where-most-of-its-seeds-are",
		test:    test{"internal/daemon/instance", "TestANewMachineAppliesOnlyWhereMostOfItsSeedsAre"},
		symptom: `applied to the other cluster`,
	},
	{
		name:    "seeds-ask-every-machine-before-they-start-the-cluster",
		test:    test{"internal/daemon/instance", "TestRetiredSeedsFromOldSnapshotsStartNoClusterOfTheirOwn"},
		symptom: `the retired seeds have started the cluster`,
	},
	{
		name:    "list-of-retired-seeds-overrules-nothing",
		test:    test{"internal/proto/members", "TestAMoveOfTheCatalogOverrulesAnyNumberOfChanges"},
		symptom: `overrules the cluster's`,
	},
	{
		name:    "dead-machine-is-not-waited-for",
		test:    test{"internal/daemon/topology", "TestOfTheDeadOnlyASeedIsWaitedFor"},
		symptom: `the machines are \[a b c d e f g\]`,
	},
	{
		name:    "dead-seed-is-still-waited-for",
		test:    test{"internal/daemon/topology", "TestOfTheDeadOnlyASeedIsWaitedFor"},
		symptom: `the machines are \[b c d e g\]`,
	},
	{
		name:    "copy-of-a-machine-is-not-admitted",
		test:    test{"internal/daemon", "TestOnlyAMachineThatHasNeverRunAsksToBeAdmitted"},
		symptom: `may ask to be admitted`,
	},
}

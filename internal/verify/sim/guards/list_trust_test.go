package guards

// The guards of `mayfly trust-disks` and --trust-disks-after.
var trustGuards = []guard{
	{
		name:    "inherited-history-proves-nothing",
		test:    test{"internal/daemon/witness", "TestWhatANewSeedInheritsProvesNoDiskWhole"},
		symptom: `proved whole by a seed that has inherited`,
	},
	{
		name:    "seed-inherits-no-agreement",
		test:    test{"internal/daemon/witness", "TestANewSeedInheritsNoAgreement"},
		symptom: `it inherits`,
	},
	{
		name:    "machine-that-was-overruled-proves-nothing-later",
		test:    test{"internal/daemon/witness", "TestADiskIsProvedWholeOnceASlowMachineHasBooted"},
		symptom: `that it is whole is true`,
	},
	{
		name:    "dead-machine-is-still-owed-marks",
		test:    test{"internal/daemon/witness", "TestAnOldPanelIsOwedAMarkThatFollowsTheChange"},
		symptom: `a write is confirmed`,
	},
	{
		name:    "debt-to-old-panel-outlives-restart",
		test:    test{"internal/daemon/witness", "TestAnOldPanelIsOwedAMarkThatFollowsTheChange"},
		symptom: `a write is confirmed`,
	},
	{
		name:    "old-panel-saves-mark-that-follows-change",
		test:    test{"internal/daemon/witness", "TestAnOldPanelIsOwedAMarkThatFollowsTheChange"},
		symptom: `a write is confirmed`,
	},
	{
		name:    "proof-ends-only-wait-for-silent-seeds",
		test:    test{"internal/daemon/witness", "TestAProofDoesNotEndTheWaitForAMachineThatIsJoining"},
		symptom: `got <nil>`,
	},
	{
		name:    "any-machine-that-knows-more-prevents-proof",
		test:    test{"internal/daemon/witness", "TestWhatProvesNoDiskWhole"},
		symptom: `an old disk is proved whole`,
	},
	{
		name:    "machine-that-remembers-nothing-proves-nothing",
		test:    test{"internal/daemon/witness", "TestWhatProvesNoDiskWhole"},
		symptom: `an old disk is proved whole`,
	},
	{
		name:    "only-proof-that-bears-two-makes-disk-sure",
		test:    test{"internal/daemon/witness", "TestHowManyDeadMachinesADiskIsProvedWholeBeside"},
		symptom: `sure true`,
	},
	{
		name:    "proof-needs-all-but-spare-machines",
		test:    test{"internal/daemon/witness", "TestHowManyDeadMachinesADiskIsProvedWholeBeside"},
		symptom: `that it is whole is true`,
	},
	{
		name:    "disk-that-is-proved-whole-keeps-its-streak",
		test:    test{"internal/daemon/witness", "TestHowManyDeadMachinesADiskIsProvedWholeBeside"},
		symptom: `that it is whole is false`,
	},
	{
		name:    "many-machines-save-each-mark",
		test:    test{"internal/daemon/witness", "TestHowManyDeadMachinesADiskIsProvedWholeBeside"},
		symptom: `that it is whole is false`,
	},
	{
		name:    "only-record-of-sure-streak-speaks-alone",
		test:    test{"internal/verify/sim", "TestAStreakThatIsNotSureDoesNotGoOnWithoutTwo"},
		symptom: `UNSAFE`,
	},
	{
		name:    "heir-is-whole-only-if-its-streak-reaches-its-beginning",
		test:    test{"internal/verify/sim", "TestAnHeirThatMayHaveLostSomethingIsNotWhole"},
		symptom: `UNSAFE`,
	},
	{
		name:    "heir-is-whole-only-if-old-record-was",
		test:    test{"internal/verify/sim", "TestAnHeirThatMayHaveLostSomethingIsNotWhole"},
		symptom: `UNSAFE`,
	},
	{
		name:    "only-trusted-records-cover-silent-one",
		test:    test{"internal/records", "TestOnlyTrustedRecordsCoverASilentOne"},
		symptom: `a suspect covers`,
	},
	{
		name:    "only-whole-record-does-without-registry",
		test:    test{"internal/verify/sim", "TestShardsCrashWhileTheCatalogIsDown"},
		symptom: `may have missed a deletion`,
	},
	{
		name:    "disk-that-lacks-remembered-step-ends-streak",
		test:    test{"internal/daemon/witness", "TestOnlyADiskThatHasLostNothingKeepsItsStreak"},
		symptom: `that the streak goes on is true`,
	},
	{
		name:    "disk-of-another-run-ends-streak",
		test:    test{"internal/daemon/witness", "TestOnlyADiskThatHasLostNothingKeepsItsStreak"},
		symptom: `that the streak goes on is true`,
	},
	{
		name:    "resumed-memory-ends-streak",
		test:    test{"internal/daemon/witness", "TestOnlyADiskThatHasLostNothingKeepsItsStreak"},
		symptom: `that the streak goes on is true`,
	},
	{
		name:    "disk-that-is-behind-has-no-streak",
		test:    test{"internal/daemon/witness", "TestOnlyADiskThatHasLostNothingKeepsItsStreak"},
		symptom: `that the streak goes on is true`,
	},
	{
		name:    "mark-is-saved-in-file-that-has-its-name",
		test:    test{"internal/daemon/witness", "TestAMarkIsSavedInTheFileThatHasTheNameNow"},
		symptom: `the folder has`,
	},
	{
		name:    "step-is-noted-in-memory",
		test:    test{"internal/daemon/witness", "TestOnlyADiskThatHasLostNothingKeepsItsStreak"},
		symptom: `that the streak goes on is true`,
	},
	{
		name:    "streak-ends-with-its-boot",
		test:    test{"internal/verify/sim", "TestAStreakHidesNoLoss"},
		symptom: `UNSAFE`,
	},
	{
		name:    "streak-covers-only-record-that-was-trusted-in-it",
		test:    test{"internal/verify/sim", "TestAStreakHidesNoLoss"},
		symptom: `UNSAFE`,
	},
	{
		name:    "whole-record-speaks-only-in-pairs",
		test:    test{"internal/verify/sim", "TestOneStreakThatIsWrongLosesNothing"},
		symptom: `UNSAFE`,
	},
	{
		name:  "wait-needs-two-witnesses-of-every-quorum",
		story: "one witness of a quorum",
	},
	{
		name:  "wait-trusts-no-disk-alone",
		story: "one witness of a quorum",
	},
	{
		name:  "warrant-ends-with-its-boot",
		story: "warrant of an earlier boot",
	},
	{
		name:  "warrant-covers-only-shards-that-it-names",
		story: "another shard falls silent",
	},
	{
		name:  "shard-that-is-back-is-not-done-without",
		story: "the absent shard is back",
	},
	{
		name:  "warrant-does-not-cover-lost-record",
		story: "trusted disk has a lost record",
	},
	{
		name:  "warrant-does-not-cover-inherited-log",
		story: "trusted disk inherits an old log",
	},
	{
		name:  "warrant-names-no-shard-that-answers",
		story: "another route's rebuild is done without",
	},
	{
		name:    "warrants-of-two-boots-do-not-add-up",
		test:    test{"internal/quorum", "TestANewBootsWarrantKeepsNothingOfTheLast"},
		symptom: `has outlasted a restart`,
	},
	{
		name:    "warrant-ends-only-wait-for-silent-seed",
		test:    test{"internal/daemon/witness", "TestAWarrantDoesNotEndTheWaitForAKeepersMachine"},
		symptom: `got <nil>, want an error`,
	},
	{
		name:    "no-disk-is-trusted-if-catalog-would-still-wait",
		test:    test{"internal/daemon/trust", "TestNoDiskIsTrustedUnlessTheCatalogGoesOn"},
		symptom: `disks are trusted in vain`,
	},
	{
		name:    "seed-is-waited-for-until-it-is-absent",
		test:    test{"internal/daemon/trust", "TestAPlanHasTheLeastTrustThatHelps"},
		symptom: `THHHH: the disks \[1 2 3 4\] are given trust`,
	},
	{
		name:    "pause-is-no-silence",
		test:    test{"internal/daemon/trust", "TestSilenceIsUnbrokenAndHeard"},
		symptom: `a pause has passed for silence`,
	},
	{
		name:    "trust-that-is-taken-back-ends",
		test:    test{"internal/proto/members", "TestTrustLastsOnlyWhileItIsAskedFor"},
		symptom: `every flag is taken away: disks are trusted after 5s`,
	},
	{
		name:    "flag-of-a-silent-machine-gives-no-trust",
		test:    test{"internal/proto/members", "TestTrustLastsOnlyWhileItIsAskedFor"},
		symptom: `one that had it is silent: disks are trusted after 5s`,
	},
	{
		name:    "no-disk-is-trusted-unasked",
		test:    test{"internal/daemon/admin", "TestNoShardIsWatchedWithoutTrustDisksAfter"},
		symptom: `it watches the shards`,
	},
}

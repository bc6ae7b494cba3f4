package guards

// The guards of the disk engine.
var diskstoreGuards = []guard{
	{
		name: "disk-slow-scan-keeps-what-is-newer",
		test: test{"store/diskstore", "TestSlowScanKeepsWhatIsNewer"},
	},
	{
		name: "disk-claim-fences-rest-of-its-commit",
		test: test{"store/diskstore", "TestAClaimFencesTheRestOfItsCommit"},
	},
	{
		name: "disk-copy-has-same-bytes",
		test: test{"store/diskstore", "TestOnlyACopyIsTakenForOne"},
	},
	{
		name: "disk-nothing-is-copy-of-put-from-before-another-kind-of-write",
		test: test{"store/diskstore", "TestOnlyACopyIsTakenForOne"},
	},
	{
		name: "disk-copy-mends-lost-value",
		test: test{"store/diskstore", "TestACopyMendsALostValue"},
	},
	{
		name: "disk-in-doubt-until-partition-has-been-read-through",
		test: test{"store/diskstore", "TestAPartitionIsInDoubtUntilItIsReadThroughAndMended"},
	},
	{
		name: "disk-in-doubt-all-of-it-once-loss-is-found",
		test: test{"store/diskstore", "TestOneLossHasTheWholeDiskReadAgain"},
	},
	{
		name: "disk-in-doubt-still-if-loss-is-found-during-its-scrub",
		test: test{"store/diskstore", "TestAScrubDoesNotVouchForWhatItReadBeforeALoss"},
	},
	{
		name: "disk-in-doubt-all-of-it-if-its-probe-fails",
		test: test{"store/diskstore", "TestDamageThatTakesTheCheckpointTooIsFound"},
	},
	{
		name: "disk-in-doubt-partition-whose-scrub-fails",
		test: test{"store/diskstore", "TestAScrubThatFailsPutsItsPartitionInDoubt"},
	},
	{
		name: "disk-frame-is-synced",
		test: test{"store/diskstore", "TestAnswersSurviveAPowerCut"},
	},
	{
		name: "disk-values-are-synced-before-frame-names-them",
		test: test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name: "disk-blob-files-name-is-synced",
		test: test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name: "disk-log-files-name-is-synced",
		test: test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name: "disk-checkpoints-name-is-synced-before-log-goes",
		test: test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name: "disk-nothing-is-committed-between-checkpoint-and-its-log",
		test: test{"store/diskstore", "TestACheckpointHoldsTheCommitsThatRaceWithIt"},
	},
	{
		name: "disk-restart-writes-its-last-frame-again",
		test: test{"store/diskstore", "TestAWriteThatARestartShowsSurvivesAPowerCut"},
	},
	{
		name: "disk-move-does-not-undo-write",
		test: test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name: "disk-walk-keeps-its-files-as-they-are",
		test: test{"store/diskstore", "TestRandomCrashes"},
	},
	{
		name: "disk-damage-is-not-taken-for-torn-write",
		test: test{"store/diskstore", "TestDamageToEveryFile"},
	},
	{
		name: "disk-every-value-that-is-read-is-checked",
		test: test{"store/diskstore", "TestDamageToEveryFile"},
	},
	{
		name: "disk-frame-that-cannot-be-read-is-not-logs-end",
		test: test{"store/diskstore", "TestABadSectorInAFrameIsDamage"},
	},
	{
		name: "disk-lost-value-keeps-its-key",
		code: []string{`
			all := l.page.Items
			l.page.Items = all[:0]
			for _, it := range all {
				if !isLost(it) {
					l.page.Items = append(l.page.Items, it)
				}
			}`},
		test: test{"store/diskstore", "TestDamageToEveryFile"},
	},
	{
		name: "disk-real-file-is-synced",
		test: test{"store/diskstore", "TestSyncsReachTheSystem"},
	},
	{
		name: "disk-real-folder-is-synced",
		test: test{"store/diskstore", "TestSyncsReachTheSystem"},
	},
	{
		name: "disk-restart-cuts-off-torn-frame",
		test: test{"store/diskstore", "TestATornFrameNeverComesBack"},
	},
	{
		name: "disk-restart-syncs-names-that-it-found",
		test: test{"store/diskstore", "TestARestartSyncsTheNamesThatItFinds"},
	},
	{
		name: "disk-no-file-is-removed-under-walk",
		test: test{"store/diskstore", "TestAWalkKeepsItsDeadFiles"},
	},
	{
		name: "disk-file-is-removed-only-if-it-is-still-dead",
		test: test{"store/diskstore", "TestADeadFileThatIsFilledAgainIsKept"},
	},
	{
		name: "file-with-no-name-confirms-no-write",
		test: test{"store/diskstore", "TestNoWriteIsConfirmedIntoAFileThatHasNoName"},
	},
	{
		name: "deleted-files-values-are-copied-out",
		test: test{"store/diskstore", "TestOlderFilesThatAreDeletedAreRescued"},
	},
	{
		name: "full-disk-takes-count-for-longer-than-any-put",
		test: test{"store/diskstore", "TestAFullDiskTakesATermAndForLongerTheCount"},
	},
}

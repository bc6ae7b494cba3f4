package guards

// The guards of the disk engine.
var diskstoreGuards = []guard{
	{
		name:    "disk-wipe-spares-what-a-walk-may-read",
		test:    test{"store/diskstore", "TestAWipeSparesWhatABackupHasYetToRead"},
		symptom: `the backup has lost`,
	},
	{
		name:    "disk-wipe-zeroes-free-pages",
		test:    test{"store/diskstore", "TestFreedValuesLeaveTheFilesWithinAMinute"},
		symptom: `the details are still in \[\d+\.blob`,
	},
	{
		name:    "disk-wipe-spares-held-pages",
		test:    test{"store/diskstore", "TestRandomCrashesDuringPurges"},
		symptom: `does not hold what callers were told`,
	},
	{
		name:    "disk-read-after-answer-sees-the-write",
		test:    test{"store/diskstore", "TestNoReadComesBetweenAnAnswerAndItsWrite"},
		symptom: "a read after the answer",
	},
	{
		name:    "disk-slow-scan-keeps-what-is-newer",
		test:    test{"store/diskstore", "TestSlowScanKeepsWhatIsNewer"},
		symptom: `the last item is .*Value:\[111 108 100\]`,
	},
	{
		name:    "disk-claim-fences-rest-of-its-commit",
		test:    test{"store/diskstore", "TestAClaimFencesTheRestOfItsCommit"},
		symptom: `the zombie's write got <nil>`,
	},
	{
		name:    "disk-in-doubt-until-partition-has-been-read-through",
		test:    test{"store/diskstore", "TestAPartitionIsInDoubtUntilItIsReadThroughAndMended"},
		symptom: `at the start, the doubts are .*Unchecked:\[\]`,
	},
	{
		name:    "disk-in-doubt-all-of-it-once-loss-is-found",
		test:    test{"store/diskstore", "TestOneLossHasTheWholeDiskReadAgain"},
		symptom: `after one read, the doubts are .*Unchecked:\[\]`,
	},
	{
		name:    "disk-in-doubt-still-if-loss-is-found-during-its-scrub",
		test:    test{"store/diskstore", "TestAScrubDoesNotVouchForWhatItReadBeforeALoss"},
		symptom: `its doubts are .*Unchecked:\[\]`,
	},
	{
		name:    "disk-in-doubt-all-of-it-if-its-probe-fails",
		test:    test{"store/diskstore", "TestDamageThatTakesTheCheckpointTooIsFound"},
		symptom: `after one read, the doubts are .*Unchecked:\[\]`,
	},
	{
		name:    "disk-in-doubt-partition-whose-scrub-fails",
		test:    test{"store/diskstore", "TestAScrubThatFailsPutsItsPartitionInDoubt"},
		symptom: `after a scrub that failed, the doubts are .*Unchecked:\[\]`,
	},
	{
		name:    "disk-frame-is-synced",
		test:    test{"store/diskstore", "TestAnswersSurviveAPowerCut"},
		symptom: `has a bad frame|callers were told of claim`,
	},
	{
		name:    "disk-values-are-synced-before-frame-names-them",
		test:    test{"store/diskstore", "TestRandomCrashes"},
		symptom: `does not hold what callers were told|blob is too short`,
	},
	{
		name:    "disk-blob-files-name-is-synced",
		test:    test{"store/diskstore", "TestRandomCrashes"},
		symptom: `after a power cut .*blob is missing`,
	},
	{
		name:    "disk-log-files-name-is-synced",
		test:    test{"store/diskstore", "TestRandomCrashes"},
		symptom: `after a power cut .*(log is missing|does not hold what callers were told)`,
	},
	{
		name:    "disk-checkpoints-name-is-synced-before-log-goes",
		test:    test{"store/diskstore", "TestRandomCrashes"},
		symptom: `after a power cut .* files are damaged`,
	},
	{
		name:    "disk-nothing-is-committed-between-checkpoint-and-its-log",
		test:    test{"store/diskstore", "TestACheckpointHoldsTheCommitsThatRaceWithIt"},
		symptom: `\d+ writes were confirmed, and a restart finds \d+`,
	},
	{
		name:    "disk-restart-writes-its-last-frame-again",
		test:    test{"store/diskstore", "TestAWriteThatARestartShowsSurvivesAPowerCut"},
		symptom: `after the power cut the store has \[\] \(<nil>\)`,
	},
	{
		name:    "disk-move-does-not-undo-write",
		test:    test{"store/diskstore", "TestRandomCrashes"},
		symptom: `does not hold what callers were told`,
	},
	{
		name:    "disk-walk-keeps-its-files-as-they-are",
		test:    test{"store/diskstore", "TestNoValueIsOverwrittenUnderAWalk"},
		symptom: `a slow walk does not show the moment at which it began \(<nil>\)`,
	},
	{
		name:    "disk-damage-is-not-taken-for-torn-write",
		test:    test{"store/diskstore", "TestDamageToEveryFile"},
		symptom: `is lost, and the store does not say so`,
	},
	{
		name:    "disk-every-value-that-is-read-is-checked",
		test:    test{"store/diskstore", "TestDamageToEveryFile"},
		symptom: `reads back wrong`,
	},
	{
		name:    "disk-frame-that-cannot-be-read-is-not-logs-end",
		test:    test{"store/diskstore", "TestABadSectorInAFrameIsDamage"},
		symptom: `a bad sector in .* is harmless`,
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
		test:    test{"store/diskstore", "TestDamageToEveryFile"},
		symptom: `is lost, and the store does not say so`,
	},
	{
		name:    "disk-real-file-is-synced",
		test:    test{"store/diskstore", "TestSyncsReachTheSystem"},
		symptom: `a file is not synced`,
	},
	{
		name:    "disk-real-folder-is-synced",
		test:    test{"store/diskstore", "TestSyncsReachTheSystem"},
		symptom: `the store's folder is not synced`,
	},
	{
		name:    "disk-restart-cuts-off-torn-frame",
		test:    test{"store/diskstore", "TestATornFrameNeverComesBack"},
		symptom: `the torn write has left \[{`,
	},
	{
		name:    "disk-restart-syncs-names-that-it-found",
		test:    test{"store/diskstore", "TestARestartSyncsTheNamesThatItFinds"},
		symptom: `log is missing`,
	},
	{
		name:    "disk-no-file-is-removed-under-walk",
		test:    test{"store/diskstore", "TestAWalkKeepsItsDeadFiles"},
		symptom: `may be removed, though the walk has yet to read it`,
	},
	{
		name:    "disk-file-is-removed-only-if-it-is-still-dead",
		test:    test{"store/diskstore", "TestADeadFileThatIsFilledAgainIsKept"},
		symptom: `a file with live values is to be removed`,
	},
	{
		name:    "file-with-no-name-confirms-no-write",
		test:    test{"store/diskstore", "TestNoWriteIsConfirmedIntoAFileThatHasNoName"},
		symptom: `the write got <nil>, and the store has stopped for <nil>`,
	},
	{
		name:    "deleted-files-values-are-copied-out",
		test:    test{"store/diskstore", "TestOlderFilesThatAreDeletedAreRescued"},
		symptom: `blob is missing`,
	},
	{
		name:    "full-disk-takes-count-for-longer-than-any-put",
		test:    test{"store/diskstore", "TestAFullDiskTakesATermAndForLongerTheCount"},
		symptom: `it took the last term with \d+ bytes free`,
	},
	{
		name:    "disk-flipped-bit-is-not-taken-for-torn-write",
		test:    test{"store/diskstore", "TestAFlippedBitInTheLastCommitLosesNothing"},
		symptom: `a confirmed write is gone`,
	},
	{
		name:    "disk-torn-frame-is-not-taken-for-flipped",
		test:    test{"store/diskstore", "TestATornFrameWhoseCRCPointsAtABitIsStillTorn"},
		symptom: `a torn write has landed`,
	},
}

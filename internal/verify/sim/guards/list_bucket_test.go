package guards

// The guards of a shard in a bucket.
var bucketGuards = []guard{
	{
		name:    "bucket-keeps-its-window",
		test:    test{"store/bucket", "TestAZombiesSlotsAreShutOutForGood"},
		symptom: `acknowledged, and lost`,
	},
	{
		name:    "bucket-stops-at-a-seal",
		test:    test{"store/bucket", "TestAZombiesSlotsAreShutOutForGood"},
		symptom: `acknowledged, and lost`,
	},
	{
		name:    "bucket-seals-a-whole-window",
		test:    test{"store/bucket", "TestAZombiesSlotsAreShutOutForGood"},
		symptom: `acknowledged, and lost`,
	},
	{
		name:    "bucket-that-has-gone-back-is-marked",
		test:    test{"store/bucket", "TestALossThatItsOwnerHasSeenOutlastsARestart"},
		symptom: `it opens with <nil>`,
	},
	{
		name:    "bucket-keeps-its-seals",
		test:    test{"store/bucket", "TestAZombiesSlotsAreShutOutForGood"},
		symptom: `acknowledged, and lost`,
	},
	{
		name:    "bucket-seals-on-past-data",
		test:    test{"store/bucket", "TestATakeoverNeedsNoListing"},
		symptom: `an acknowledged write is lost`,
	},
	{
		name:    "buckets-answer-waits-for-the-head",
		test:    test{"store/bucket", "TestAZombieAnswersNothing"},
		symptom: `ends with <nil>`,
	},
	{
		name:    "bucket-publishes-only-over-its-own-head",
		test:    test{"store/bucket", "TestAZombiePublishesNothing"},
		symptom: `it goes on`,
	},
	{
		name:    "buckets-refusal-waits-for-its-fence",
		test:    test{"store/bucket", "TestARefusalRestsOnlyOnWhatIsConfirmed"},
		symptom: `ends with store: fenced`,
	},
	{
		name:    "bucket-notices-an-older-head",
		test:    test{"store/bucket", "TestABucketThatGoesBackStopsItsOwner"},
		symptom: `on an older bucket, a write ends with <nil>`,
	},
	{
		name:    "bucket-with-no-head-is-not-emptied",
		test:    test{"store/bucket", "TestDamageIsNeverTakenForAnEarlierState"},
		symptom: `with shard/head lost, the shard opens`,
	},
	{
		name:    "bucket-refuses-a-forked-log",
		test:    test{"store/bucket", "TestAForkedLogIsRefused"},
		symptom: `it opens on one of the branches`,
	},
	{
		name:    "bucket-spares-a-blob-until-its-write-is-confirmed",
		test:    test{"store/bucket", "TestABlobIsSparedUntilItsWriteIsConfirmed"},
		symptom: `the collector has taken it`,
	},
	{
		name:    "bucket-loses-no-value-to-a-later-runs-collector",
		test:    test{"store/bucket", "TestAZombieDoesNotTakeCollectionForLoss"},
		symptom: `ends with <nil>`,
	},
	{
		name:    "bucket-checks-each-value",
		test:    test{"store/bucket", "TestADamagedValueIsLostAlone"},
		symptom: `reads as "First`,
	},
	{
		name:    "bucket-moves-only-a-value-that-is-still-there",
		test:    test{"store/bucket", "TestAValueThatIsReplacedWhileItMovesStaysReplaced"},
		symptom: `the old value is back`,
	},
	{
		name:    "bucket-spares-what-a-reader-has-in-sight",
		test:    test{"store/bucket", "TestAWalkKeepsItsMoment"},
		symptom: `a=lost`,
	},
	{
		name:    "bucket-check-wants-one-winner",
		test:    test{"store/bucket", "TestCheckRefusesAServerThatFails"},
		symptom: `and not that it raced`,
	},
	{
		name:    "shard-stays-down-once-its-bucket-has-gone-back",
		test:    test{"internal/shard", "TestAShardStaysDownOnceItsBucketHasGoneBack"},
		symptom: `it ends, and would be started again`,
	},
	{
		name:    "copy-of-bucket-needs-restore",
		test:    test{"internal/daemon/witness", "TestACopyOfABucketServesOnlyAfterARestore"},
		symptom: `a copy: got <nil>`,
	},
	{
		name:    "bucket-bounds-the-bytes-of-its-slots",
		test:    test{"store/bucket", "TestANarrowLinkRecoversFromAPause"},
		symptom: `writes end in time`,
	},
	{
		name:    "bucket-that-is-held-changes-nothing",
		test:    test{"store/bucket", "TestAShardThatIsHeldChangesNothing"},
		symptom: `have become`,
	},
	{
		name:    "shard-is-erased-only-in-its-own-prefix",
		test:    test{"internal/shard", "TestAStrangerDoesNotEraseAShardInABucket"},
		symptom: `a stranger gets <nil>`,
	},
	{
		name:    "bucket-bounds-the-bytes-of-its-transfers",
		test:    test{"store/bucket", "TestANarrowLinkThatIsOverloadedStillServesSomeInTime"},
		symptom: `of the link`,
	},
	{
		name:    "bucket-takes-a-step-in-each-slot",
		test:    test{"store/bucket", "TestEachWriteThatEndsIsCoveredByAStepInItsOwnSlot"},
		symptom: `a write takes the step`,
	},
}

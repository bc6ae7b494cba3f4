package guards

var ledgerRules = test{"ferrybook/ledger", "TestVersion3FollowsTheRules"}

// The guards of the ledger's pools, alterations and cancellations.
var ledgerGuards = []guard{
	{
		name:    "pools-are-never-oversold",
		test:    test{simulator, "TestSeedsOfAFerryLine"},
		symptom: `never oversold`,
	},
	{
		name:    "no-pool-is-altered-below-what-is-taken",
		test:    ledgerRules,
		symptom: `want in_use`,
	},
	{
		name:    "no-taken-seat-is-altered-away",
		test:    ledgerRules,
		symptom: `want in_use`,
	},
	{
		name:    "cancelled-sailing-takes-no-hold",
		test:    ledgerRules,
		symptom: `want sailing_cancelled`,
	},
	{
		name:    "unconfirmed-leap-frees-no-pool",
		test:    test{"ferrybook/ledger", "TestALeapPutsOffAHoldOfAPoolAndFreesEachOnce"},
		symptom: `cabins are free`,
	},
	{
		name:    "ended-lease-is-freed-once",
		test:    test{"ferrybook/ledger", "TestALeapPutsOffAHoldOfAPoolAndFreesEachOnce"},
		symptom: `cabins are free`,
	},
	{
		name:    "spent-lease-is-freed-once",
		test:    test{"ferrybook/ledger", "TestAnEndedHoldThatNoWriteHasDeletedIsFreedOnce"},
		symptom: `cabins are free`,
	},
	{
		name:    "spent-lease-is-not-live",
		test:    test{"ferrybook/ledger", "TestACancellationEndsNoHoldThatHadExpiredBehindALeap"},
		symptom: `the booking is released, not expired`,
	},
	{
		name:    "ended-leases-are-tidied-unasked",
		test:    test{"ferrybook/ledger", "TestHoldsThatHaveExpiredAreNotWalkedByEveryRead"},
		symptom: `a read walks`,
	},
	{
		name:    "long-sweep-is-stored-though-refused",
		test:    test{"ferrybook/ledger", "TestARefusedWriteStoresALongSweep"},
		symptom: `a read walks`,
	},
	{
		name:    "lease-row-comes-after-those-that-have-ended",
		test:    test{"ferrybook/ledger", "TestAmendingAHoldThatALeapPutOffFreesNothing"},
		symptom: `cabins are free`,
	},
	{
		name:    "old-version-refuses-new-commands",
		test:    test{"ferrybook/ledger", "TestAnOlderVersionRefusesTheNewCommands"},
		symptom: `is answered`,
	},
	{
		name:    "cancel-asks-before-it-ends-a-booking",
		test:    test{"cmd/mayfly", "TestOnlyTheRouteDecidesThatASailingIsEmpty"},
		symptom: `without "add --yes"`,
	},
	{
		name:    "retire-asks-before-it-drops-a-sale",
		test:    test{"cmd/mayfly", "TestRetireAsksBeforeItDropsASoldBooking"},
		symptom: `without "add --yes"`,
	},
	{
		name:    "manifest-runs-no-formula",
		test:    test{"ferrybook/cli", "TestAManifestKeepsTextAsText"},
		symptom: `is in the row`,
	},
	{
		name:    "manifest-has-no-formula-amid-a-cell",
		test:    test{"ferrybook/cli", "TestAManifestHasNoFormulaWhereverItIsSplit"},
		symptom: `makes the formula`,
	},
	{
		name:    "search-needs-its-right-over-each-route",
		test:    test{"internal/gateway", "TestATokenMakesOnlyTheCallsThatItMay"},
		symptom: `is forbidden: false`,
	},
}

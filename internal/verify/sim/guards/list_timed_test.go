package guards

var (
	timedModel  = test{"internal/node/rsm", "TestRangesTimersAndExpiryAgreeWithModelThroughFaults"}
	expiryTest  = test{"internal/node/rsm", "TestAnIDIsRememberedUntilItExpiresAndThenRefused"}
	modelDiffer = `(a new entry|query|timers|the replay of entry \d+):\n\s*got`
)

// The guards of deleted ranges, timers and IDs that expire.
var timedGuards = []guard{
	{name: "deleted-range-outlives-snapshot", test: timedModel, symptom: modelDiffer},
	{name: "merge-sees-cuts-made-between-its-steps", test: timedModel, symptom: modelDiffer},
	{name: "step-inherits-cuts-made-while-it-ran", test: timedModel, symptom: modelDiffer},
	{
		name:    "small-range-is-listed-as-the-tree-has-it",
		test:    test{"internal/node/rsm", "TestAKeyThatIsDeletedAndThenItsRangeStaysDeleted"},
		symptom: `what is left is .*b=1`,
	},

	{name: "timer-fires-once", test: timedModel, symptom: modelDiffer},
	{name: "timer-that-was-stopped-or-moved-does-not-fire", test: timedModel, symptom: modelDiffer},
	{name: "timers-outlive-snapshot", test: test{"internal/node/rsm", "TestATimerThatPanicsIsTriedAgainAndHoldsUpNoOther"}, symptom: `once it could, \[\] fired`},
	{name: "earlier-timer-moves-head-of-queue", test: test{"internal/node/rsm", "TestOneTimerAmongManyIsFoundAtOnce"}, symptom: `said to be due at`},
	{name: "retired-scope-fires-no-timer", test: test{"internal/node/rsm", "TestATimerThatIsFoundDueDoesNotFireOnceItsScopeIsRetired"}, symptom: `Status:1 .* fired`},
	{name: "unconfirmed-leap-fires-no-timer", test: test{"internal/node/rsm", "TestALeapThatNothingConfirmsPutsOffATimer"}, symptom: `fired, after a leap`},

	{name: "expired-id-is-refused", test: expiryTest, symptom: `once it has expired a retry got {Status:1 `},
	{name: "receipt-stays-until-its-id-expires", test: expiryTest, symptom: `just before it expires a retry got`},
	{name: "receipt-that-expires-outlives-history", test: expiryTest, symptom: `points at a note that the history lacks`},
	{
		name:    "receipt-that-has-expired-is-no-loss",
		test:    test{"internal/node/rsm", "TestOthersAreNotToldToLookForAReceiptThatExpires"},
		symptom: `the last write is named`,
	},
}

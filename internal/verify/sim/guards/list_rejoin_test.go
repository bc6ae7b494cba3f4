package guards

// The guards of a rejoin.
var rejoinGuards = []guard{
	{
		name:  "witnesses-are-trusted-or-all",
		story: "suspects as witnesses",
	},
	{
		name:  "rolled-back-record-is-no-witness",
		story: "rolled-back witnesses",
	},
	{
		name:  "rejoin-raises-term",
		story: "acknowledgment forgotten",
	},
	{
		name:  "rejoin-waits-for-raised-term",
		story: "acknowledgment forgotten",
	},
	{
		name:  "rejoin-reads-logs-after-raising-term",
		story: "acknowledgment forgotten",
	},
	{
		name: "rejoin-copies-best-log",
	},
	{
		name:  "best-log-is-latest-not-longest",
		story: "longer log of an older term",
	},
	{
		name:  "loaded-log-is-judged-again",
		story: "best witness wiped before its load",
	},
	{
		name:  "damaged-majority-stays-down",
		story: "majority damaged",
	},
	{
		name:  "empty-majority-stays-down",
		story: "majority unmounted",
	},
	{
		name:  "gap-that-saved-tail-shows-stops-route",
		story: "saved tail shows a gap",
	},
	{
		name:    "most-up-to-date-saved-tail-is-one-that-is-taken",
		test:    test{"internal/records", "TestAnOlderSavedTailDoesNotShutOutANewerOne"},
		symptom: `has a log up to entry \d+ of term`,
	},
	{
		name:    "log-of-lost-witness-is-not-taken",
		test:    test{"internal/records", "TestADiskFromBeforeAnAcceptedLossUndoesNothing"},
		symptom: `has entry \d+ of term \d+, and the group had|is in era`, // the nodes rejoin in any order
	},
	{
		name:    "lost-record-does-not-keep-its-own-log",
		test:    test{"internal/records", "TestADiskFromBeforeAnAcceptedLossUndoesNothing"},
		symptom: `has entry \d+ of term \d+, and the group had`,
	},
	{
		name:    "closed-record-shows-every-term",
		test:    test{"internal/records", "TestARejoinNeedsNoTermOfAClosedRecord"},
		symptom: `closed, it has rejoined: false`,
	},
	{
		name:    "closed-record-offers-no-log",
		test:    test{"internal/records", "TestNoRejoinTakesTheLogOfAClosedRecord"},
		symptom: `it has rejoined: true, with \d+ entries`,
	},
	{
		name:  "damage-changes-epoch-of-witness",
		story: "two rollbacks and then damage",
	},
	{
		name:  "suspects-witness-only-in-unchanged-epochs",
		story: "three rollbacks in turn",
	},
	{
		name:    "lost-record-does-not-keep-its-era",
		test:    test{"internal/records", "TestADiskFromBeforeAnAcceptedLossUndoesNothing"},
		symptom: `in era`,
	},
	{
		name:  "rejoin-asks-registry",
		story: "real disks return after an acceptance",
	},
	{
		name:  "registrys-answer-counts-only-for-earlier-question",
		story: "registry's answer outlives its claim",
	},
	{
		name:  "registrys-answer-counts-only-for-its-own-worker",
		story: "registry's answer outlives its worker",
	},
	{
		name:    "registry-is-read-after-query-has-come",
		test:    test{"internal/keeper", "TestAQueryIsAnsweredOnlyByAReadThatBeganAfterIt"},
		symptom: `is answered as live`,
	},
	{
		name:    "registry-is-asked-through-any-keeper",
		test:    test{"internal/verify/sim", "TestAnyKeeperAnswersForTheRegistry"},
		symptom: `has no answer`,
	},
}

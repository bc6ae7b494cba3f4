package guards

// The guards of new groups and accepted losses.
var provisionGuards = []guard{
	{
		name:    "only-a-dump-from-before-a-route-excuses-its-record",
		test:    test{"internal/keeper/disks", "TestARestoreTellsARouteThatWasUnbornFromOneThatIsLost"},
		symptom: `a loss is covered up`,
	},
	{
		name:    "record-that-cannot-be-read-is-marked-as-behind-too",
		test:    test{"internal/records", "TestARecordThatCannotBeReadIsMarkedToo"},
		symptom: `the records are iii, and not bbb`,
	},
	{
		name:  "accepted-loss-goes-on-from-log-that-was-only-misread",
		story: "log is misread for one start",
	},
	{
		name:    "what-shard-has-hung-up-on-is-inspected-again-in-turn",
		test:    test{"internal/records", "TestManyLongLogsAreInspected"},
		symptom: `\d+ records are intact, and \d+ unreachable`,
	},
	{
		name:    "accepted-loss-takes-no-saved-tail-from-before-earlier-one",
		test:    test{"internal/records", "TestAnAcceptedLossKeepsWhatSavedTailsHold"},
		symptom: `has entries of the terms \[1 5\]`,
	},
	{
		name:    "successor-has-partitions-of-its-own",
		test:    test{"internal/records", "TestRealDisksThatReturnAfterAnAcceptanceAreNotOverwritten"},
		symptom: `the real records have been overwritten`,
	},
	{
		name:  "ended-groups-records-are-closed",
		story: "predecessor is asked for a write",
	},
	{
		name:  "closed-record-proves-no-read",
		story: "predecessor is asked for a read",
	},
	{
		name:  "log-is-chosen-after-closing",
		code:  []string{"if true { p.choose(s.From, func(c Choice) { p.close(s.Ended, func(error) { done(c) }) }); return }"},
		story: "write is saved while the records are closed",
	},
	{
		name:    "only-log-that-was-chosen-is-copied",
		test:    test{"internal/records", "TestOnlyTheLogThatWasChosenIsCopied"},
		symptom: `the new records may differ`,
	},
	{
		name:  "only-disks-that-were-inspected-are-provisioned",
		story: "creation held up until a loss",
	},
	{
		name:  "only-disks-that-were-inspected-are-copied-to",
		story: "copy held up until a loss",
	},
	{
		name:  "successors-records-have-chosen-log",
		story: "accepted loss keeps the logs that are left",
	},
	{
		name:  "snapshot-that-is-still-on-disks-is-not-given-up",
		story: "snapshot is misread for one start",
	},
	{
		name:    "log-whose-snapshot-is-gone-is-not-offered",
		test:    test{"internal/verify/sim", "TestStory/snapshot is gone for good"},
		symptom: `are offered as logs`,
	},
	{
		name:    "intact-log-is-not-offered-if-table-that-it-needs-is-gone",
		test:    test{"internal/verify/sim", "TestAnIntactLogWhoseTableIsGoneIsNotOffered"},
		symptom: `the log of node . is offered`,
	},
	{
		name:    "accepted-loss-draws-on-saved-tails",
		test:    test{"internal/records", "TestAnAcceptedLossKeepsWhatSavedTailsHold"},
		symptom: `has entries of the terms`,
	},
	{
		name:    "inspection-reads-few-records-whole-at-once",
		test:    test{"internal/records", "TestTheLossOfManyLongLogsIsAccepted"},
		symptom: `records are unreachable`,
	},
	{
		name:    "acceptance-reads-few-records-at-once",
		test:    test{"internal/records", "TestTheLossOfManyLongLogsIsAccepted"},
		symptom: `no log is chosen`,
	},
	{
		name:  "index-leaps-to-floor-of-its-entry",
		story: "gap's acceptance is cut short",
	},
	{
		name:  "dated-term-still-makes-index-leap",
		story: "old acceptance has yet to leap",
	},
}

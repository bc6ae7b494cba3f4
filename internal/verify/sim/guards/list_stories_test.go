package guards

// The guards that show that a bug's test still stages it.
var stagedGuards = []guard{
	{
		name:    "copier-leaves-a-lost-value-to-the-node", // bug YG1
		test:    test{simulator, "TestARecordThatHasLostAValueIsFilled"},
		symptom: `nil pointer dereference`,
	},
	{
		name:    "worker-that-a-rejoin-needs-is-no-spare", // bug YG2
		test:    test{"internal/keeper", "TestAWorkerThatARejoinNeedsIsNotHeldBack"},
		symptom: `is held back as a spare`,
	},
	{
		name:    "row-that-has-vanished-is-damage", // bug XA6
		code:    []string{`schemaSQL + "CREATE OR REPLACE FUNCTION damaged(what text, name bytea) RETURNS void LANGUAGE plpgsql AS 'BEGIN END';"`},
		test:    test{"store/postgres", "TestACallThatMeetsDamageFails"},
		symptom: `with a page of items blank, a (read|delete).* got <nil>`,
	},
	{
		name:    "read-that-lacks-a-confirmed-key-is-damage", // bug XA6
		test:    test{"store/postgres", "TestRowsThatVanishFromBothTablesAreMissed"},
		symptom: `a read gets <nil>`,
	},
	{
		name:    "stuck-call-has-a-new-connection-tried", // bug ST7
		test:    test{"store/postgres", "TestCallsLeaveAServerThatAProxyHasLeft"},
		symptom: `it still waits for the old server`,
	},
	{
		name:    "connections-to-an-old-primary-are-closed", // bug ST7
		test:    test{"store/postgres", "TestCallsFollowAProxyToAPromotedStandbyInTime"},
		symptom: `it still waits for the old server`,
	},
	{
		name:    "storms-notice-an-ignored-seal", // bug K284
		test:    test{"store/bucket", "TestStorms"},
		symptom: `a read is stale`,
	},
}

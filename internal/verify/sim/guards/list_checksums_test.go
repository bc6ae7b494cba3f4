package guards

var checksumGuards = []guard{
	{
		name:    "shards-messages-are-sealed",
		test:    test{"store/wire", "TestNoFlippedBitPasses"},
		symptom: `is believed with bit`,
	},
	{
		name:    "control-calls-heads-have-a-checksum",
		test:    test{"internal/base/httpjson", "TestNoFlippedBitPasses"},
		symptom: `the server believes`,
	},
	{
		name:    "control-calls-bodies-have-a-checksum",
		test:    test{"internal/base/httpjson", "TestNoFlippedBitPasses"},
		symptom: `believes`,
	},
	{
		name:    "orders-have-a-checksum",
		test:    test{"internal/proto/invocation", "TestNoFlippedBitPasses"},
		symptom: `a worker would carry out`,
	},
	{
		name:    "letter-reaches-only-its-address",
		test:    test{"mailbox/natsbox", "TestALetterThatIsChangedOnItsWayIsLost"},
		symptom: `changed letters have arrived`,
	},
	{
		name:    "abandonment-deletes-stray-keys",
		test:    test{"internal/node/wal", "TestOneAbandonmentEndsAnyDamageToAKey"},
		symptom: `the record is still spoilt`,
	},
	{
		name:    "audit-assembles-the-log",
		test:    test{"internal/records", "TestAnAuditFindsWhatTheNextWorkerWouldMiss"},
		symptom: `a log with a gap`,
	},
	{
		name:    "audit-looks-for-every-table",
		test:    test{"internal/records", "TestAnAuditFindsWhatTheNextWorkerWouldMiss"},
		symptom: `a record without its snapshot`,
	},
	{
		name:    "backup-audits-its-records",
		test:    test{"internal/daemon/backup", "TestASpoiltRecordCountsInEveryBackupUntilItIsMended"},
		symptom: `backup 0 passes for whole`,
	},
	{
		name:    "series-hides-no-flaw-of-an-earlier-dump",
		test:    test{"internal/daemon/backup", "TestASpoiltRecordCountsInEveryBackupUntilItIsMended"},
		symptom: `missing, backup 1 passes for whole`,
	},
}

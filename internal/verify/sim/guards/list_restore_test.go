package guards

// The guards of what a backup and a restore refuse.
var restoreGuards = []guard{
	{
		name:    "no-url-is-taken-for-a-path",
		test:    test{"cmd/mayfly", "TestNoCommandTakesAURLForAPath"},
		symptom: `for a path`,
	},
	{
		name:    "no-restore-by-a-clock-before-its-backup",
		test:    test{"e2e", "TestARestoreIsRefusedByAClockThatIsBeforeItsBackup"},
		symptom: `a clock that is a day behind restores it`,
	},
}

package guards

// The guards of tokens' rights.
var tokenGuards = []guard{
	{
		name:    "heading-is-no-token",
		test:    test{"internal/base/auth", "TestAHeadingInATokenFileIsNoToken"},
		symptom: `is a token with every right`,
	},
	{
		name:    "open-port-answers-only-to-loopback-names",
		test:    test{"internal/gateway", "TestWithoutATokenOtherSitesPagesAreRefused"},
		symptom: `another site's`,
	},
	{
		name:    "revoked-grant-is-not-valid",
		test:    test{"internal/gateway", "TestACallWhoseBodyComesAfterItsTokenIsRevokedIsRefused"},
		symptom: `a revoked token gets 201`,
	},
	{
		name:    "no-token-in-the-clear-to-a-tls-port",
		test:    test{"cmd/mayfly", "TestNoCommandSendsATokenInTheClearToATLSPort"},
		symptom: `bears a token in the clear`,
	},
	{
		name:    "mistyped-grant-is-no-token",
		test:    test{"internal/base/auth", "TestABadTokenFileIsRefusedAndNotQuoted"},
		symptom: `is accepted`,
	},
	{
		name:    "revoked-token-ends-its-watches",
		test:    test{"internal/base/auth", "TestAReloadRevokesOnlyWhatHasChanged"},
		symptom: `2222 has ended: false`,
	},
	{
		name:    "call-needs-its-right",
		test:    test{"internal/gateway", "TestATokenMakesOnlyTheCallsThatItMay"},
		symptom: `is forbidden: false`,
	},
	{
		name:    "fork-needs-right-to-read-its-source",
		test:    test{"internal/streamapi", "TestNoForkOrListReachesPastATokensPrefix"},
		symptom: `got 201, want 403`,
	},
	{
		name:    "listing-stays-within-tokens-prefix",
		test:    test{"internal/streamapi", "TestNoForkOrListReachesPastATokensPrefix"},
		symptom: `got 200, want 403`,
	},
	{
		name:    "monitor-makes-only-listed-calls",
		test:    test{"internal/daemon/admin", "TestACallThatIsNotListedNeedsTheAdminRight"},
		symptom: `a monitor has made`,
	},
	{
		name:    "monitor-sees-no-call-that-panicked",
		test:    test{"internal/daemon/admin", "TestAMonitorIsNotShownACustomersCall"},
		symptom: `look is shown`,
	},
}

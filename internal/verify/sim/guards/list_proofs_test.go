package guards

// The guards of who is sent the cluster's own tokens, and of what a library client's may do.
var ownTokenGuards = []guard{
	{
		name:    "token-goes-only-to-server-that-has-it",
		test:    test{"store/remote", "TestAPortWithoutItsShardsProofIsSentNoToken"},
		symptom: `a stranger is sent the token: true`,
	},
	{
		name:    "proof-is-good-only-for-its-machine",
		test:    test{"internal/base/httpjson", "TestOnlyTheMachineThatIsCalledIsSentTheToken"},
		symptom: `another machine is sent the token: true`,
	},
	{
		name:    "library-client-only-reads-the-list",
		test:    test{"e2e", "TestALibraryClientsTokenChangesNoRecord"},
		symptom: `has written to the route's record`,
	},
	{
		name:    "library-client-posts-only-as-a-guest",
		test:    test{"mailbox/natsbox", "TestAGuestsLetterIsKnownAsOne"},
		symptom: `an unmarked.* letter is heard`,
	},
	{
		name:    "library-client-forges-no-message",
		test:    test{"internal/catalog", "TestAGuestIsHeardOnlyAsItself"},
		symptom: `a deletion is heard: true`,
	},
}

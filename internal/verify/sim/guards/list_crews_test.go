package guards

// The guards of taking on and giving up nodes.
var crewGuards = []guard{
	{
		name:    "offer-is-for-one-worker",
		test:    test{"internal/worker", "TestAWorkerDeclinesWhatOnlyALaunchMayStart"},
		symptom: `has 2 nodes, in spite of an offer to another`,
	},
	{
		name:    "worker-takes-on-node-once",
		test:    test{"internal/worker", "TestAWorkerDeclinesWhatOnlyALaunchMayStart"},
		symptom: `has 2 nodes, in spite of a node that has left`,
	},
	{
		name:    "no-node-is-taken-on-after-leap-of-clock",
		test:    test{"internal/worker", "TestAWorkerDeclinesWhatOnlyALaunchMayStart"},
		symptom: `has 2 nodes, in spite of a leap of the clock`,
	},
	{
		name:    "node-is-taken-on-only-with-shards-of-launch",
		test:    test{"internal/worker", "TestAWorkerDeclinesWhatOnlyALaunchMayStart"},
		symptom: `has 2 nodes, in spite of other shards`,
	},
	{
		name:    "node-is-taken-on-only-by-program-that-runs-it",
		test:    test{"internal/worker", "TestAWorkerDeclinesWhatOnlyALaunchMayStart"},
		symptom: `has 2 nodes, in spite of another machine`,
	},
	{
		name:    "only-node-from-before-move-is-given-up",
		test:    test{"internal/worker", "TestWorkersTakeOnAndGiveUpAGroupAndTheOthersNoticeNothing"},
		symptom: `a late letter has evicted a group that has come back`,
	},
	{
		name:    "node-that-is-given-up-first-asks-its-shard",
		test:    test{"internal/verify/sim", "TestANodeIsNotGivenUpWhileItsShardIsSilent"},
		symptom: `the node has left, though its shard may come back`,
	},
	{
		name:    "late-repacking-moves-nothing",
		test:    test{"internal/catalog", "TestARepackingThatIsLateOrHasARivalMovesNoGroupTwice"},
		symptom: `has moved 2 times`,
	},
	{
		name:    "keeper-gives-copies-the-moves-that-it-acts-on",
		test:    test{"internal/keeper/disks", "TestAMoveReachesTheCopiesThoughTheCatalogStops"},
		symptom: `its keeper has moved it`,
	},
	{
		name:    "machine-imposes-its-packing-only-once",
		test:    test{"e2e", "TestALaterEditOfTheClusterFileMovesNoRoute"},
		symptom: `route-1 has moved from|the routes have 1 crews`,
	},
	{
		name:    "group-client-follows-only-later-move",
		test:    test{"internal/groupclient", "TestACallerThatHasNotHeardOfAMoveLeadsNoGroupClientBack"},
		symptom: `call 2 has gone astray`,
	},
}

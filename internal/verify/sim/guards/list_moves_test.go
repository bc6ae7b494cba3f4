package guards

// The guards of moving records.
var moveGuards = []guard{
	{
		name:    "restored-route-is-not-placed-again",
		test:    test{"internal/keeper/disks", "TestARouteThatMayHaveServedIsNotPlacedAgain"},
		symptom: `from a backup starts afresh`,
	},
	{
		name:    "live-route-is-not-placed-again",
		test:    test{"internal/keeper/disks", "TestARouteThatMayHaveServedIsNotPlacedAgain"},
		symptom: `a live route starts afresh`,
	},
	{
		name:    "old-record-is-kept-until-new-one-has-rejoined",
		test:    test{"internal/catalog", "TestAMoveKeepsTheOldRecordUntilItIsFinished"},
		symptom: `erased too soon`,
	},
	{
		name:    "closing-new-record-does-not-silence-old-one",
		test:    test{"internal/catalog", "TestAMoveKeepsTheOldRecordUntilItIsFinished"},
		symptom: `could still answer`,
	},
	{
		name:    "cancelled-move-is-not-switched-to",
		test:    test{"internal/catalog", "TestALateStepOfAMoveDoesNothing"},
		symptom: `may have been erased`,
	},
	{
		name:    "route-of-one-node-is-not-moved",
		test:    test{"internal/catalog", "TestMovesThatAreRefused"},
		symptom: `and not: a route of one node`,
	},
	{
		name:    "one-record-of-group-moves-at-a-time",
		test:    test{"internal/catalog", "TestMovesThatAreRefused"},
		symptom: `and not: another of the route`,
	},
	{
		name:    "restored-cluster-uses-no-generation-again",
		test:    test{"internal/catalog", "TestARestoredClusterUsesNoGenerationAgain"},
		symptom: `from another history`,
	},
	{
		name:    "record-enters-no-placement-that-lacks-it",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/old record hears of the move"},
		symptom: `UNSAFE`,
	},
	{
		name:    "node-hears-only-its-own-placement",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/old record does not hear of the move"},
		symptom: `UNSAFE`,
	},
	{
		name:    "placement-begins-with-new-term",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/old record wins the rejoin's term"},
		symptom: `UNSAFE`,
	},
	{
		name:    "witnesses-have-entered-placement",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/witnesses do not hear of the move"},
		symptom: `UNSAFE`,
	},
	{
		name:    "votes-and-reads-are-confirmed-in-present-placement",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/old record confirms a read"},
		symptom: `UNSAFE`,
	},
	{
		name:    "later-placement-refutes-read",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/witness enters at a lower term"},
		symptom: `UNSAFE`,
	},
	{
		name:    "registry-sends-rejoin-to-newest-placement",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/old disks found a second group"},
		symptom: `UNSAFE`,
	},
	{
		name:    "witness-of-later-placement-ends-rejoin",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/three retired seeds return from snapshots"},
		symptom: `UNSAFE`,
	},
	{
		name:    "catalogs-suspects-ask-for-its-placement",
		test:    test{"internal/verify/sim", "TestAWholePlacementOfTheCatalogThatGoesBackIsRefused"},
		symptom: `beside a keeper that knows better`,
	},
	{
		name:    "new-record-is-no-witness",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/a move and two rollbacks"},
		symptom: `UNSAFE`,
	},
	{
		name:    "heir-takes-old-records-log",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/a move and two rollbacks"},
		symptom: `UNSAFE`,
	},
	{
		name:    "heir-of-lost-record-is-lost",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/a move and three empty disks"},
		symptom: `UNSAFE`,
	},
	{
		name:    "heir-is-given-old-records-saved-tails",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/only the old record's saved tail has a sale"},
		symptom: `UNSAFE`,
	},
	{
		name:    "old-record-is-closed-before-it-is-inherited",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/old record goes on after it is inherited"},
		symptom: `UNSAFE`,
	},
	{
		name:    "catalogs-new-record-waits-for-election-in-its-placement",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/catalog's witness forgets the move"},
		symptom: `UNSAFE`,
	},
	{
		name:    "old-record-is-not-shown-as-well",
		test:    test{"internal/keeper", "TestAReplacedRecordIsNotCountedAsAVoter"},
		symptom: `5 nodes are said to vote`,
	},
	{
		name:    "new-record-is-not-taken-for-loss",
		test:    test{"internal/records", "TestANewRecordIsNoLossUntilItsDiskIsBehind"},
		symptom: `taken for two losses`,
	},
	{
		name:    "new-record-on-disk-that-is-behind-is-lost",
		test:    test{"internal/records", "TestANewRecordIsNoLossUntilItsDiskIsBehind"},
		symptom: `passes for new`,
	},
	{
		name:    "founding-follows-moves-that-copies-lack",
		test:    test{"internal/keeper/disks", "TestAFoundingFollowsTheMovesThatTheCopiesLack"},
		symptom: `is behind the records`,
	},
	{
		name:    "safe-to-destroy-no-record-of-move",
		test:    test{"internal/daemon/admin", "TestWhatIsSafeToTakeAway"},
		symptom: `of a move: it is called safe`,
	},
	{
		name:    "old-record-vouches-for-no-heir-that-has-restarted",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/heir forgets that it has rejoined"},
		symptom: `UNSAFE`,
	},
	{
		name:    "old-record-vouches-only-if-it-was-trusted",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/old record is rolled back, and vouches"},
		symptom: `UNSAFE`,
	},
	{
		name:    "inherited-record-is-not-taken-for-empty",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/inheritance overtakes a rejoin"},
		symptom: `UNSAFE`,
	},
	{
		name:    "successor-draws-on-old-record-of-unfinished-move",
		test:    test{"internal/verify/sim", "TestStoriesOfMoves/loss is accepted in a move"},
		symptom: `UNSAFE`,
	},
}

package guards

var (
	messageSeeds = test{simulator, "TestSeedsWithMessages/plain"}
	eraSeeds     = test{simulator, "TestSeedsWithMessages/eras"}
	setback      = test{"mayflytest", "TestSetbackHasEveryPeerRechecked"}
	keptLetters  = test{"internal/node/rsm", "TestLettersAndRepliesOutliveTheHistoryAndGoWithTheirScope"}
	catalogsWord = test{"internal/worker", "TestOnlyTheCatalogsLaterWordSaysThatAGroupIsGone"}
	stranger     = test{"internal/worker", "TestAMessageGoesToNoStranger"}
)

var messageGuards = []guard{
	{name: "outbox-outlives-snapshot", test: keptLetters, symptom: `a new leader counts 0 letters`},
	{name: "reply-is-logged-once", test: keptLetters, symptom: `a reply that is logged twice`},
	{name: "each-message-has-id-of-its-own", test: test{"mayflytest", "TestMessagesOfOneNameGoInOrderAndOnce"}, symptom: `y has "a/x says first;"`},
	{name: "scope-is-not-retired-with-messages", test: test{"mayflytest", "TestRetiringWaitsForTheOutbox"}, symptom: `retire: got <nil>, want no answer`},
	{name: "message-waits-for-receivers-version", test: test{"mayflytest", "TestMessageWaitsForItsReceiversVersion"}, symptom: `got <nil>, want no answer`},
	{name: "message-leaves-only-once-it-is-committed", test: messageSeeds, symptom: `has not committed|overtakes another`},
	{name: "messages-of-one-name-go-in-order", test: messageSeeds, symptom: `overtakes another of its name`},
	{name: "write-is-answered-once-its-replies-are-saved", test: test{simulator, "TestSeedsWithJourneys/plain"}, symptom: `a read is stale`},
	{name: "client-hears-that-group-is-gone-only-once-that-is-logged", test: test{simulator, "TestAWriteWhoseRepliedPanicsIsAnsweredAndSoIsItsRetry"}, symptom: `may yet be sent to it`},
	{name: "reply-or-recheck-over-a-limit-is-not-dropped", test: test{simulator, "TestAReplyOrRecheckThatBreaksALimitIsShownAndTriedAgain"}, symptom: `dropped in silence`},
	{name: "inherited-message-waits-for-a-notice", test: test{simulator, "TestAMessageThatHangsOrEndsItsOwnGroupsWorkerStopsNoCall/exits"}, symptom: `workers have ended`},
	{name: "message-that-only-waits-is-acquitted", test: test{simulator, "TestMessagesThatHaveOnlyWaitedInOneWorkerAreAcquitted"}, symptom: `the messages are answered`},
	{name: "message-for-another-worker-is-not-blamed", test: test{simulator, "TestAMessageForAnotherWorkerIsNotBlamedForQuickDeaths"}, symptom: `the message is answered`},
	{name: "letter-that-only-fails-is-acquitted", test: test{simulator, "TestARepliedThatPanicsIsNotBlamedForChangesOfLeader"}, symptom: `its retry is answered`},
	{name: "poll-holds-no-place", test: test{simulator, "TestSendersThatArePolledLeaveTheirReceiversAPlace"}, symptom: `every receiver is told`},
	{name: "retry-holds-no-place", test: test{simulator, "TestSendersThatArePolledLeaveTheirReceiversAPlace"}, symptom: `every receiver is told`},
	{name: "message-that-ends-leaders-has-failed", test: test{simulator, "TestAMessageThatEndsItsReceiversWorkersHasNoOtherRefused"}, symptom: `a harmless message is refused`},
	{name: "held-write-keeps-no-command", test: test{simulator, "TestLargeWritesThatWaitForASilentRouteHaveNoOtherRefused"}, symptom: `it is logged`},
	{name: "scopes-take-turns-to-send", test: test{simulator, "TestAFloodOfRechecksHoldsUpNoCustomer"}, symptom: `a customer has waited`},
	{name: "rechecks-have-no-write-refused", test: test{simulator, "TestAFloodOfRechecksHoldsUpNoCustomer"}, symptom: `a customer is refused`},
	{name: "sender-stays-awake", test: test{simulator, "TestASenderStaysAwakeUntilItsReply"}, symptom: `sleeps with a message in its outbox`},

	{name: "only-catalog-says-that-group-is-gone", test: catalogsWord, symptom: `taken for the catalog's word`},
	{name: "catalogs-word-counts-only-for-earlier-message", test: catalogsWord, symptom: `a word from before the second message`},
	{name: "message-goes-only-to-route-with-its-id", test: stranger, symptom: `goes to \[8\]`},
	{name: "message-goes-only-to-its-own-machine", test: stranger, symptom: `of the machine locks`},

	{name: "accepted-loss-begins-era", test: test{"internal/catalog", "TestEachSetbackBeginsALaterEra"}, symptom: `the eras are 0,`},
	{name: "each-era-is-above-the-last", test: test{"internal/catalog", "TestEachSetbackBeginsALaterEra"}, symptom: `the eras are [1-9]`},
	{name: "restore-begins-era", test: test{"internal/catalog", "TestARestoreSetsEveryRouteBack"}, symptom: `the eras are \d+ and 0`},
	{name: "leader-is-told-of-new-era", test: eraSeeds, symptom: `is in era \d+ of \d+`},
	{name: "era-wakes-sleeper-that-has-peers", test: test{simulator, "TestAnEraWakesOnlyTheSleepersThatHavePeers"}, symptom: `is in era 0 of 1`},
	{name: "new-era-has-peers-rechecked", test: setback, symptom: `x0 has "n got ;"`},
	{name: "sender-is-rechecked", test: setback, symptom: `x0 has "n got ;"`},
	{name: "receiver-is-rechecked", test: setback, symptom: `told has "b/lost says -;"`},
	{name: "message-stays-in-its-era", test: test{"mayflytest", "TestMessageStaysInItsEra"}, symptom: `applied after it`},
	{name: "group-that-is-set-back-takes-no-message-before-its-era", test: test{"mayflytest", "TestMessageStaysInItsEra"}, symptom: `applied after it`},
	{name: "group-that-is-set-back-sends-nothing-before-its-era", test: test{simulator, "TestASuccessorSendsNothingInItsPredecessorsEra"}, symptom: `in the eras map\[0:true`},
	{name: "reply-from-earlier-era-is-dropped", test: test{simulator, "TestAReplyDoesNotCrossIntoANewEra/late"}, symptom: `which it was given in another`},
	{name: "unlogged-reply-is-dropped-in-new-era", test: test{simulator, "TestAReplyDoesNotCrossIntoANewEra/unlogged"}, symptom: `which it was given in another`},
}

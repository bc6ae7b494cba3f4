package guards

import "github.com/ferrybook/mayfly/internal/verify/sim"

// The guards of elections, commits and claims.
var nodeGuards = []guard{
	{
		name: "claim-before-read",
		code: []string{`
			early := &record.Access{Loop: life, Shards: n.cfg.Shards, Group: n.cfg.Group, Meter: &n.report.Meter}
			wal.Load(early, n.cfg.Self, func(r wal.Record, err error) {
				if n.early = nil; err == nil {
					n.early = &r
				}
				try()
			})`, `
			if n.early != nil && n.early.Boot == r.Boot {
				n.early.Incarnation = r.Incarnation
				r = *n.early
			}`},
		story: "acknowledged between read and claim",
	},
	{
		name:    "vote-is-held-until-it-is-stored",
		despite: []sim.Check{sim.StoredFirst},
		story:   "term never stored",
	},
	{
		name: "acknowledgment-is-held-until-it-is-stored",
	},
	{
		name: "leaders-own-copy-counts-only-once-it-is-stored",
	},
	{
		name:    "early-append-does-not-outlive-its-term",
		test:    test{"internal/verify/sim", "TestAnEarlyAppendOfAnOldTermCommitsNothing"},
		symptom: `which it has never had`,
	},
	{
		name:    "acknowledgment-names-its-entry",
		test:    test{"internal/verify/sim", "TestAResumedLeaderAnswersNoCall"},
		symptom: `UNSAFE: equal logs`,
	},
	{
		name:    "proof-of-read-names-end-of-log",
		test:    test{"internal/verify/sim", "TestAResumedLeaderAnswersNoCall"},
		symptom: `UNSAFE`,
	},
	{
		name:    "proof-of-read-waits-for-what-its-witnesses-had",
		test:    test{"internal/verify/sim", "TestAResumedLeaderAnswersNoCall"},
		symptom: `UNSAFE`,
	},
	{
		name:    "rejoin-notices-a-forked-term",
		test:    test{"internal/verify/sim", "TestARejoinTakesTheCommittedBranchOfAForkedTerm"},
		symptom: `UNSAFE`,
	},
	{
		name:    "log-of-another-branch-reaches-no-snapshot",
		test:    test{"internal/verify/sim", "TestASnapshotNamesItsBranchOfAForkedTerm"},
		symptom: `UNSAFE`,
	},
	{
		name:    "snapshot-of-another-branch-replaces-the-log",
		test:    test{"internal/verify/sim", "TestASnapshotNamesItsBranchOfAForkedTerm"},
		symptom: `UNSAFE`,
	},
	{
		name:    "root-names-its-last-entry",
		test:    test{"internal/verify/sim", "TestASnapshotNamesItsBranchOfAForkedTerm"},
		symptom: `UNSAFE`,
	},
	{
		name:    "branch-is-given-up-only-if-majority-denies-it",
		test:    test{"internal/records", "TestSuspectsTakeTheBranchThatMayBeCommittedOrWait"},
		symptom: `the nodes say ""`,
	},
	{
		name:    "suspect-that-lacks-an-entry-does-not-deny-it",
		test:    test{"internal/records", "TestSuspectsTakeTheBranchThatMayBeCommittedOrWait"},
		symptom: `the nodes say ""`,
	},
	{
		name:    "refused-entries-hold-back-no-term",
		test:    test{"internal/verify/sim", "TestAMinorityRestartsBesideANearlyFullDisk"},
		symptom: `the full disk has stored no new term`,
	},
	{
		name:    "write-that-is-turned-away-is-owed",
		test:    test{"internal/verify/sim", "TestALeaderThatCanTakeNoSnapshotHandsOver"},
		symptom: `the same leader refuses writes`,
	},
	{
		name:    "fetch-does-not-excuse-a-stuck-snapshot",
		test:    test{"internal/verify/sim", "TestAReaderKeepsNoLeaderWhoseWritesAreStuck"},
		symptom: `the leader has not resigned`,
	},
	{
		name:    "shard-that-several-hosts-lose-is-not-their-fault",
		test:    test{"internal/keeper", "TestAShardThatSeveralHostsLoseIsNotHeldAgainstTheSecond"},
		symptom: `another has lost too`,
	},
	{
		name:    "keeper-abstains-until-it-hears-its-workers",
		test:    test{"internal/keeper", "TestAKeeperStaysBackThoughItIsNoLongerToldThatItIsDeaf"},
		symptom: `it has evicted`,
	},
	{
		name:    "keeper-whose-launches-get-nowhere-fills-no-host",
		test:    test{"internal/keeper", "TestAKeeperWhoseLaunchesAreLostStartsNoCrewOnItsOwnHost"},
		symptom: `it has evicted`,
	},
	{
		name:    "record-makes-room-only-if-majority-has-its-log",
		test:    test{"internal/verify/sim", "TestAnOldDiskKeepsItsRecordUntilAMajorityHasItsLog"},
		symptom: `UNSAFE`,
	},
	{
		name:    "vote-of-another-branch-does-not-count",
		test:    test{"internal/verify/sim", "TestTheLongerBranchOfAForkedTermWinsNoElection"},
		symptom: `UNSAFE`,
	},
	{
		name:    "append-is-compared-with-the-log",
		test:    test{"internal/verify/sim", "TestALaterLeaderMendsTheOtherBranchOfAForkedTerm"},
		symptom: `UNSAFE: equal logs`,
	},
	{
		name:    "reply-names-its-call",
		test:    test{"internal/groupclient", "TestAResumedGroupClientTakesNoAnswerToItsLaterSelf"},
		symptom: `another call's answer`,
	},
	{
		name: "frames-count-majority",
	},
	{
		name:    "round-clears-only-calls-that-came-before-it",
		test:    test{"internal/verify/sim", "TestARoundForOneRouteTellsNoTimeForALaterCallOnAnother"},
		symptom: `is stamped 29\S*s before it began`,
	},
	{
		name:    "only-later-message-asks-time-for-request",
		test:    test{"internal/node", "TestAnEchoFromBeforeARequestTellsNoTimeForIt"},
		symptom: `the request goes on`,
	},
	{
		name:  "entry-proves-only-earlier-reads",
		story: "old entry proves a later read",
	},
	{
		name:  "relayed-reply-names-its-own-group-client",
		story: "one follower relays for two group clients",
	},
	{
		name: "write-is-answered-only-once-it-is-committed",
	},
	{
		name: "key-is-taken-only-once-its-first-use-is-committed",
		code: []string{`
		case o.Status == state.Reused:
			l.member.reply(request, mail.Reply{Verdict: mail.Answered, Outcome: o})
			e.writes, e.outcomes = append(e.writes, heldWrite{request, o}), append(e.outcomes, o)`},
		story: "key taken by an entry that is never committed",
	},
	{
		name:  "leader-steps-down-before-it-looks-at-commit",
		story: "deposed by an append that overwrites",
	},
	{
		name: "leader-that-steps-down-sends-no-answer-without-its-quotation",
	},
	{
		name:  "failure-is-answered-only-after-commit",
		story: "deposed leader fails an acknowledged write",
	},
	{
		name:  "snapshot-holds-only-what-is-committed",
		story: "snapshot of an entry that is never committed",
	},
	{
		name: "each-snapshot-waits-for-its-own-commit",
	},
	{
		name:  "deposed-leader-drops-its-state",
		story: "deposed leader is elected again",
	},
	{
		name:  "heir-applies-only-what-is-committed",
		story: "heir has an entry that is never committed",
	},
	{
		name:  "heirs-replay-must-match-it-too",
		story: "heir runs a changed program",
	},
	{
		name:  "snapshot-remembers-its-version",
		story: "old program after an upgrade",
	},
	{
		name:  "new-leader-goes-on-at-logs-highest-version",
		story: "new leader in the middle of an upgrade",
	},
	{
		name:  "waiver-is-for-one-log",
		story: "waiver for an earlier log",
	},
	{
		name:  "waiver-lapses",
		story: "waiver lapses",
	},
	{
		name:  "gateways-clock-is-its-machines",
		story: "two wrong machines and a gateway on one",
	},
	{
		name:    "idle-group-logs-time-that-runs-on",
		test:    test{"internal/verify/sim", "TestAnIdleRouteKeepsTimeThatRanOnAcrossAReboot"},
		symptom: `a hold is held, and should be expired`,
	},
	{
		name:    "reads-of-tables-are-rationed",
		test:    test{"internal/verify/sim", "TestAColdLeaderKeepsSelling"},
		symptom: `new holds were held up|only \d+ new holds`,
		speed:   true,
	},
	{
		name:  "worker-remembers-what-its-record-held",
		story: "majority goes back under its workers",
	},
	{
		name:    "worker-mends-its-record-from-memory",
		test:    test{"internal/verify/sim", "TestStory/majority is mended from memory"},
		symptom: `waiting until all rejoin`,
	},
	{
		name:  "lost-record-is-given-saved-tail",
		story: "only followers remember",
	},
	{
		name:    "node-is-shown-as-well-only-once-its-rejoin-is-stored",
		test:    test{"internal/verify/sim", "TestANodeIsNotShownAsRefilledBeforeItsDiskIs"},
		symptom: `its disk has no record to trust`,
	},
	{
		name:    "node-is-not-shown-as-well-before-its-loss-is-stored",
		test:    test{"internal/verify/sim", "TestANodeIsNotShownAsRefilledBeforeItsMarkIsStored"},
		symptom: `its disk has no record to trust`,
	},
	{
		name:    "worker-that-is-needed-stays-if-its-shard-does-not-answer",
		test:    test{"internal/verify/sim", "TestNoWorkerMakesRoomJustAfterItsShardHasDied"},
		symptom: `UNSAFE: survival: .* is committed, and only`,
	},
	{
		name:  "worker-remembers-until-its-saved-tail-is-stored",
		story: "shards restart again before the saved tail",
	},
	{
		name:    "leader-answers-no-group-client-that-knows-of-entry-which-it-lacks",
		test:    test{"internal/verify/sim", "TestAGatewayThatKnowsOfALostWriteStopsTheRoute"},
		symptom: `UNSAFE: the gateway that saw the sailing open answers`,
	},
	{
		name:    "answer-waits-until-history-has-been-checked",
		test:    test{"internal/verify/sim", "TestALostWriteIsMissedBehindNoSnapshot"},
		symptom: `UNSAFE: the gateway that saw the sailing open answers`,
	},
	{
		name:    "entry-is-known-by-its-time-too",
		test:    test{"internal/verify/sim", "TestALostWriteIsMissedInNoTermThatIsWonAgain"},
		symptom: `UNSAFE: the gateway that saw the sailing open answers`,
	},
	{
		name:    "behind-trim-receipt-that-is-missing-is-loss",
		test:    test{"internal/verify/sim", "TestALostWriteIsSeenBehindATrim"},
		symptom: `the gateway that saw the sailing open is told of none`,
	},
	{
		name:    "leader-names-last-decision-in-its-snapshot",
		test:    test{"internal/verify/sim", "TestALostWriteIsSeenThoughItsLeaderBeganWithASnapshot"},
		symptom: `the gateway that saw the sailing open is told of none`,
	},
	{
		name:    "answers-wait-for-name-of-last-decision",
		test:    test{"internal/verify/sim", "TestAFirstAnswerNamesTheLastDecisionInASnapshot"},
		symptom: `the call is answered: true, and \d+ answers name no decision`,
	},
	{
		name:    "replaced-worker-says-what-it-knew",
		test:    test{"internal/verify/sim", "TestAPausedWorkerThatKnowsOfALostWriteStopsTheRoute"},
		symptom: `UNSAFE: the route goes on`,
	},
	{
		name:    "followers-of-such-leader-mark-their-records-as-lost",
		test:    test{"internal/verify/sim", "TestAGatewayThatKnowsOfALostWriteStopsTheRoute"},
		symptom: `node \d+ says ""`,
	},
	{
		name:    "leader-that-misses-its-majority-reads-terms",
		test:    test{"internal/verify/sim", "TestALeaderThatHearsNoPeerSoonStoresARejoinsTerm"},
		symptom: `the rejoins still wait for A`,
	},
	{
		name:    "record-names-table-that-its-node-missed",
		test:    test{"internal/verify/sim", "TestANodeDoesNotRejoinWithATableThatItHasMissed"},
		symptom: `A is trusted again`,
	},
	{
		name:  "lost-record-is-given-term-that-its-worker-remembers",
		story: "only a worker remembers the term",
	},
	{
		name:  "votes-are-confirmed",
		story: "term reused",
	},
	{
		name:  "votes-are-confirmed-whatever-led-to-term",
		story: "leapfrog",
	},
	{
		name: "votes-are-confirmed-only-once-majority-is-in",
		code: []string{`
			wal.Peek(r.record, vote.From, func(v wal.View, err error) {
				if err == nil && v.Epoch() == epoch && r.standing(vote.Term) {
					if r.ballot.votes[vote.From] = epoch; r.carries(r.ballot) {
						r.win(r.ballot)
					}
				}
			})`},
		story: "vote checked too soon",
	},
	{
		name:  "rolled-back-record-confirms-no-vote",
		story: "rolled-back voter",
	},
	{
		name:  "failed-read-confirms-no-vote",
		story: "epoch cannot be read",
	},
	{
		name:  "winners-own-vote-is-among-them",
		story: "winner is a zombie",
	},
	{
		name:  "followers-act-on-keepers-word",
		bound: "failover after a kill",
	},
	{
		name:  "followers-test-their-leader-on-nudge",
		bound: "failover after a pause",
	},
	{
		name:  "stalled-leader-hands-over",
		bound: "failover from a hung disk",
	},
	{
		name:    "retired-candidate-ends-its-election",
		test:    test{"internal/verify/sim", "TestACandidateThatIsRetiredWinsAndHandsOver"},
		symptom: `waiting until A leads`,
	},
	{
		name:    "new-worker-counts-its-shards-restart",
		test:    test{"internal/verify/sim", "TestANewWorkerCountsTheRestartOfItsShard"},
		symptom: `the term has gone from \d+ to \d+`,
	},
	{
		name:    "rejoin-that-waited-notices-another-restart",
		test:    test{"internal/verify/sim", "TestARestartWhileARejoinWaitsCostsNoElection"},
		symptom: `the term has gone from \d+ to \d+`,
	},
	{
		name:  "retiring-leader-hands-over",
		bound: "handover",
	},
	{
		name:  "retiring-leader-does-not-wait-long-for-heir",
		bound: "retirement with no heir",
	},
	{
		name:  "entries-are-paced",
		bound: "store calls for a crowd",
	},
	{
		name:  "zombies-rejections-are-not-answered",
		bound: "mail for two zombies",
	},
}

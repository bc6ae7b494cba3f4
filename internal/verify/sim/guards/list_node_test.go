package guards

import "github.com/ferrybook/mayfly/internal/verify/sim"

// The guards of elections, commits and claims.
var nodeGuards = []guard{
	{
		name: "claim before read",
		edits: []edit{
			{"internal/node/node.go", "type Node struct {\n", "type Node struct {\nearly *wal.Record\n"},
			{"internal/node/claim.go", "\ttry()\n\tn.cfg.Changed()", `
				early := &record.Access{Loop: life, Shards: n.cfg.Shards, Group: n.cfg.Group, Meter: &n.report.Meter}
				wal.Load(early, n.cfg.Self, func(r wal.Record, err error) {
					if n.early = nil; err == nil {
						n.early = &r
					}
					try()
				})`},
			{"internal/node/claim.go", "wal.Load(a, a.Self, func(r wal.Record, err error) {", `wal.Load(a, a.Self, func(r wal.Record, err error) {
				if n.early != nil && n.early.Boot == r.Boot {
					n.early.Incarnation = r.Incarnation
					r = *n.early
				}`},
		},
		story: "acknowledged between read and claim",
	},
	{
		name: "a vote is held until it is stored",
		edits: []edit{
			{"internal/node/replica/replica.go", "\t\twait = true\n", ""},
			{"internal/node/replica/replica.go", "wait = accepts(m) || head.Term < m.GetTerm()", "wait, _ = accepts(m), head"},
		},
		despite: []sim.Check{sim.StoredFirst},
		story:   "term never stored",
	},
	{
		name:  "an acknowledgment is held until it is stored",
		edits: []edit{{"internal/node/replica/replica.go", "wait = accepts(m) || head.Term < m.GetTerm()", "wait = head.Term < m.GetTerm()"}},
	},
	{
		name: "a leader's own copy counts only once it is stored",
		edits: []edit{{"internal/node/replica/replica.go", "wait = accepts(m) || head.Term < m.GetTerm()",
			"wait = accepts(m) && m.GetTo() != m.GetFrom() || head.Term < m.GetTerm()"}},
	},
	{
		name:  "an entry proves only earlier reads",
		edits: []edit{{"internal/node/leader.go", "l.readIndex.confirm(e.reads)", "l.readIndex.confirm(l.readIndex.arrived)"}},
		story: "old entry proves a later read",
	},
	{
		name: "a relayed reply names its own courier",
		edits: []edit{
			{"internal/node/node.go", "type Node struct {\n", "type Node struct {\nrelayFor string\n"},
			{"internal/node/relay.go", "\tm.reached(\"request relayed\")\n", "m.relayFor = r.Courier\n"},
			{"internal/node/relay.go", "courier := r.Courier", "courier := n.relayFor"},
		},
		story: "one follower relays for two couriers",
	},
	{
		name:  "a write is answered only once it is committed",
		edits: []edit{{"internal/node/apply.go", "a.uncommitted[0].logIndex <= commit {", "a.uncommitted[0].logIndex <= commit+1 {"}},
	},
	{
		name: "a key is taken only once its first use is committed",
		edits: []edit{{"internal/node/leader.go", "\t\tcase o.Status == state.Failed:\n", `case o.Status == state.Reused:
			l.member.reply(request, mail.Reply{Verdict: mail.Answered, Outcome: o})
			e.writes, e.outcomes = append(e.writes, heldWrite{request, o}), append(e.outcomes, o)
			case o.Status == state.Failed:
			`}},
		story: "key taken by an entry that is never committed",
	},
	{
		name: "a leader steps down before it looks at the commit",
		edits: []edit{{"internal/node/member.go", "statusChanged(was replica.Status) {\n", `statusChanged(was replica.Status) {
			if m.leader != nil && !m.applier.broken {
				m.applier.releaseCommitted()
			}
			`}},
		story: "deposed by an append that overwrites",
	},
	{
		name:  "a leader that steps down sends no answer without its quotation",
		edits: []edit{{"internal/node/leader.go", "l.hearsay.held) {\n", "l.hearsay.held) {\nm.reply(w.request, mail.Reply{Verdict: mail.Answered, Outcome: w.outcome})\n"}},
	},
	{
		name:  "a failure is answered only after a commit",
		edits: []edit{{"internal/node/leader.go", "case o.Status == state.Overloaded:", "case o.Status == state.Overloaded, o.Status == state.Failed:"}},
		story: "deposed leader fails an acknowledged write",
	},
	{
		name:  "a snapshot holds only what is committed",
		edits: []edit{{"internal/node/apply.go", " && a.roots[0].LogIndex <= commit {", " {"}},
		story: "snapshot of an entry that is never committed",
	},
	{
		name:  "each snapshot waits for its own commit",
		edits: []edit{{"internal/node/apply.go", "a.log.SetRoot(a.roots[0])\n\t\ta.roots = a.roots[1:]", "a.log.SetRoot(a.roots[len(a.roots)-1])\na.roots = nil"}},
	},
	{
		name:  "a deposed leader drops its state",
		edits: []edit{{"internal/node/leader.go", "\tm.closeApplier()\n", "m.applier.uncommitted, m.applier.roots, m.applier.askedAt = nil, nil, m.now()+20*time.Second\n"}},
		story: "deposed leader is elected again",
	},
	{
		name:  "an heir applies only what is committed",
		edits: []edit{{"internal/node/apply.go", "end := a.replica.Commit\n", "end := a.log.Head().Last\n"}},
		story: "heir has an entry that is never committed",
	},
	{
		name:  "an heir's replay must match it too",
		edits: []edit{{"internal/node/apply.go", "end := a.replica.Commit\n", "end := a.replica.Commit\nif a.leader == nil {\na.state.AcceptDivergence(end)\n}\n"}},
		story: "heir runs a changed program",
	},
	{
		name:  "a snapshot remembers its version",
		edits: []edit{{"internal/node/eligibility.go", "max(head.Root.Version, e.m.cfg.Group.Version)", "e.m.cfg.Group.Version"}},
		story: "old program after an upgrade",
	},
	{
		name:  "a new leader goes on at the log's highest version",
		edits: []edit{{"internal/node/leader.go", "_, l.version = m.eligibility.versions()", "l.version, _ = m.eligibility.versions()"}},
		story: "new leader in the middle of an upgrade",
	},
	{
		name: "a waiver is for one log",
		edits: []edit{
			{"internal/node/eligibility.go", "logIndex != e.lastStamped() || logIndex == e.accepted {", "logIndex > e.lastStamped() || e.lastStamped() == e.accepted {"},
			{"internal/node/eligibility.go", "e.accepted, e.backoff, e.retryAt = logIndex, 0, 0", "e.accepted, e.backoff, e.retryAt = e.lastStamped(), 0, 0"},
		},
		story: "waiver for an earlier log",
	},
	{
		name:  "a waiver lapses",
		edits: []edit{{"internal/node/eligibility.go", "if e.accepted != e.lastStamped() {", "if false {"}},
		story: "waiver lapses",
	},
	{
		name:  "a gateway's clock is its machine's",
		edits: []edit{{"internal/node/member.go", "overhear(r.Wall, r.Host)", "overhear(r.Wall, 0)"}},
		story: "two wrong machines and a gateway on one",
	},
	{
		name:  "the index leaps after a restore",
		edits: []edit{{"internal/node/floor.go", "max(l.term, uint64(l.node.cfg.Restored))", "l.term"}},
		test:  test{"internal/verify/sim", "TestSeedsWhoseIndexesLeap"},
	},
	{
		name:  "an idle group logs time that runs on",
		edits: []edit{{"internal/node/leader.go", "l.keepTimeLogged()", ""}},
		test:  test{"internal/verify/sim", "TestHoldsEndAfterLoggedTimeHasBeenDraggedAhead"},
	},
	{
		name:  "reads of tables are rationed",
		edits: []edit{{"internal/node/claim.go", "Scheduler: n.cfg.Scheduler,", ""}},
		test:  test{"internal/verify/sim", "TestAColdLeaderKeepsSelling"},
		speed: true,
	},
	{
		name:  "a worker remembers what its record held",
		edits: []edit{{"internal/node/claim.go", "n.checkAgainstMemory(r)", ""}},
		story: "majority goes back under its workers",
	},
	{
		name:  "a worker mends its record from memory",
		edits: []edit{{"internal/node/claim.go", "case n.log.Mend(n.had):", "case false:"}},
		test:  test{"internal/verify/sim", "TestStory/majority is mended from memory"},
	},
	{
		name:  "a lost record is given a memo",
		edits: []edit{{"internal/node/claim.go", "n.log.Remember(n.had, r.Memos)", ""}},
		story: "only followers remember",
	},
	{
		name:  "a node is shown as well only once its rejoin is stored",
		edits: []edit{{"internal/node/node.go", "if n.refilling {", "if false {"}},
		test:  test{"internal/verify/sim", "TestANodeIsNotShownAsRefilledBeforeItsDiskIs"},
	},
	{
		name:  "even if its mark of the loss is not stored either",
		edits: []edit{{"internal/node/claim.go", "stored.Joined != n.log.Head().Joined", "stored.Lost()"}},
		test:  test{"internal/verify/sim", "TestANodeIsNotShownAsRefilledBeforeItsMarkIsStored"},
	},
	{
		name:  "a worker that is needed stays if its shard does not answer",
		edits: []edit{{"internal/node/node.go", "err == nil && stored >= due", "stored >= due"}},
		test:  test{"internal/verify/sim", "TestNoWorkerMakesRoomJustAfterItsShardHasDied"},
	},
	{
		name:  "a worker remembers until its memo is stored",
		edits: []edit{{"internal/node/claim.go", "case r.Lost():", "case r.Lost():\ndefer func() { n.had = n.had.WithoutLog() }()"}},
		story: "shards restart again before the memo",
	},
	{
		name:  "a leader answers no courier that knows of an entry which it lacks",
		edits: []edit{{"internal/node/hearsay.go", "lacks, ok := h.lacks(p)", "lacks, ok := false, true"}},
		test:  test{"internal/verify/sim", "TestAGatewayThatKnowsOfALostWriteStopsTheRoute"},
	},
	{
		name:  "an answer waits until the history has been checked",
		edits: []edit{{"internal/node/leader.go", "o.Status != state.Overloaded && !l.hearsay.admits(request.Committed)", "false"}},
		test:  test{"internal/verify/sim", "TestALostWriteIsMissedBehindNoSnapshot"},
	},
	{
		name:  "an entry is known by its time too",
		edits: []edit{{"internal/node/hearsay.go", "case p.At == 0, h.found[p],", "case true,"}},
		test:  test{"internal/verify/sim", "TestALostWriteIsMissedInNoTermThatIsWonAgain"},
	},
	{
		name:  "behind a trim, a receipt that is missing is a loss",
		edits: []edit{{"internal/node/hearsay.go", `ok && !lacks && p.ID != ""`, "false"}},
		test:  test{"internal/verify/sim", "TestALostWriteIsSeenBehindATrim"},
	},
	{
		name:  "a leader names the last decision in its snapshot",
		edits: []edit{{"internal/node/hearsay.go", "return a.state.Name(w)", "return w, true"}},
		test:  test{"internal/verify/sim", "TestALostWriteIsSeenThoughItsLeaderBeganWithASnapshot"},
	},
	{
		name:  "its answers wait for that name",
		edits: []edit{{"internal/node/hearsay.go", "l.written(); !named {", "l.written(); !named && false {"}},
		test:  test{"internal/verify/sim", "TestAFirstAnswerNamesTheLastDecisionInASnapshot"},
	},
	{
		name:  "a replaced worker says what it knew",
		edits: []edit{{"internal/node/hearsay.go", "if n.knew.LogIndex == 0 {", "if true {"}},
		test:  test{"internal/verify/sim", "TestAPausedWorkerThatKnowsOfALostWriteStopsTheRoute"},
	},
	{
		name:  "the followers of such a leader mark their records as lost",
		edits: []edit{{"internal/node/member.go", "m.markBehind()", ""}},
		test:  test{"internal/verify/sim", "TestAGatewayThatKnowsOfALostWriteStopsTheRoute"},
	},
	{
		name:  "a leader that misses its majority reads the terms",
		edits: []edit{{"internal/node/leader.go", "if !l.quorumActive(health.Silence) {", "if false {"}},
		test:  test{"internal/verify/sim", "TestALeaderThatHearsNoPeerSoonStoresARejoinsTerm"},
	},
	{
		name:  "a leap of the term is not taken from a letter",
		edits: []edit{{"internal/node/era.go", "term <= m.replica.Term+maxTermLeap", "true"}},
		story: "acceptance begins no era",
	},
	{
		name:  "a letter from another era is dropped",
		edits: []edit{{"internal/node/era.go", "if !p.HasEra || era == m.era {", "if true {"}},
		test:  test{"internal/verify/sim", "TestAnOldDiskBringsARouteNearAPausedLeadersTerm"},
	},
	{
		name:  "an era is stored before it is named",
		edits: []edit{{"internal/node/era.go", "m.log.SetEra(v.Era)", "m.log.SetEra(v.Era)\nm.era = v.Era"}},
		story: "forgotten leader reads the era",
	},
	{
		name:  "a record names the table that its node missed",
		edits: []edit{{"internal/node/claim.go", "n.log.Blame(lost.Table)", ""}},
		test:  test{"internal/verify/sim", "TestATableThatTheNodesHaveMissedIsSearchedFirst"},
	},
	{
		name:  "a lost record is given the term that its worker remembers",
		edits: []edit{{"internal/node/claim.go", "n.log.SetVote(n.had.Term(), 0)", ""}},
		story: "leader with no entry from before an accepted loss",
	},
	{
		name:  "votes are confirmed",
		edits: []edit{{"internal/node/replica/ballot.go", "r.confirm(r.ballot)", "r.win(r.ballot)"}},
		story: "term reused",
	},
	{
		name:  "votes are confirmed, whatever led to the term",
		edits: []edit{{"internal/node/replica/ballot.go", "r.confirm(r.ballot)", "r.win(r.ballot)"}},
		story: "leapfrog",
	},
	{
		name: "votes are confirmed only once a majority is in",
		edits: []edit{{"internal/node/replica/ballot.go", "\tr.ballot.votes[vote.GetFrom()] = epoch\n", `
			wal.Peek(r.cfg.Record, group.Node(vote.GetFrom()), func(v wal.View, err error) {
				if err == nil && v.Epoch() == epoch && r.standing(vote.GetTerm()) {
					if r.ballot.votes[vote.GetFrom()] = epoch; r.carries(r.ballot) {
						r.win(r.ballot)
					}
				}
			})
			`}},
		story: "vote checked too soon",
	},
	{
		name:  "a rolled-back record confirms no vote",
		edits: []edit{{"internal/node/replica/ballot.go", "v.Epoch() != b.votes[n]", "v.Joined != b.votes[n]"}},
		story: "rolled-back voter",
	},
	{
		name:  "a failed read confirms no vote",
		edits: []edit{{"internal/node/replica/ballot.go", "if err != nil || v.Epoch() != b.votes[n] ||", "if err == nil && v.Epoch() != b.votes[n] ||"}},
		story: "epoch cannot be read",
	},
	{
		name:  "the winner's own vote is among them",
		edits: []edit{{"internal/node/replica/ballot.go", " && b.votes[r.cfg.Record.Self] != 0", ""}},
		story: "winner is a zombie",
	},
	{
		name:  "followers act on the keeper's word",
		edits: []edit{{"internal/node/node.go", "n.member.election.gone(other)", ""}},
		bound: "failover after a kill",
	},
	{
		name:  "followers test their leader on a nudge",
		edits: []edit{{"internal/node/member.go", "\t\t\tm.election.probeLeader()\n", ""}},
		bound: "failover after a pause",
	},
	{
		name:  "a stalled leader hands over",
		edits: []edit{{"internal/node/leader.go", "if l.node.stalled() && l.handover == nil {", "if false {"}},
		bound: "failover from a hung disk",
	},
	{
		name:  "a retired candidate ends its election",
		edits: []edit{{"internal/node/handover.go", "m.replica.Role != raft.StateCandidate ||", "raft.None == 0 ||"}},
		test:  test{"internal/verify/sim", "TestACandidateThatIsRetiredWinsAndHandsOver"},
	},
	{
		name:  "a new worker counts its shard's restart",
		edits: []edit{{"internal/node/claim.go", "if n.restarted == 0 && head.Joined != wal.Provisioned {", "if false {"}},
		test:  test{"internal/verify/sim", "TestANewWorkerCountsTheRestartOfItsShard"},
	},
	{
		name:  "a retiring leader hands over",
		edits: []edit{{"internal/node/handover.go", "if m.leader == nil && m.replica.Role != raft.StateCandidate || m.cfg.Group.Size() == 1 || m.stalled() {", "if _ = raft.None; true {"}},
		bound: "handover",
	},
	{
		name:  "a retiring leader does not wait long for an heir",
		edits: []edit{{"internal/node/handover.go", "return health.Handover(m.StoreLatency())", "return 10 * health.Handover(m.StoreLatency())"}},
		bound: "retirement with no heir",
	},
	{
		name:  "entries are paced",
		edits: []edit{{"internal/node/leader.go", "l.pace = l.paceAfter(len(e.writes))", "l.pace = 0"}},
		bound: "store calls for a crowd",
	},
	{
		name:  "a zombie's rejections are not answered",
		edits: []edit{{"internal/node/replica/replica.go", "if m.GetReject() && m.GetTerm() == r.Term && m.GetIndex() <= r.matched(m.GetFrom()) {", "if false {"}},
		bound: "mail for two zombies",
	},
}

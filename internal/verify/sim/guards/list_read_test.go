package guards

// The guards of reads and the following of the history.
var readGuards = []guard{
	{
		name: "the read proof, against a majority of heartbeats",
		edits: []edit{{"internal/node/readindex.go", "\tupto := ri.cover()\n", `upto := ri.cover()
			began := l.now()
			l.replica.Heartbeat()
			l.job.Loop.After(4*time.Millisecond, func() {
				if l.quorumActive(l.now() - began) {
					ri.confirm(upto)
					ri.answer()
				}
			})
			if ri.timer.Reset(confirmRepeat); upto > 0 {
				return
			}
			`}},
		story: "zombies confirm a read",
	},
	{
		name:  "a suspect record proves no read",
		edits: []edit{{"internal/node/readindex.go", "case err != nil || !v.Trusted():", "case err != nil:"}},
		story: "wiped record confirms a read",
	},
	{
		name:  "a rolled-back record proves no read",
		edits: []edit{{"internal/node/readindex.go", "case err != nil || !v.Trusted():", "case err != nil || v.Joined == 0:"}},
		story: "rolled-back record confirms a read",
	},
	{
		name:  "a later term refutes a read, with or without a vote",
		edits: []edit{{"internal/node/readindex.go", "case v.Term > l.term:", "case v.Term > l.term && v.Vote != 0:"}},
		story: "later term with no vote confirms a read",
	},
	{
		name:  "stored terms prove only earlier reads",
		edits: []edit{{"internal/node/readindex.go", "ri.confirm(upto)\n", "ri.confirm(max(upto, ri.arrived))\n"}},
		story: "old terms prove a later read",
	},
	{
		name:  "a leader counts once towards a read",
		edits: []edit{{"internal/node/readindex.go", "waiting, agreed := g.Size(), 0", "waiting, agreed := g.Size(), min(1, g.Size()-1)"}},
		story: "wiped record confirms a read",
	},
	{
		name:  "a new leader applies before it reads",
		edits: []edit{{"internal/node/readindex.go", "need: l.termStart", "need: l.replica.Commit"}},
	},
	{
		name:  "a follower's page waits for a confirmation, though it lists something",
		edits: []edit{{"internal/node/tail.go", "return w.Verb == mail.Tail ||", "return w.next <= l.applier.state.Index() ||"}},
		test:  test{"internal/verify/sim", "TestADeposedLeaderGivesNoShortPage"},
	},
	{
		name:  "an entry confirms only earlier followers",
		edits: []edit{{"internal/node/tail.go", "l.replica.Commit >= w.logIndex", "l.replica.Commit >= w.logIndex-1"}},
		test:  test{"internal/verify/sim", "TestADeposedLeaderGivesNoShortPage"},
	},
	{
		name:  "stored terms confirm only earlier followers",
		edits: []edit{{"internal/node/tail.go", "read: l.readIndex.arrived + 1", "read: l.readIndex.arrived"}},
		test:  test{"internal/verify/sim", "TestADeposedLeaderGivesNoShortPage"},
	},
	{
		name:  "a follower sees only what is committed",
		edits: []edit{{"internal/node/tail.go", "l.applier.committedIndex()", "l.applier.state.Index()"}},
	},
	{
		name:  "a new leader replays before it lists",
		edits: []edit{{"internal/node/tail.go", "if !l.replayed || !t.confirmed(w)", "if l.applier.state.Index() == 0 || !t.confirmed(w)"}},
	},
	{
		name:  "a read shows only what is committed",
		edits: []edit{{"internal/node/readindex.go", " || q.logIndex > l.replica.Commit {", " {"}},
		story: "read sees an entry that is never committed",
	},
	{
		name: "a read waits for the entries that it saw, however late",
		edits: []edit{
			{"internal/node/readindex.go", "\tq.number = ri.number()\n", "q.number, q.logIndex = ri.number(), ri.leader.log.Head().Last\n"},
			{"internal/node/readindex.go", "q.outcome, q.logIndex = o, s.LogIndex()", "q.outcome, q.logIndex = o, max(q.logIndex, q.need)"},
		},
	},
	{
		name:  "a read shows a retirement only once it is committed",
		edits: []edit{{"internal/node/readindex.go", "if o.Status == state.Overloaded {", "if o.Status == state.Overloaded || o.Status == state.Retired {"}},
		story: "read sees a retirement that is never committed",
	},
	{
		name:  "a record that is a leap behind proves no read",
		edits: []edit{{"internal/node/readindex.go", "v.Term+maxTermLeap < l.term", "false"}},
		story: "acceptance begins no era before a read",
	},
	{
		name:  "a record of another era proves no read",
		edits: []edit{{"internal/node/readindex.go", "case v.Era != l.member.era:", "case false:"}},
		story: "old disk and a forgotten leader's read",
	},
}

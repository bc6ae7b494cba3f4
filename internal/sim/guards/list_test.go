package guards

import "github.com/ferrybook/mayfly/internal/sim"

const (
	fence   = "store/rules.go"
	replica = "internal/replica/replica.go"
	ballot  = "internal/replica/ballot.go"
	rejoin  = "internal/rejoin/rejoin.go"
	node    = "internal/node/node.go"
	claim   = "internal/node/claim.go"
	read    = "internal/node/read.go"
)

var guards = []guard{
	// The store.
	{
		name:    "the fence",
		edits:   []edit{{fence, "case c.Incarnation != f.Incarnation || c.Incarnation == 0:", "case false:"}},
		despite: []sim.Check{sim.NewestWriter},
	},
	{
		name:    "a restart fences every claim",
		edits:   []edit{{fence, "case c.Boot != boot:", "case false:"}},
		despite: []sim.Check{sim.NewestWriter},
	},
	{
		name:    "two bids never win one incarnation",
		edits:   []edit{{fence, "(next == f && b.Incarnation > 0)", "b.Incarnation == f.Incarnation"}},
		despite: []sim.Check{sim.NewestWriter},
	},
	{
		name: "claim before read",
		edits: []edit{
			{node, "\tstopped bool\n", "\tstopped bool\nearly *wal.Record\n"},
			{claim, "\ttry()\n\tn.cfg.Changed()", `
				early := &record.Access{Loop: life, Shards: n.cfg.Shards, Group: n.cfg.Group, Meter: &n.report.Meter}
				wal.Load(early, n.cfg.Self, func(r wal.Record, err error) {
					if n.early = nil; err == nil {
						n.early = &r
					}
					try()
				})`},
			{claim, "wal.Load(a, a.Self, func(r wal.Record, err error) {", `wal.Load(a, a.Self, func(r wal.Record, err error) {
				if n.early != nil && n.early.Boot == r.Boot {
					n.early.Incarnation = r.Incarnation
					r = *n.early
				}`},
		},
		story: "acknowledged between read and claim",
	},
	{
		name: "checksums",
		edits: []edit{{"internal/codec/codec.go",
			"if n < 1 || binary.BigEndian.Uint32(sealed[n:]) != checksum(name, sealed[:n]) {",
			"if n < 1 || name == nil && binary.BigEndian.Uint32(sealed[n:]) != checksum(name, sealed[:n]) {"}},
	},

	// Raft.
	{
		name: "a vote is held until it is stored",
		edits: []edit{
			{replica, "\t\twait = true\n", ""},
			{replica, "wait = accepts(m) || head.Term < m.GetTerm()", "wait, _ = accepts(m), head"},
		},
		despite: []sim.Check{sim.StoredFirst},
		story:   "term never stored",
	},
	{
		name:  "an acknowledgment is held until it is stored",
		edits: []edit{{replica, "wait = accepts(m) || head.Term < m.GetTerm()", "wait = head.Term < m.GetTerm()"}},
	},
	{
		name:  "a new worker remembers its vote",
		edits: []edit{{"internal/wal/log.go", "l := &Log{head: r.Head}", "r.Vote = 0\nl := &Log{head: r.Head}"}},
	},
	{
		name:  "a value carries all that is unconfirmed",
		edits: []edit{{"internal/wal/writer.go", "for _, earlier := range w.issued {", "for _, earlier := range w.issued[len(w.issued)-1:] {"}},
	},

	// Reads.
	{
		name: "the read proof, against a majority of heartbeats",
		edits: []edit{{read, "\tupto := rd.cover()\n", `upto := rd.cover()
			began := r.now()
			r.replica.Heartbeat()
			r.job.Loop.After(4*time.Millisecond, func() {
				if r.inTouch(r.now() - began) {
					rd.prove(upto)
					rd.answer()
				}
			})
			if rd.timer.Reset(proofRepeat); upto > 0 {
				return
			}
			`}},
		story: "zombies confirm a read",
	},
	{
		name:  "a suspect record proves no read",
		edits: []edit{{read, "case err != nil || !v.Trusted():", "case err != nil:"}},
		story: "wiped record confirms a read",
	},
	{
		name:  "a new leader applies before it reads",
		edits: []edit{{read, "need: max(r.replica.Commit, r.opened)", "need: r.replica.Commit"}},
	},

	// The state.
	{
		name: "refusals are remembered",
		edits: []edit{
			{"internal/state/tx.go", "\tretiring bool\n", "\tretiring bool\nwrote bool\n"},
			{"internal/state/tx.go", "func (t *tx) mustWrite() {", "func (t *tx) mustWrite() {\nt.wrote = true"},
			{"internal/state/tx.go", "\t} else {\n\t\tt.txn.Put(t.receiptKey(", "} else if t.wrote {\nt.txn.Put(t.receiptKey("},
		},
	},
	{
		name: "request IDs outlive a snapshot",
		edits: []edit{{"internal/snapshot/checkpoint.go", "; !dead.covers(r.key) {",
			"; !dead.covers(r.key) && (isTombstone(r.key) || r.key[len(familyOf(r.key))] != 'r') {"}},
	},
	{
		name:  "logged time is the majority's",
		edits: []edit{{"internal/node/clock.go", "return t, true", "return c.loop.Wall(), true"}},
	},

	// Garbage.
	{
		name:    "a paused worker's deletes are fenced",
		edits:   []edit{{"internal/sim/shard.go", "\tif err == nil {\n\t\terr = fence.Admit(", "if err == nil && len(c.batch.Deletes) == 0 {\nerr = fence.Admit("}},
		despite: []sim.Check{sim.NewestWriter},
		story:   "zombie collects garbage",
	},
	{
		name:  "tables are kept until a newer root is stored",
		edits: []edit{{"internal/snapshot/shelf.go", "stored, ripe := s.editions[0].number, false", "stored, ripe := s.latest, false"}},
	},
	{
		name:  "the log is trimmed only behind a stored root",
		edits: []edit{{"internal/wal/writer.go", "head := w.confirmed.head\n", "head := w.log.head\n"}},
	},

	// Rejoining.
	{
		name:    "a restarted record is suspect",
		edits:   []edit{{"internal/wal/value.go", "Epoch(uint64(boot) ^ s.Repair)", "Epoch(2 ^ s.Repair)"}},
		despite: []sim.Check{sim.OneVote},
	},
	{
		name:  "witnesses are trusted, or all",
		edits: []edit{{rejoin, "if v.Boot != 0 && v.Trusted() {", "if v.Boot != 0 {"}, {rejoin, "(vs[n].Trusted() || !r.trustedMajority(vs))", "true"}},
		story: "suspects as witnesses",
	},
	{
		name:  "a rejoin raises the term",
		edits: []edit{{rejoin, "r.first, r.target = vs, term+1", "r.first, r.target = vs, term"}},
		story: "acknowledgment forgotten",
	},
	{
		name:  "a rejoin waits for that term",
		edits: []edit{{rejoin, "case v.Term < r.target:", "case false:"}},
		story: "acknowledgment forgotten",
	},
	{
		name: "a rejoin reads the logs after that",
		edits: []edit{{rejoin, "\tbest, term := r.best(vs)\n\tswitch {", `_, term := r.best(vs)
			best, _ := r.best(r.first)
			switch {`}},
		story: "acknowledgment forgotten",
	},
	{
		name:  "a rejoin copies the best log",
		edits: []edit{{rejoin, "r.Log.Reset(loaded.Root, loaded.Entries)", ""}},
	},
	{
		name:  "suspects witness only in unchanged epochs",
		edits: []edit{{rejoin, "if !r.trustedMajority(vs) && !r.sameEpochs(vs) {", "if false {"}},
		story: "three rollbacks in turn",
	},
	{
		name:  "votes are confirmed",
		edits: []edit{{ballot, "r.confirm(r.ballot)", "r.win(r.ballot)"}},
		story: "term reused",
	},
	{
		name:  "votes are confirmed, whatever led to the term",
		edits: []edit{{ballot, "r.confirm(r.ballot)", "r.win(r.ballot)"}},
		story: "leapfrog",
	},
	{
		name: "votes are confirmed only once a majority is in",
		edits: []edit{{ballot, "\tr.ballot.votes[vote.GetFrom()] = epoch\n", `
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
		name:  "the winner's own vote is among them",
		edits: []edit{{ballot, " && b.votes[r.cfg.Record.Self] != 0", ""}},
		story: "winner is a zombie",
	},
}

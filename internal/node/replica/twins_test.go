package replica

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

var oracleSeeds = flag.Uint64("oracle.seeds", 600, "how many histories to compare with etcd's Raft")

// Replicas are called as a node calls them, and by nothing that is not exported. They have real logs on a slow store,
// and their letters are encoded, lost, repeated and late. In the last third of the histories, zombies go on. After each input, a replica and its oracle must
// agree on role, term, vote, leader, log, commit index, what each follower has, and all that they send.
func TestRaftAgreesWithEtcds(t *testing.T) {
	seeds := *oracleSeeds
	if testing.Short() {
		seeds = 60
	}
	seen := map[string]int{}
	for seed := range seeds + seeds/2 {
		h := newHistory(t, seed, seen)
		h.haunted = seed >= seeds
		for range 2000 {
			h.act()
		}
		h.settle()
	}
	for _, what := range []string{
		"elections", "commits", "handovers", "resignations", "restarts", "restarts that lose entries", "entries replaced", "appends that are full",
		"snapshots that replace a log", "snapshots within a log", "letters two terms late", "early appends", "early appends of a past term",
		"letters to zombies",
	} {
		if t.Logf("%8d %s", seen[what], what); seen[what] == 0 {
			t.Errorf("no history had %s", what)
		}
	}
}

// A history is one group's run.
type history struct {
	t     *testing.T
	seed  uint64
	steps int
	dice  *rand.Rand
	seen  map[string]int

	group      group.Group
	disk       *memstore.Store
	twins      []*twin
	haunted    bool
	zombies    [group.MaxNodes + 1]*twin // if so, each node's last incarnation but one, whose store no longer answers
	post, late [][]byte
	cutOff     group.Node
	chosen     map[uint64]string // by log index
}

// A twin is one incarnation of a node, and its oracle.
type twin struct {
	store.Shards
	*Replica
	h      *history
	node   group.Node
	wal    *wal.Log
	loop   *loop.Loop
	oracle *oracle

	calls      []func() // to the store, under way
	sent       []mail.Raft
	reader     mail.Reader
	leaderRoot state.Root
}

func newHistory(t *testing.T, seed uint64, seen map[string]int) *history {
	h := &history{t: t, seed: seed, seen: seen, dice: rand.New(rand.NewPCG(seed, 0)), disk: memstore.New(), chosen: map[uint64]string{}}
	h.group = group.Group{ID: 1, Name: "g", Shards: make([]int, []int{3, 5, 3, 5, 3, 5, 1}[seed%7])}
	for _, n := range h.group.Nodes() {
		h.twins = append(h.twins, h.start(n))
	}
	return h
}

func (h *history) fail(format string, args ...any) {
	h.t.Fatalf("seed %d, step %d: %s", h.seed, h.steps, fmt.Sprintf(format, args...))
}

func (h *history) count(what string, happened bool) {
	if happened {
		h.seen[what]++
	}
}

// start claims a node's record, and loads it.
func (h *history) start(n group.Node) *twin {
	w := &twin{h: h, node: n, loop: loop.New(h.seed)}
	page, err := h.disk.Read(context.Background(), store.Counter(h.group.Partition(n)))
	check(err)
	claim, err := h.disk.Claim(context.Background(), store.Bid{Partition: h.group.Partition(n), Incarnation: page.Incarnation + 1, Token: h.dice.Uint64() | 1})
	check(err)
	a := &record.Access{Loop: w.loop, Logger: slog.New(slog.DiscardHandler), Shards: w, Group: h.group, Self: n, Claim: claim, Meter: new(mail.Meter)}
	wal.Load(a, n, func(r wal.Record, err error) {
		check(err)
		w.wal, w.oracle = wal.Open(a, r, func() { w.Stored() }), newOracle(h.group, n, r)
		w.Replica = new(Replica).Init(Config{Record: a, Log: w.wal, Owner: w})
		if !r.Trusted() {
			w.wal.Join(r.Epoch(), 0)
		}
	})
	for len(w.calls) > 0 {
		w.loop.Turn(0, 0, w.takeCall(0))
	}
	return w
}

func (w *twin) Write(_ int, c store.Claim, b store.Batch, done func(error)) {
	w.calls = append(w.calls, func() { done(w.h.disk.Write(context.Background(), c, b)) })
}

func (w *twin) Read(_ int, q store.Query, done func(store.Page, error)) {
	w.calls = append(w.calls, func() { done(w.h.disk.Read(context.Background(), q)) })
}

func (w *twin) takeCall(i int) func() {
	call := w.calls[i]
	w.calls = slices.Delete(w.calls, i, i+1)
	return call
}

func (w *twin) Changed(Status) {}
func (w *twin) Forgot() {
	w.h.fail("node %d differs: it is told of an entry that it never sent", w.node)
}

func (w *twin) Send(m mail.Raft) {
	_, stored := w.wal.Stored()
	switch {
	case m.Type == mail.MsgPreVote, m.Type == mail.MsgPreVoteResp:
	case stored.Term < m.Term,
		stored.Term == m.Term && m.Accepts() && stored.Last < m.Index,
		stored.Term == m.Term && m.Accepts() && w.knows(m.Index) && stored.LastTerm < w.wal.Term(m.Index), // it has others in their place
		stored.Term == m.Term && m.Grants() && stored.Vote != m.To,
		stored.Term == m.Term && m.Type == mail.MsgVote && stored.Vote != m.From:
		w.h.fail("node %d sends %s, and has stored only %+v", w.node, describe(m), stored)
	}
	w.sent = append(w.sent, *m.Copy())
	head := w.wal.Head()
	w.h.post = append(w.h.post, mail.Encode(&mail.Peer{Group: 1, From: w.node, Raft: &m, Sum: w.Sum(&m), Epoch: uint64(head.Joined), Root: head.Root}))
	w.h.count("appends that are full", m.Type == mail.MsgApp && len(m.Entries) > 0 && m.Index+uint64(len(m.Entries)) < head.Last)
}

func describe(m mail.Raft) string {
	entries := len(m.Entries)
	m.Entries = nil
	return fmt.Sprintf("%+v with %d entries", m, entries)
}

// both gives an input to the replica and to its oracle, some time after the last, and compares them.
func (w *twin) both(after time.Duration, ours, theirs func()) {
	h, o, was := w.h, w.oracle, w.Status
	h.steps++
	w.loop.Turn(w.loop.Now()+after, 0, ours)
	theirs()
	o.drain()
	if after > 0 && len(w.early) == 0 {
		h.seen["early appends of a past term"] += o.letIn(true)
	}
	if w.Role == Leader && was.Role != Leader {
		h.count("elections", true)
		o.countVotes()
	}
	version, stored := w.wal.Stored()
	o.stored(stored)

	head, first := w.wal.Head(), w.wal.First()
	last, _ := o.end()
	if w.Status != o.status() || head.Term != w.Term || uint64(head.Vote) != o.BasicStatus().GetVote() {
		h.fail("node %d differs: it is %+v with a vote for %d, and etcd's is %+v", w.node, w.Status, head.Vote, o.BasicStatus())
	}
	if head.Last != last || !o.holds(first-1, w.wal.Term(first-1), w.wal.From(first)) {
		h.fail("node %d differs: its log ends at %d, and is not etcd's, which ends at %d", w.node, head.Last, last)
	}
	for n, p := range o.Status().Progress {
		if ours := w.Match(group.Node(n)); ours != p.Match && n != uint64(w.node) { // etcd's begins with its own whole log
			h.fail("node %d differs: it takes node %d to have %d entries, and etcd's %d", w.node, n, ours, p.Match)
		}
	}
	for _, m := range w.sent {
		if !o.allows(m) {
			h.fail("node %d differs: it sends %s, and etcd's %+v", w.node, describe(m), o.owed)
		}
	}
	if w.sent = nil; version == w.wal.Version() && len(o.unpaid()) > 0 {
		h.fail("node %d differs: it does not send %+v", w.node, o.unpaid())
	}
	for at := max(was.Commit+1, first); at <= w.Commit; at++ {
		is := fmt.Sprint(w.wal.Term(at), w.wal.Sum(at))
		if earlier, ok := h.chosen[at]; ok && earlier != is {
			h.fail("node %d commits another entry at %d", w.node, at)
		}
		h.chosen[at] = is
		h.count("commits", w.Role == Leader)
	}
}

func nothing() {}

func (h *history) deliver(letter []byte) {
	messages, err := mail.Decode(letter)
	check(err)
	m := messages[0].(*mail.Peer).Raft
	if m.To == h.cutOff || m.From == h.cutOff {
		h.late = append(h.late, letter)
		return
	}
	if zombie := h.zombies[m.To]; zombie != nil && h.dice.IntN(2) == 0 {
		h.count("letters to zombies", true)
		zombie.take(letter, m)
	}
	h.twins[m.To-1].take(letter, m)
}

// take gives a twin a letter, which holds m.
func (w *twin) take(letter []byte, m *mail.Raft) {
	h := w.h
	o, waiting, was := w.oracle, len(w.early), w.Status
	last, lastTerm := w.wal.End()
	h.count("letters two terms late", m.Term+2 <= w.Term)
	w.both(0, func() {
		check(w.reader.Read(letter, func(message mail.Message) {
			p := message.(*mail.Peer)
			if w.Step(p.Raft, wal.Epoch(p.Epoch), p.Sum); m.FromLeader() && m.Term == w.Term {
				w.leaderRoot = p.Root
			}
		}))
	}, func() {
		if len(w.early) > waiting {
			h.count("early appends", true)
			o.early = append(o.early, m)
		} else if o.give(*m); m.Type == mail.MsgApp {
			h.seen["early appends of a past term"] += o.letIn(false)
		}
	})
	h.count("handovers", m.Type == mail.MsgTimeoutNow && w.Term > was.Term && w.Role == Candidate)
	h.count("entries replaced", !w.has(last, lastTerm))
}

// act does one thing, at random.
func (h *history) act() {
	w, draw := h.twins[h.dice.IntN(len(h.twins))], h.dice.IntN(1000)
	if zombie := h.zombies[w.node]; zombie != nil && draw >= 820 && h.dice.IntN(3) == 0 {
		w, zombie.calls = zombie, nil
	}
	switch {
	case draw < 520 && len(h.post) > 0:
		i := min(int(h.dice.ExpFloat64()*2), len(h.post)-1)
		letter, fate := h.post[i], h.dice.IntN(40)
		if fate > 0 { // or it comes again
			h.post = slices.Delete(h.post, i, i+1)
		}
		if fate > 36 {
			h.late = append(h.late, letter)
		} else if fate != 1 {
			h.deliver(letter)
		}
	case draw >= 520 && draw < 545 && len(h.late) > 0:
		i := h.dice.IntN(len(h.late))
		letter := h.late[i]
		h.late = slices.Delete(h.late, i, i+1)
		h.deliver(letter)
	case draw < 820 && len(w.calls) > 0:
		w.both(0, w.takeCall(h.dice.IntN(len(w.calls))), nothing)
	case draw < 850:
		w.both(time.Duration(1+h.dice.IntN(40))*time.Millisecond, nothing, nothing)
	case draw < 853:
		h.cutOff = group.Node(h.dice.IntN(2 * len(h.twins)))
	case draw < 858:
		had := h.twins[w.node-1].wal.Head()
		if h.haunted {
			h.zombies[w.node] = h.twins[w.node-1]
		}
		h.twins[w.node-1] = h.start(w.node)
		h.count("restarts", true)
		h.count("restarts that lose entries", !h.twins[w.node-1].wal.Head().IsUpToDate(had))
	case draw < 859:
		term := w.Term + uint64(h.dice.IntN(3))
		w.both(0, func() { w.AdvanceTerm(term) }, func() {
			if term > w.oracle.status().Term {
				w.oracle.give(mail.Raft{Type: mail.MsgHeartbeatResp, From: w.node, To: w.node, Term: term})
			}
		})
	case draw < 870:
		w.trim(w.wal.Head().Root.LogIndex - min(uint64(h.dice.IntN(3)), w.wal.Head().Root.LogIndex))
	case w.Role == Leader:
		w.actAsLeader()
	case draw < 885:
		w.install(w.leaderRoot)
	case draw < 888:
		w.install(w.wal.Head().Root)
	case draw < 900 && w.Role == Candidate:
		w.canvass(w.other())
	case draw < 905 && w.Leader == 0 && w.Role != Candidate, draw >= 997:
		w.campaign()
	}
}

func (w *twin) other() group.Node {
	size := len(w.h.twins)
	return group.Node((int(w.node)+w.h.dice.IntN(max(size-1, 1)))%size + 1)
}

func (w *twin) campaign() { w.both(0, w.Campaign, func() { check(w.oracle.Campaign()) }) }

func (w *twin) canvass(n group.Node) {
	if n == w.node {
		return
	}
	var asked bool
	w.both(0, func() { asked = w.Canvass(n) }, func() {
		if last, lastTerm := w.oracle.end(); asked {
			w.oracle.owed = append(w.oracle.owed, owed{Raft: mail.Raft{Type: mail.MsgVote, To: n, Term: w.oracle.status().Term, Index: last, LogTerm: lastTerm}})
		}
	})
}

func (w *twin) actAsLeader() {
	h, o, n := w.h, w.oracle, w.other()
	switch draw := h.dice.IntN(100); {
	case draw < 1:
		h.count("resignations", true)
		w.both(0, w.Resign, o.restart)
	case draw < 5 && n != w.node:
		w.both(0, func() { w.TransferLeader(n) }, nothing)
	case draw < 9 && n != w.node:
		w.both(0, func() { w.Restarted(n) }, func() { o.ReportUnreachable(uint64(n)); o.Tick() })
	case draw < 16:
		if at := w.Commit; at > w.wal.Head().Root.LogIndex {
			w.both(0, func() { w.wal.SetRoot(state.Root{LogIndex: at, Term: w.wal.Term(at), Sum: w.wal.Sum(at)}) }, nothing)
		}
	case draw < 35:
		w.both(0, w.Heartbeat, o.Tick)
	case w.wal.Tail() < wal.MaxTail/4:
		data := fmt.Append(nil, h.steps)
		if h.seed%3 == 0 && draw%2 == 0 {
			data = append(data, make([]byte, MaxAppend/2)...)
		}
		w.both(0, func() { w.Propose(data) }, func() { check(o.Propose(data)) })
	}
}

func (w *twin) trim(upTo uint64) {
	if upTo >= w.wal.First() {
		w.both(0, func() { w.wal.Forget(upTo) }, func() { check(w.oracle.disk.Compact(upTo)) })
	}
}

func (w *twin) install(root state.Root) {
	if root.LogIndex == 0 {
		return
	}
	is, had := w.oracle.status(), w.has(root.LogIndex, root.Term)
	w.both(0, func() { w.Install(root) }, func() {
		if is.Role == Follower && is.Leader != 0 {
			w.h.count("snapshots that replace a log", root.LogIndex > is.Commit && !had)
			w.h.count("snapshots within a log", root.LogIndex > is.Commit && had)
			w.oracle.step(&raftpb.Message{
				Type: raftpb.MsgSnap.Enum(), From: new(uint64(is.Leader)), To: new(uint64(w.node)), Term: &is.Term, Snapshot: w.oracle.snapshot(root),
			})
		}
	})
}

// settle ends the faults, and demands that every node then commits all of a leader's log.
func (h *history) settle() {
	h.cutOff = 0
	clear(h.zombies[:])
	for round := range 60 {
		for busy := true; busy; {
			for busy = false; len(h.post) > 0; busy = true {
				letter := h.post[0]
				h.post = h.post[1:]
				h.deliver(letter)
			}
			for _, w := range h.twins {
				for w.both(earlyWait, nothing, nothing); len(w.calls) > 0; busy = true {
					w.both(0, w.takeCall(0), nothing)
				}
			}
		}
		i := slices.IndexFunc(h.twins, func(w *twin) bool { return w.Role == Leader })
		if i < 0 {
			h.twins[round%len(h.twins)].campaign()
			continue
		}
		leader := h.twins[i]
		if !slices.ContainsFunc(h.twins, func(w *twin) bool { return w.Term != leader.Term || w.Commit != leader.wal.Head().Last }) {
			return
		}
		leader.both(0, leader.Heartbeat, leader.oracle.Tick)
		for _, w := range h.twins {
			w.install(w.leaderRoot)
		}
	}
	h.fail("the group does not settle")
}

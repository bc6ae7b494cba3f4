package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A twin is a replica, and a store that answers when told.
type twin struct {
	store.Shards
	*Replica
	plain   bool // nothing goes round its library
	loop    *loop.Loop
	writing []func(error)
	sent    []*raftpb.Message
}

func newTwin(g group.Group, n group.Node, plain bool) *twin {
	w := &twin{plain: plain, loop: loop.New(1)}
	a := &record.Access{Loop: w.loop, Shards: w, Group: g, Self: n, Claim: store.Claim{Incarnation: 1}, Meter: new(mail.Meter)}
	w.Replica = new(Replica).Init(Config{Record: a, Log: wal.Open(a, wal.Record{}, func() { w.Stored() }), Room: new(mail.RaftRoom), Owner: w})
	return w
}

func (w *twin) Send(m *raftpb.Message) { w.sent = append(w.sent, mail.CopyRaft(m)) }
func (w *twin) Changed(Status)         {}

func (w *twin) Write(_ int, _ store.Claim, _ store.Batch, done func(error)) {
	w.writing = append(w.writing, done)
}

func (w *twin) turn(f func(*twin)) {
	if w.sent = nil; w.plain {
		w.steady = steady{told: w.told}
	}
	w.loop.Turn(w.loop.Now()+time.Millisecond, 0, func() { f(w) })
}

// take is Step without the ballot, and without waiting for earlier appends.
func (w *twin) take(m *raftpb.Message) {
	if w.plain || !w.stepSteadily(m) {
		w.step(mail.CopyRaft(m))
	}
}

func (w *twin) Heartbeat() {
	if w.plain {
		w.use(false, w.raw.Tick)
	} else {
		w.Replica.Heartbeat()
	}
}

// land confirms the oldest write. A candidate's vote for itself then counts.
func (w *twin) land() {
	if len(w.writing) > 0 {
		done := w.writing[0]
		w.writing = w.writing[1:]
		done(nil)
	}
	if _, head := w.cfg.Log.Stored(); w.Role == raft.StateCandidate && head.Term == w.Term {
		w.step(w.message(raftpb.MsgVoteResp, w.cfg.Record.Self, w.cfg.Record.Self, w.Term))
	}
}

// promises describes all that bears on safety: the status, the end of the log, and what was sent but for appends.
func (w *twin) promises() string {
	s := fmt.Sprint(w.Status, w.cfg.Log.Head(), w.cfg.Log.Tail())
	for _, m := range w.sent {
		if t := m.GetType(); t != raftpb.MsgApp {
			s += fmt.Sprint(" ", t, m.GetTo(), m.GetTerm(), m.GetIndex(), m.GetCommit(), m.GetReject())
		}
	}
	return s
}

// Each node has a twin that is given the same mail, and leaves everything to the library. Mail is lost,
// repeated and late, stores lag, and leaders are deposed.
func TestWhatGoesRoundTheLibraryIsWhatItWouldDo(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	committed, round := uint64(0), 0
	for seed := range uint64(300) {
		dice := rand.New(rand.NewPCG(seed, 1))
		g := group.Group{Shards: make([]int, [...]int{1, 3, 3, 5}[seed%4])}
		var real, plain [group.MaxNodes + 1]*twin
		for _, n := range g.Nodes() {
			real[n], plain[n] = newTwin(g, n, false), newTwin(g, n, true)
		}
		var post, past []*raftpb.Message
		var cutOff uint64 // whose appends are lost
		for step := range 2000 {
			n, act := group.Node(1+dice.IntN(g.Size())), (*twin).land
			switch draw, leads := dice.IntN(100), real[n].Role == raft.StateLeader; {
			case draw < 5 && len(past) > 0:
				m := past[len(past)-1-dice.IntN(min(len(past), 10<<dice.IntN(6)))]
				n, act = group.Node(m.GetTo()), func(w *twin) { w.take(m) }
			case draw < 50 && len(post) > 0:
				i := dice.IntN(min(len(post), [...]int{1, 1, 3, 1000}[dice.IntN(4)]))
				m := post[i]
				post, past = slices.Delete(post, i, i+1), append(past, m)
				if dice.IntN(20) == 0 || m.GetFrom() == cutOff && m.GetType() == raftpb.MsgApp {
					continue
				}
				n, act = group.Node(m.GetTo()), func(w *twin) { w.take(m) }
			case draw < 65 && leads:
				data := make([]byte, [...]int{1, 2, 3, 4, 5, 6, 7, MaxAppend / 6}[dice.IntN(8)])
				act = func(w *twin) { w.Propose(data) }
			case draw < 67 && leads:
				act = (*twin).Heartbeat
			case draw < 68 && leads && real[n].Term > 1 && g.Size() > 1: // from when it last led
				m := real[n].message(raftpb.MsgAppResp, n%group.Node(g.Size())+1, n, real[n].Term-1)
				m.Index = new(real[n].cfg.Log.Head().Last)
				act = func(w *twin) { w.take(m) }
			case draw == 98 && dice.IntN(3) == 0:
				cutOff = uint64(dice.IntN(2 * g.Size()))
			case draw == 99 && (seed%8 < 4 || dice.IntN(3) == 0):
				act = (*twin).Campaign
			}
			real[n].turn(act)
			plain[n].turn(act)
			if got, want := real[n].promises(), plain[n].promises(); got != want {
				t.Fatalf("seed %d, step %d: node %d parts from the library:\n%s\n%s", seed, step, n, got, want)
			}
			post = append(post, real[n].sent...)
			if last, _ := real[n].cfg.Log.End(); real[n].told < last {
				round++
			}
		}
		committed += real[1].Commit
	}
	if committed < 3000 || round < 30_000 {
		t.Errorf("only %d entries were committed, and the library was behind after only %d steps", committed, round)
	}
}

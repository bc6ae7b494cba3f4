// Package replica is Raft, over a fenced store. Raft itself is in raft.go, vote.go and lead.go.
//
// Raft assumes that a node is one process with one disk. Here a node is a
// succession of workers, some of which live on as zombies, and its disk may come
// back older than it was. This package adds the rules that close the gap:
//
//   - Nothing is sent at a term until that term is stored, and nothing is voted
//     or acknowledged until all before it is stored. The store's fence then
//     silences a zombie: it can repeat what its node has promised, and no more.
//   - Votes count only after their voters' epochs are read again: see ballot.
//   - An entry is known by its bytes too: see fork.go.
//
// It has no election timer. Its owner decides when to campaign. Nor does it store
// the commit index: a new incarnation learns it again.
package replica

import (
	"math"
	"unsafe"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// MaxAppend is about the most entry bytes in one message.
const MaxAppend = 128 << 10

// Config is what a Replica needs.
type Config struct {
	Record *record.Access
	Log    *wal.Log // of a trusted record
	Owner  Owner
}

// An Owner acts for a Replica.
type Owner interface {
	// Send must not keep the message's entries, nor change the replica.
	Send(mail.Raft)
	// Changed is told, at the end of any method, that Status is not what it was.
	Changed(was Status)
	// Forgot tells a leader that its term has entries which it does not know of.
	Forgot()
}

// A Role is a node's part in its term.
type Role uint8

const (
	Follower Role = iota
	PreCandidate
	Candidate
	Leader
)

// Status is a replica's view of its group.
type Status struct {
	Role   Role
	Leader group.Node // 0 if unknown
	Term   uint64
	Commit uint64
}

// A Replica is one incarnation's part in Raft.
type Replica struct {
	Status
	notified   Status
	self, size group.Node
	log        *wal.Log
	owner      Owner
	early      []arrival

	// A leader's.
	termStart uint64 // the log index of its first entry
	peers     [group.MaxNodes + 1]progress

	held    []held
	fewHeld [2]held

	// A candidate's.
	polled poll
	ballot ballot

	record     *record.Access
	earlyTimer *loop.Timer
}

// Init makes a follower of a zero Replica.
func (r *Replica) Init(cfg Config) *Replica {
	r.record, r.log, r.owner = cfg.Record, cfg.Log, cfg.Owner
	r.self, r.size = cfg.Record.Self, group.Node(cfg.Record.Group.Size())
	r.earlyTimer = cfg.Record.Loop.NewTimer(func() { r.stepEarly(math.MaxUint64); r.notify() })
	head := cfg.Log.Head()
	r.Status = Status{Term: head.Term, Commit: head.Root.LogIndex}
	r.notified = r.Status
	return r
}

// Preload asks for the memory that appends and their answers need.
func (r *Replica) Preload() { memory.PreloadStart(r, unsafe.Offsetof(r.fewHeld)+unsafe.Sizeof(held{})) }

// restart is a crash that loses nothing of the log: it leaves a follower with no message in hand.
func (r *Replica) restart() {
	r.held, r.early, r.ballot = nil, nil, ballot{}
	r.follow(r.Term)
}

// Step takes a message from a peer, and does not keep it. epoch is the sender's, if it is a vote, and sum is its Sum.
func (r *Replica) Step(m *mail.Raft, epoch wal.Epoch, sum uint32) {
	defer r.notify()
	switch {
	case m.From < 1 || m.From > r.size || m.From == r.self, m.Type < mail.MsgApp || m.Type > mail.MsgTimeoutNow:
	case r.fromOtherBranch(m, sum):
	case r.neverSent(m, sum):
		r.owner.Forgot()
	case m.Type == mail.MsgVoteResp && !m.Reject:
		r.count(m, epoch)
	case m.Type != mail.MsgApp:
		r.step(m)
	case r.isEarly(m):
		r.early = append(r.early, arrival{m.Copy(), sum})
		r.earlyTimer.Within(earlyWait)
	default:
		r.stepAppend(m, sum)
		r.stepEarly(0)
	}
}

// Campaign asks for pre-votes, and stands for election if it gets them.
func (r *Replica) Campaign() {
	defer r.notify()
	if r.Role != Leader {
		r.stand(PreCandidate)
	}
}

// Propose appends an entry to a leader's log, at the log index after its last. It does not keep data.
func (r *Replica) Propose(data []byte) {
	defer r.notify()
	if r.Role != Leader {
		panic("replica: only a leader proposes")
	}
	r.propose(data)
}

// Heartbeat sends a leader's heartbeats. Their answers make it resend what was lost.
func (r *Replica) Heartbeat() {
	if r.Role != Leader {
		return
	}
	for n := range r.others {
		m := r.message(mail.MsgHeartbeat, n)
		m.Commit = min(r.peers[n].match, r.Commit)
		r.route(m)
	}
}

// Restarted tells a leader that what it had in flight to n is lost.
func (r *Replica) Restarted(n group.Node) {
	if p := &r.peers[n]; r.Role == Leader && !p.probing {
		p.probe(p.match + 1)
	}
	r.Heartbeat()
}

// AdvanceTerm moves to a term, if it is higher.
func (r *Replica) AdvanceTerm(term uint64) {
	defer r.notify()
	if term > r.Term {
		r.follow(term)
	}
}

// Resign makes a leader a follower. It needs no write, so it works when the
// store does not.
func (r *Replica) Resign() {
	defer r.notify()
	r.restart()
}

// TransferLeader ends a leadership transfer (thesis 3.10): it tells a follower to stand for election at
// once. That need only have the log in memory, since the write of its own vote carries the rest.
func (r *Replica) TransferLeader(n group.Node) { r.route(r.message(mail.MsgTimeoutNow, n)) }

// Replicating reports whether a leader is sending n its entries as they come.
func (r *Replica) Replicating(n group.Node) bool {
	last, _ := r.log.End()
	return r.Role == Leader && r.peers[n].next > last && !r.peers[n].probing
}

// Match returns how much of a leader's log n has acknowledged.
func (r *Replica) Match(n group.Node) uint64 { return r.peers[n].match }

// NeedsSnapshot reports whether a leader has trimmed the entries that it would send n next.
func (r *Replica) NeedsSnapshot(n group.Node) bool { return r.peers[n].next < r.log.First() }

// Install points a follower's record at a snapshot whose tables it has, and
// tells the leader how far that brings it. A snapshot holds only committed
// entries, which every leader from then on has too; so it is sound to treat it
// as sent by the present leader, whichever node it was copied from.
func (r *Replica) Install(root state.Root) {
	defer r.notify()
	leader := r.Leader
	if r.Role != Follower || leader == 0 {
		return
	}
	//guard:snapshot-of-another-branch-replaces-the-log false
	if root.LogIndex > r.Commit && r.log.Differs(root.LogIndex, root.Term, root.Sum) {
		r.log.Cut(root.LogIndex) // or Raft would keep the entries after it
		r.restart()
		r.Leader = leader
	}
	r.restore(root)
	if have := r.log.Head().Root; root != have && root.LogIndex >= have.LogIndex {
		r.log.SetRoot(root)
	}
}

func (r *Replica) notify() {
	if was := r.notified; was != r.Status {
		r.notified = r.Status
		r.owner.Changed(was)
	}
}

// Package replica runs etcd's Raft over a fenced store.
//
// The library assumes that a node is one process with one disk. Here a node is a
// succession of workers, some of which live on as zombies, and its disk may come
// back older than it was. This package adds the rules that close the gap:
//
//   - Nothing is sent at a term until that term is stored, and nothing is voted
//     or acknowledged until all before it is stored. The store's fence then
//     silences a zombie: it can repeat what its node has promised, and no more.
//   - Votes count only after their voters' epochs are read again: see ballot.
//   - An entry is known by its bytes too: see fork.go.
//
// It has no election timer. Its owner decides when to campaign.
package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

const (
	// MaxAppend is about the most entry bytes in one message.
	MaxAppend = 128 << 10

	// Mail can overtake mail. Rejecting an append that comes early would send
	// the leader back to probing, a store round trip at a time, so it waits a
	// little for the ones before it.
	// Those that wait are let in together, whatever the log's size by then, so
	// their bytes are bounded too: the whole log should fit one store write.
	maxEarly      = 64
	maxEarlyBytes = 2 * MaxAppend
	earlyWait     = 60 * time.Millisecond
)

// Config is what a Replica needs.
type Config struct {
	Record *record.Access
	Log    *wal.Log // of a trusted record
	Owner  Owner
}

// An Owner acts for a Replica.
type Owner interface {
	// Send must not keep the message.
	Send(*raftpb.Message)
	// Changed is told, at the end of any method, that Status is not what it was.
	Changed(was Status)
	// Forgot tells a leader that its term has entries which it does not know of.
	Forgot()
}

// Status is a replica's view of its group.
type Status struct {
	Role   raft.StateType
	Term   uint64
	Leader group.Node // 0 if unknown
	Commit uint64
}

// A Replica is one incarnation's part in Raft.
type Replica struct {
	Status
	cfg     Config
	held    []held
	fewHeld [4]held
	raw     *raft.RawNode

	ballot     ballot
	installing state.Root // the root behind a snapshot that Raft may ask to store
	notified   Status

	early      []arrival
	earlyTimer *loop.Timer
}

// A held message waits for a version of the log to be stored.
type held struct {
	version wal.Version
	message *raftpb.Message
}

// Init makes a follower of a zero Replica.
func (r *Replica) Init(cfg Config) *Replica {
	r.cfg = cfg
	r.earlyTimer = cfg.Record.Loop.NewTimer(func() { r.stepEarly(math.MaxUint64); r.notify() })
	r.Commit = cfg.Log.Head().Root.LogIndex
	r.boot()
	r.notified = r.Status
	return r
}

// boot starts Raft from the log, as after a crash that lost nothing.
func (r *Replica) boot() {
	raw, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.cfg.Record.Self),
		Storage:                   storage{r},
		Applied:                   r.Commit,
		AsyncStorageWrites:        true,
		HeartbeatTick:             1,
		ElectionTick:              1 << 30, // only a leader is ticked, so Raft's own dice never matter
		PreVote:                   true,
		MaxSizePerMsg:             MaxAppend,
		MaxCommittedSizePerReady:  1, // see markApplied
		MaxInflightMsgs:           256,
		MaxInflightBytes:          1 << 20,
		DisableProposalForwarding: true,
		Logger:                    quiet{},
	})
	if err != nil {
		panic(err)
	}
	r.raw, r.held, r.early, r.ballot = raw, nil, nil, ballot{}
	r.Role, r.Term, r.Leader = raft.StateFollower, r.cfg.Log.Head().Term, 0
}

// Step takes a message from a peer, and does not keep it. epoch is the sender's, if it is a vote, and sum is its Sum.
func (r *Replica) Step(m *raftpb.Message, epoch wal.Epoch, sum uint32) {
	if r.fromOtherBranch(m, sum) {
		return
	}
	defer r.notify()
	m = mail.CopyRaft(m)
	switch m.GetType() {
	case raftpb.MsgVoteResp:
		if !m.GetReject() {
			r.count(m, epoch)
			return
		}
	case raftpb.MsgApp:
		if r.isEarly(m) {
			r.early = append(r.early, arrival{m, sum})
			r.earlyTimer.Within(earlyWait)
			return
		}
		r.stepAppend(arrival{m, sum})
		r.stepEarly(0)
		return
	case raftpb.MsgAppResp:
		if r.neverSent(m, sum) {
			r.cfg.Owner.Forgot()
			return
		}
		// Only a zombie can lack what its node has acknowledged. Raft would send the
		// same probe again at once, to every worker of that node, and so on without end.
		//guard:zombies-rejections-are-not-answered false
		if m.GetReject() && m.GetTerm() == r.Term && m.GetIndex() <= r.Match(group.Node(m.GetFrom())) {
			return
		}
	case raftpb.MsgTimeoutNow:
		r.markApplied()
	case raftpb.MsgHeartbeat:
		r.clampCommit(m)
	case raftpb.MsgHeartbeatResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote:
	default:
		return // nothing else is ever mailed
	}
	r.step(m)
}

// clampCommit cuts a heartbeat's commit index down to what this log is known to
// share with the leader's. Raft takes it on trust, since the leader sends no more
// than the node has acknowledged. But that may have been another incarnation,
// and a zombie's log can be shorter than its successor's, or differ from it.
func (r *Replica) clampCommit(m *raftpb.Message) {
	shared := r.Commit
	if head := r.cfg.Log.Head(); head.LastTerm == m.GetTerm() {
		shared = head.Last
	}
	*m.Commit = min(m.GetCommit(), shared)
}

func (r *Replica) isEarly(m *raftpb.Message) bool {
	head := r.cfg.Log.Head()
	return m.GetTerm() == r.Term && head.LastTerm == r.Term && m.GetIndex() > head.Last &&
		len(m.Entries) > 0 && len(r.early) < maxEarly && r.earlyBytes() < maxEarlyBytes
}

func (r *Replica) earlyBytes() (n int) {
	for _, m := range r.early {
		for _, e := range m.Entries {
			n += len(e.Data)
		}
	}
	return n
}

// stepEarly steps the waiting appends that now fit, or that start up to force.
func (r *Replica) stepEarly(force uint64) {
	if len(r.early) == 0 {
		return
	}
	for i := 0; i < len(r.early); i++ {
		if m := r.early[i]; m.GetIndex() <= max(r.cfg.Log.Head().Last, force) {
			r.early = append(r.early[:i], r.early[i+1:]...)
			//guard:early-append-does-not-outlive-its-term insert *m.Term = r.Term
			r.stepAppend(m)
			i = -1
		}
	}
	if len(r.early) == 0 {
		r.earlyTimer.Stop()
	}
}

// Campaign asks for pre-votes, and stands for election if it gets them.
func (r *Replica) Campaign() {
	defer r.notify()
	r.markApplied()
	_ = r.raw.Campaign()
	r.drain(false)
}

// markApplied tells Raft that all committed entries are applied, which it wants to know only
// before a campaign. The owner reads entries from the log by itself. So Raft's requests to
// apply them go unanswered, and after the first it saves itself the work of making more.
func (r *Replica) markApplied() {
	r.step(&raftpb.Message{
		Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), To: new(uint64(r.cfg.Record.Self)),
		Entries: []*raftpb.Entry{{Index: new(r.Commit)}},
	})
}

// Propose appends an entry to a leader's log, at the log index after its last.
func (r *Replica) Propose(data []byte) {
	defer r.notify()
	if err := r.raw.Propose(data); err != nil {
		panic(err)
	}
	r.drain(false)
}

// Heartbeat sends a leader's heartbeats. Their answers make it resend what was lost.
func (r *Replica) Heartbeat() {
	if r.Role == raft.StateLeader {
		r.raw.Tick()
		r.drain(false)
	}
}

// Restarted tells a leader that what it had in flight to n is lost.
func (r *Replica) Restarted(n group.Node) {
	r.raw.ReportUnreachable(uint64(n))
	r.Heartbeat()
}

// AdvanceTerm moves to a term, if it is higher.
func (r *Replica) AdvanceTerm(term uint64) {
	defer r.notify()
	if term > r.Term {
		r.step(r.message(raftpb.MsgHeartbeatResp, r.cfg.Record.Self, r.cfg.Record.Self, term))
	}
}

// Resign makes a leader a follower. It needs no write, so it works when the
// store does not.
func (r *Replica) Resign() {
	defer r.notify()
	r.boot()
}

// TransferLeader ends a leadership transfer: it tells a follower to stand for election at
// once. Raft's own TransferLeader would first wait for the follower to store the whole log.
// Here it need only have it in memory, since the write of its own vote carries the rest.
func (r *Replica) TransferLeader(n group.Node) {
	r.cfg.Owner.Send(r.message(raftpb.MsgTimeoutNow, r.cfg.Record.Self, n, r.Term))
}

// Replicating reports whether a leader is sending n its entries as they come.
func (r *Replica) Replicating(n group.Node) bool {
	p := r.progress(n)
	return p.Next > r.cfg.Log.Head().Last && p.State == tracker.StateReplicate
}

// Match returns how much of a leader's log n has acknowledged.
func (r *Replica) Match(n group.Node) uint64 { return r.progress(n).Match }

// NeedsSnapshot reports whether a leader has trimmed the entries that it would send n next.
func (r *Replica) NeedsSnapshot(n group.Node) bool { return r.progress(n).Next < r.cfg.Log.First() }

func (r *Replica) progress(n group.Node) (found tracker.Progress) {
	r.raw.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == uint64(n) {
			found = p
		}
	})
	return found
}

// Install points a follower's record at a snapshot whose tables it has, and
// tells the leader how far that brings it. A snapshot holds only committed
// entries, which every leader from then on has too; so it is sound to treat it
// as sent by the present leader, whichever node it was copied from.
func (r *Replica) Install(root state.Root) {
	defer r.notify()
	if r.Role != raft.StateFollower || r.Leader == 0 {
		return
	}
	m := r.message(raftpb.MsgSnap, r.Leader, r.cfg.Record.Self, r.Term)
	m.Snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: &root.LogIndex, Term: &root.Term, ConfState: r.voters(),
	}}
	//guard:snapshot-of-another-branch-replaces-the-log false
	if log := r.cfg.Log; root.LogIndex > r.Commit && log.Differs(root.LogIndex, root.Term, root.Sum) {
		log.Cut(root.LogIndex) // or Raft would keep the entries after it
		r.boot()
	}
	r.installing = root
	r.step(m)
	if have := r.cfg.Log.Head().Root; root != have && root.LogIndex >= have.LogIndex {
		r.cfg.Log.SetRoot(root)
	}
}

// Stored releases what was waiting for the store. The log's owner calls it.
func (r *Replica) Stored() {
	defer r.notify()
	stored, _ := r.cfg.Log.Stored()
	for len(r.held) > 0 && r.held[0].version <= stored {
		h := r.held[0]
		r.held = slices.Delete(r.held, 0, 1)
		switch {
		case h.message.GetTerm() < r.Term:
		case len(r.held) > 0 && r.held[0].version <= stored && supersedes(r.held[0].message, h.message):
		default:
			r.release(h.message)
			r.drain(false)
		}
	}
}

func supersedes(m, earlier *raftpb.Message) bool {
	return accepts(m) && accepts(earlier) && m.GetTo() == earlier.GetTo() && m.GetTerm() == earlier.GetTerm() && m.GetIndex() >= earlier.GetIndex()
}

func accepts(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgAppResp && !m.GetReject() }

func (r *Replica) step(m *raftpb.Message) {
	// Step fails only for senders outside the group.
	_ = r.raw.Step(m)
	r.drain(m.GetType() == raftpb.MsgHeartbeatResp || m.GetReject())
}

// drain does what Raft asks for. Empty appends are sent only when probing: the
// rest merely announce the commit index, and would double the mail.
func (r *Replica) drain(probing bool) {
	for r.raw.HasReady() {
		rd := r.raw.Ready()
		r.save(&rd)
		for _, m := range rd.Messages {
			switch {
			case m.GetTo() == raft.LocalApplyThread: // see markApplied
			case m.GetTo() == raft.LocalAppendThread:
				for _, response := range m.Responses {
					r.route(response)
				}
			case m.GetType() != raftpb.MsgApp || len(m.Entries) > 0 || probing:
				r.route(m)
			}
		}
	}
}

func (r *Replica) save(rd *raft.Ready) {
	log := r.cfg.Log
	if rd.SoftState != nil {
		r.Role, r.Leader = rd.RaftState, group.Node(rd.Lead)
	}
	if !raft.IsEmptyHardState(rd.HardState) {
		// The commit index is not stored: a new incarnation learns it again.
		r.Term, r.Commit = rd.GetTerm(), max(r.Commit, rd.GetCommit())
		log.SetVote(r.Term, group.Node(rd.GetVote()))
	}
	if !raft.IsEmptySnap(rd.Snapshot) {
		log.Reset(r.installing, nil)
	}
	for _, e := range rd.Entries {
		log.Append(e.GetIndex(), wal.Entry{Term: e.GetTerm(), Data: e.Data})
	}
}

// route releases a message now, or holds it until the log as it is now is stored.
func (r *Replica) route(m *raftpb.Message) {
	if grants(m) {
		last, lastTerm := r.cfg.Log.End()
		m.Index, m.LogTerm = &last, &lastTerm
	}
	stored, head := r.cfg.Log.Stored()
	version := r.cfg.Log.Version()
	var wait bool
	switch kind := m.GetType(); {
	case accepts(m):
		//guard:acknowledgment-is-held-until-it-is-stored false
		//guard:leaders-own-copy-counts-only-once-it-is-stored m.GetTo() != uint64(r.cfg.Record.Self)
		wait = true
	case kind == raftpb.MsgStorageAppendResp:
		// This only moves entries from Raft's memory to the log's. A leader's own
		// copy counts towards a commit through its own acknowledgment, which waits.
	case kind == raftpb.MsgPreVote, kind == raftpb.MsgPreVoteResp:
		// A pre-vote promises nothing.
	case kind == raftpb.MsgVote, kind == raftpb.MsgVoteResp:
		// Raft would send a vote request at once. Then a candidate could win a
		// term that its record never shows, and its successor could win it again.
		//guard:vote-is-held-until-it-is-stored skip
		wait = true
	default:
		//guard:vote-is-held-until-it-is-stored head.Term < m.GetTerm() => false
		wait = head.Term < m.GetTerm()
	}
	if wait && stored < version {
		memory.Append(&r.held, r.fewHeld[:], held{version, m})
		return
	}
	r.release(m)
}

func (r *Replica) release(m *raftpb.Message) {
	switch {
	case m.GetTo() != uint64(r.cfg.Record.Self):
		r.cfg.Owner.Send(m)
	case m.GetType() == raftpb.MsgVoteResp:
		r.count(m, r.cfg.Log.Head().Joined)
	default:
		_ = r.raw.Step(m)
	}
}

func (r *Replica) notify() {
	if was := r.notified; was != r.Status {
		r.notified = r.Status
		r.cfg.Owner.Changed(was)
	}
}

func (r *Replica) message(kind raftpb.MessageType, from, to group.Node, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: &kind, From: new(uint64(from)), To: new(uint64(to)), Term: &term}
}

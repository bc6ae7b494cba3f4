package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// The library spends some 25 µs and a hundred allocations on each entry, over five nodes. Most groups
// have too few entries to share that. So the commonest steps go round it:
//
//   - A leader sends its next entry to the followers that have been sent all before it.
//   - A follower appends the entries that come right after its last, from its leader.
//   - A leader counts such a follower's acknowledgment, and commits what a majority has.
//   - A leader sends heartbeats, its followers answer, and it asks those that lag whether they have its last entry.
//
// Each does just what the library would have done, with the same messages. Before the library is
// asked anything else, it is told of them all at once, through its own API. So elections, conflicts,
// repair and flow control are still the library's. See journal/frames.md.

// maxUntold bounds the bytes of a leader's entries that the library has not been told of. They fit one message.
const maxUntold = MaxAppend / 2

// steady is what has gone round the library.
type steady struct {
	told      uint64 // the last entry that the library knows of
	untold    int    // about the bytes after that, in a leader's log
	hidden    uint64 // entries that its storage does not show, while it is told of them
	inLibrary bool   // so the rest of this is out of date
	inStep    bool   // it leads, and the library would send its next entry to no follower but those that are flowing

	progress [group.MaxNodes + 1]progress // by node, of a leader
}

// A progress is how far a node has come in a leader's log.
type progress struct {
	match, next uint64 // as in tracker.Progress
	toldMatch   uint64 // the library's match
	replicating bool   // it is not being probed
	flowing     bool   // and it has been sent every entry, and may be sent more
}

// proposeNext is Propose, if the group is in step.
func (r *Replica) proposeNext(data []byte) bool {
	size := len(data) + 32
	if !r.inStep || r.untold+size > maxUntold {
		return false
	}
	r.untold += size
	log, self := r.cfg.Log, r.cfg.Record.Self
	last, lastTerm := log.End()
	log.Append(last+1, wal.Entry{Term: r.Term, Data: data})
	for _, n := range r.cfg.Record.Group.Nodes() {
		if p := &r.progress[n]; p.flowing && n != self {
			p.next = last + 2
			m := r.appendAfter(n, last, lastTerm)
			r.cfg.Room.AddEntry(r.Term, data)
			r.cfg.Owner.Send(m)
		}
	}
	r.acknowledge(self, r.Term, last+1)
	return true
}

// appendAfter returns an empty append that follows an entry.
func (r *Replica) appendAfter(to group.Node, logIndex, term uint64) *raftpb.Message {
	return r.cfg.Room.Fill(mail.RaftFields{
		Type: raftpb.MsgApp, From: uint64(r.cfg.Record.Self), To: uint64(to), Term: r.Term, LogTerm: term, Index: logIndex, Commit: r.Commit,
	})
}

// stepSteadily takes a message that can go round the library, and reports whether m is one.
func (r *Replica) stepSteadily(m *raftpb.Message) bool {
	switch from := group.Node(m.GetFrom()); m.GetType() {
	case raftpb.MsgAppResp:
		return accepts(m) && r.countAcknowledgment(from, m.GetTerm(), m.GetIndex())
	case raftpb.MsgApp:
		return r.fromLeader(m) && r.appendNext(m)
	case raftpb.MsgHeartbeat:
		return r.fromLeader(m) && r.answerHeartbeat(m)
	case raftpb.MsgHeartbeatResp:
		return m.GetTerm() == r.Term && r.probe(from)
	}
	return false
}

// fromLeader reports whether m is from the one that this node follows.
func (r *Replica) fromLeader(m *raftpb.Message) bool {
	from := group.Node(m.GetFrom())
	//guard:steady-append-is-of-present-term m.GetTerm() == r.Term && from == r.Leader => r.Leader != 0 && from != 0
	return r.Role == raft.StateFollower && m.GetTerm() == r.Term && from == r.Leader
}

// canTellCommit reports whether a follower's library will get to know of m's commit index. It is told of one only together with entries.
func (r *Replica) canTellCommit(m *raftpb.Message) bool {
	last, _ := r.cfg.Log.End()
	return len(m.Entries) > 0 || r.told < last || m.GetCommit() <= r.Commit
}

// answerHeartbeat takes one whose commit index has been clamped, and reports whether it could.
func (r *Replica) answerHeartbeat(m *raftpb.Message) bool {
	if !r.canTellCommit(m) {
		return false
	}
	r.Commit = max(r.Commit, m.GetCommit())
	r.route(r.message(raftpb.MsgHeartbeatResp, r.cfg.Record.Self, r.Leader, r.Term))
	return true
}

// probe takes the answer to a heartbeat from a node that is flowing, and reports whether it is such a one.
func (r *Replica) probe(n group.Node) bool {
	p := &r.progress[n]
	if last, lastTerm := r.cfg.Log.End(); p.flowing && p.match < last {
		r.cfg.Owner.Send(r.appendAfter(n, last, lastTerm)) // which it rejects if one has been lost
	}
	return p.flowing
}

// appendNext takes an append of the leader's that only adds to the end of the log, and reports whether m is one.
func (r *Replica) appendNext(m *raftpb.Message) bool {
	log, from := r.cfg.Log, group.Node(m.GetFrom())
	last, lastTerm := log.End()
	//guard:steady-append-follows-same-entry m.GetLogTerm() != lastTerm => lastTerm == 0
	if m.GetIndex() != last || m.GetLogTerm() != lastTerm || !r.canTellCommit(m) {
		return false
	}
	for _, e := range m.Entries {
		last++
		log.Append(last, wal.Entry{Term: e.GetTerm(), Data: e.Data})
	}
	r.Commit = max(r.Commit, min(m.GetCommit(), last))
	r.acknowledge(from, r.Term, last)
	return true
}

// countAcknowledgment takes one from a node that is flowing, and reports whether it is such a one.
func (r *Replica) countAcknowledgment(from group.Node, term, logIndex uint64) bool {
	log, g, p := r.cfg.Log, &r.cfg.Record.Group, &r.progress[from]
	last, _ := log.End()
	//guard:steady-acknowledgment-is-of-present-term term != r.Term => term > r.Term
	if !p.flowing || term != r.Term || logIndex > last {
		return false
	}
	if p.match = max(p.match, logIndex); logIndex <= r.Commit {
		return true
	}
	var matches [group.MaxNodes + 1]uint64
	for n := range matches {
		matches[n] = r.progress[n].match
	}
	majority := Majority(matches, g.Size())
	//guard:steady-commit-is-of-entry-of-present-term log.Term(majority) == r.Term => true
	if majority > r.Commit && log.Term(majority) == r.Term {
		r.Commit = majority
	}
	return true
}

// Majority returns the highest number that a majority of a group's nodes have reached.
func Majority(byNode [group.MaxNodes + 1]uint64, size int) uint64 {
	numbers := byNode[1 : 1+size]
	slices.Sort(numbers)
	//guard:frames-count-majority numbers[size/2] => numbers[min(size/2+1, size-1)]
	return numbers[size/2]
}

// catchUp tells the library of all that has gone round it.
func (r *Replica) catchUp() {
	if r.inLibrary {
		return
	}
	r.inLibrary = true
	self := r.cfg.Record.Self
	if last, _ := r.cfg.Log.End(); r.told < last {
		r.tellEntries(last)
	}
	for _, n := range r.cfg.Record.Group.Nodes() {
		if p := r.progress[n]; p.match > p.toldMatch {
			m := r.message(raftpb.MsgAppResp, n, self, r.Term)
			m.Index = &p.match
			_ = r.raw.Step(m)
		}
	}
	if r.Role == raft.StateLeader {
		r.drain(false)
	}
}

// tellEntries has the library append the entries that the log has already. Whatever it would
// send for them has been sent, and their acknowledgment is held.
func (r *Replica) tellEntries(last uint64) {
	self := r.cfg.Record.Self
	m := r.message(raftpb.MsgProp, self, self, 0)
	if r.Role != raft.StateLeader {
		m = r.message(raftpb.MsgApp, r.Leader, self, r.Term)
		m.Index, m.LogTerm, m.Commit = new(r.told), new(r.cfg.Log.Term(r.told)), new(r.Commit)
	}
	m.Entries = r.untoldEntries(last)
	r.hidden = last - r.told
	if err := r.raw.Step(m); err != nil {
		panic(err)
	}
	rd := r.raw.Ready()
	if uint64(len(rd.Entries)) != r.hidden {
		panic("replica: Raft has not taken the entries that went round it")
	}
	r.hidden = 0
	for _, m := range rd.Messages {
		for _, response := range m.Responses {
			//guard:library-counts-no-copy-that-it-is-only-told-of m.GetTo() == raft.LocalAppendThread && response.GetTo() == uint64(self)
			if response.GetType() == raftpb.MsgStorageAppendResp {
				_ = r.raw.Step(response)
			}
		}
	}
}

// untoldEntries returns those that the library lacks. It keeps none of them, and needs their data only
// to count what a leader has in flight.
func (r *Replica) untoldEntries(last uint64) []*raftpb.Entry {
	landed := last
	for _, p := range r.progress {
		if p.flowing {
			landed = min(landed, p.match)
		}
	}
	entries, rooms := make([]*raftpb.Entry, last-r.told), make([]mail.EntryRoom, last-r.told)
	for i := range entries {
		logIndex := r.told + 1 + uint64(i)
		if entries[i] = rooms[i].Fill(logIndex, r.cfg.Log.Term(logIndex), nil); logIndex > landed {
			entries[i].Data = r.cfg.Log.Entry(logIndex).Data
		}
	}
	return entries
}

// observe notes how the library has left things.
func (r *Replica) observe() {
	last, _ := r.cfg.Log.End()
	r.steady = steady{told: last, inStep: r.Role == raft.StateLeader}
	if !r.inStep {
		return
	}
	r.raw.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		replicating := p.State == tracker.StateReplicate
		flowing := replicating && !p.IsPaused() && p.Next > last || id == uint64(r.cfg.Record.Self)
		r.progress[id] = progress{p.Match, p.Next, p.Match, replicating, flowing}
		r.inStep = r.inStep && (flowing || p.IsPaused() || p.Next < r.cfg.Log.First())
	})
}

package replica

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// The library spends some 25 µs and a hundred allocations on each entry, over five nodes. Most groups
// have too few entries to share that. So the three commonest steps go round it:
//
//   - A leader sends its next entry to the followers that have been sent all before it.
//   - A follower appends the entries that come right after its last, from its leader.
//   - A leader counts such a follower's acknowledgment, and commits what a majority has.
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
			m := r.cfg.Room.Fill(mail.RaftFields{
				Type: raftpb.MsgApp, From: uint64(self), To: uint64(n), Term: r.Term, LogTerm: lastTerm, Index: last, Commit: r.Commit,
			})
			r.cfg.Room.AddEntry(r.Term, data)
			r.cfg.Owner.Send(m)
		}
	}
	r.acknowledge(self, r.Term, last+1)
	return true
}

// appendNext takes an append that only adds to the end of a follower's log, and reports whether m is one.
func (r *Replica) appendNext(m *raftpb.Message) bool {
	log, from := r.cfg.Log, group.Node(m.GetFrom())
	//guard:steady-append-is-of-present-term m.GetTerm() != r.Term || from != r.Leader => r.Leader == 0
	if r.Role != raft.StateFollower || m.GetTerm() != r.Term || from != r.Leader || len(m.Entries) == 0 {
		return false
	}
	last, lastTerm := log.End()
	//guard:steady-append-follows-same-entry m.GetLogTerm() != lastTerm => lastTerm == 0
	if m.GetIndex() != last || m.GetLogTerm() != lastTerm {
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
	m.Entries, _ = storage{r}.Entries(r.told+1, last+1, math.MaxUint64)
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

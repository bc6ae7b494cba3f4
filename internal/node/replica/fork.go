package replica

import (
	"bytes"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// Raft knows an entry by its term and position, since a leader fills each position once. But a worker
// that is resumed from an image of its memory has the claim and the term of its later self, and fills
// some again. The term has then forked. So appends, acknowledgments and votes also carry the sum of
// the entry that they name, and entries whose sums differ are different entries:
//
//   - A leader counts no acknowledgment of an entry that it does not have, and gives up.
//   - A follower keeps its branch against the leader of that term, and gives it up to a later one.
//   - A candidate counts no vote from another branch. So if one is committed, only that one can win.
//   - A follower gives up its branch for a snapshot of another, which is committed.

// Sum returns what goes with a message that is being sent.
func (r *Replica) Sum(m *raftpb.Message) uint32 {
	if m.GetType() == raftpb.MsgApp || accepts(m) || grants(m) {
		return r.cfg.Log.Sum(m.GetIndex())
	}
	return 0
}

func grants(m *raftpb.Message) bool {
	return (m.GetType() == raftpb.MsgVoteResp || m.GetType() == raftpb.MsgPreVoteResp) && !m.GetReject()
}

// neverSent reports whether m acknowledges an entry of this leader's term that is not in its log.
func (r *Replica) neverSent(m *raftpb.Message, sum uint32) bool {
	if r.Role != raft.StateLeader || m.GetTerm() != r.Term || m.GetReject() {
		return false
	}
	//guard:acknowledgment-names-its-entry false
	return m.GetIndex() > r.cfg.Log.Head().Last || r.cfg.Log.Differs(m.GetIndex(), r.Term, sum)
}

// fromOtherBranch reports whether m is the vote of one whose log ends in the same term as this, and is no prefix of it.
func (r *Replica) fromOtherBranch(m *raftpb.Message, sum uint32) bool {
	//guard:vote-of-another-branch-does-not-count false
	return grants(m) && m.GetLogTerm() == r.cfg.Log.Head().LastTerm && r.cfg.Log.Differs(m.GetIndex(), m.GetLogTerm(), sum)
}

// An arrival is an append, and the sum of the entry that it follows.
type arrival struct {
	*raftpb.Message
	sum uint32
}

// fork returns the first position at which an append shows that this log is on another branch, or 0.
func (r *Replica) fork(a arrival) uint64 {
	if r.cfg.Log.Differs(a.GetIndex(), a.GetLogTerm(), a.sum) {
		return a.GetIndex()
	}
	log := r.cfg.Log
	for _, e := range a.Entries {
		at := e.GetIndex()
		if at >= log.First() && at <= log.Head().Last && log.Term(at) == e.GetTerm() && !bytes.Equal(log.Entry(at).Data, e.Data) {
			return at
		}
	}
	return 0
}

func (r *Replica) stepAppend(a arrival) {
	//guard:append-is-compared-with-the-log r.fork(a) => uint64(0)
	switch at := r.fork(a); {
	case at == 0 || a.GetTerm() < r.Term:
		r.step(a.Message)
	case r.cfg.Log.Term(at) == a.GetTerm():
		m := r.message(raftpb.MsgAppResp, r.cfg.Record.Self, group.Node(a.GetFrom()), r.Term)
		m.Index = &at
		r.route(m)
	case at > r.Commit:
		r.cfg.Log.Cut(at)
		r.boot()
		r.step(a.Message)
	}
}

package replica

import (
	"bytes"

	"github.com/ferrybook/mayfly/internal/proto/mail"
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
func (r *Replica) Sum(m *mail.Raft) uint32 {
	if m.Type == mail.MsgApp || m.Accepts() || m.Grants() {
		return r.log.Sum(m.Index)
	}
	return 0
}

// neverSent reports whether m acknowledges an entry of this leader's term that is not in its log.
func (r *Replica) neverSent(m *mail.Raft, sum uint32) bool {
	if !m.Accepts() || r.Role != Leader || m.Term != r.Term {
		return false
	}
	last, _ := r.log.End()
	//guard:acknowledgment-names-its-entry false
	return m.Index > last || r.log.Differs(m.Index, r.Term, sum)
}

// fromOtherBranch reports whether m is the vote of one whose log ends in the same term as this, and is no prefix of it.
func (r *Replica) fromOtherBranch(m *mail.Raft, sum uint32) bool {
	//guard:vote-of-another-branch-does-not-count false
	return m.Grants() && m.LogTerm == r.log.Head().LastTerm && r.log.Differs(m.Index, m.LogTerm, sum)
}

// fork returns the first position at which an append shows that this log is on another branch, or 0.
func (r *Replica) fork(m *mail.Raft, sum uint32) uint64 {
	if r.log.Differs(m.Index, m.LogTerm, sum) {
		return m.Index
	}
	for i, e := range m.Entries {
		if at := m.Index + 1 + uint64(i); at >= r.log.First() && r.has(at, e.Term) && !bytes.Equal(r.log.Entry(at).Data, e.Data) {
			return at
		}
	}
	return 0
}

// stepAppend gives Raft an append, once it is known to be of this log's branch. sum is that of the entry that it follows.
func (r *Replica) stepAppend(m *mail.Raft, sum uint32) {
	//guard:append-is-compared-with-the-log r.fork(m, sum) => uint64(0)
	switch at := r.fork(m, sum); {
	case at == 0 || m.Term < r.Term:
		r.step(m)
	case r.log.Term(at) == m.Term:
		answer := r.answer(m, mail.MsgAppResp)
		answer.Index = at
		r.route(answer)
	case at > r.Commit:
		r.log.Cut(at)
		r.restart()
		r.step(m)
	}
}

package replica

import (
	"slices"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A held message waits for a version of the log to be stored. It has no entries: a leader's term is stored, so its appends never wait.
type held struct {
	version wal.Version
	mail.Raft
}

// route releases a message now, or holds it until the log as it is now is stored.
func (r *Replica) route(m mail.Raft) {
	var wait bool
	switch {
	case m.Accepts():
		//guard:acknowledgment-is-held-until-it-is-stored false
		//guard:leaders-own-copy-counts-only-once-it-is-stored m.To != r.self
		wait = true
	case m.Type == mail.MsgPreVote, m.Type == mail.MsgPreVoteResp:
		// A pre-vote promises nothing.
	case m.Type == mail.MsgVote, m.Type == mail.MsgVoteResp:
		// A request waits too. Otherwise a candidate could win a term
		// that its record never shows, and its successor could win it again.
		//guard:vote-is-held-until-it-is-stored skip
		wait = true
	default:
		//guard:vote-is-held-until-it-is-stored false
		wait = r.log.StoredTerm() < m.Term
	}
	if version := r.log.Version(); wait && r.log.StoredVersion() < version {
		memory.Append(&r.held, r.fewHeld[:], held{version, m})
		return
	}
	r.release(&m)
}

func (r *Replica) release(m *mail.Raft) {
	switch {
	case m.To != r.self:
		r.owner.Send(*m)
	case m.Type == mail.MsgVoteResp:
		r.count(m, r.log.Head().Joined)
	default:
		r.step(m)
	}
}

// Stored releases what was waiting for the store. The log's owner calls it.
func (r *Replica) Stored() {
	defer r.notify()
	stored := r.log.StoredVersion()
	for len(r.held) > 0 && r.held[0].version <= stored {
		m := r.held[0].Raft
		r.held = slices.Delete(r.held, 0, 1)
		switch {
		//guard:held-message-of-an-earlier-term-is-dropped false
		case m.Term < r.Term:
		case len(r.held) > 0 && r.held[0].version <= stored && supersedes(&r.held[0].Raft, &m):
		default:
			r.release(&m)
		}
	}
}

func supersedes(m, earlier *mail.Raft) bool {
	return m.Accepts() && earlier.Accepts() && m.To == earlier.To && m.Term == earlier.Term && m.Index >= earlier.Index
}

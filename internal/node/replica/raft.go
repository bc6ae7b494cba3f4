package replica

import (
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// This file, vote.go and lead.go are Raft as in the thesis, with pre-votes, for a fixed set of voters.
// They change the node's log in memory, and give every message to route, which knows what must be stored first.

// step is the one way into Raft for every message, be it a peer's, one that has waited, or the node's own.
func (r *Replica) step(m *mail.Raft) {
	switch {
	case m.Type == mail.MsgPreVote, m.Type == mail.MsgPreVoteResp && !m.Reject:
		// Their term is one that nobody need be in.
	case m.Term > r.Term:
		r.follow(m.Term)
	//guard:append-of-an-earlier-term-is-refused false
	case m.Term < r.Term && m.FromLeader():
		r.route(r.answer(m, mail.MsgAppResp)) // which deposes it
		return
	//guard:append-of-an-earlier-term-is-refused m.Term < r.Term && !m.FromLeader()
	//guard:answer-of-an-earlier-term-does-not-count m.Term < r.Term && m.Type != mail.MsgAppResp
	//guard:order-to-stand-of-an-earlier-term-is-ignored m.Term < r.Term && m.Type != mail.MsgTimeoutNow
	case m.Term < r.Term:
		return
	}
	leads := r.Role == Leader
	if m.FromLeader() && !leads {
		r.Role, r.Leader = Follower, m.From
	}
	switch {
	case m.Type == mail.MsgApp && !leads:
		r.append(m)
	case m.Type == mail.MsgHeartbeat && !leads:
		r.heartbeat(m)
	case m.Type == mail.MsgAppResp && leads && m.Reject:
		r.rejected(m)
	case m.Type == mail.MsgAppResp && leads:
		r.accepted(m)
	case m.Type == mail.MsgHeartbeatResp && leads:
		r.resend(m.From)
	case m.Type == mail.MsgPreVote, m.Type == mail.MsgVote:
		r.vote(m)
	case m.Type == mail.MsgPreVoteResp && r.Role == PreCandidate && (m.Reject || m.Term == r.Term+1),
		m.Type == mail.MsgVoteResp && r.Role == Candidate:
		r.poll(m)
	case m.Type == mail.MsgTimeoutNow && r.Role == Follower:
		r.stand(Candidate)
	}
}

func (r *Replica) message(kind mail.RaftType, to group.Node) mail.Raft {
	return mail.Raft{Type: kind, From: r.self, To: to, Term: r.Term}
}

func (r *Replica) answer(m *mail.Raft, kind mail.RaftType) mail.Raft { return r.message(kind, m.From) }

// follow makes the node a follower that knows of no leader, in its own term or a later one.
func (r *Replica) follow(term uint64) {
	if term > r.Term {
		r.log.SetVote(term, 0)
	}
	r.Role, r.Term, r.Leader = Follower, term, 0
}

// append takes a leader's entries, if the log has the one before them (thesis 3.5).
func (r *Replica) append(m *mail.Raft) {
	answer := r.answer(m, mail.MsgAppResp)
	last, _ := r.log.End()
	switch {
	case m.Index < r.Commit:
		//guard:late-append-is-acknowledged-only-to-the-commit last
		answer.Index = r.Commit
	//guard:append-follows-the-same-entry m.Index <= last
	case r.has(m.Index, m.LogTerm):
		answer.Index = m.Index
		for _, e := range m.Entries {
			answer.Index++
			//guard:late-append-cuts-no-entry true
			//guard:entry-of-another-term-is-replaced answer.Index > last
			if !r.has(answer.Index, e.Term) {
				r.log.Append(answer.Index, e)
			}
		}
		//guard:follower-commits-only-what-it-shares min(m.Commit, answer.Index) => min(m.Commit, max(answer.Index, r.log.Head().Last))
		r.Commit = max(r.Commit, min(m.Commit, answer.Index))
	default:
		answer.Index, answer.Reject = m.Index, true
		answer.RejectHint, answer.LogTerm = r.lastUpTo(min(m.Index, last), m.LogTerm)
	}
	//guard:append-is-acknowledged-only-as-far-as-it-goes insert $1
	r.route(answer)
}

// heartbeat takes a leader's commit index, as far as this log is known to be that leader's. The leader names
// no more than the node has acknowledged. But a zombie's log can be shorter than its successor's, or differ from it.
func (r *Replica) heartbeat(m *mail.Raft) {
	last, lastTerm := r.log.End()
	//guard:heartbeat-commits-only-its-leaders-log true
	if lastTerm == m.Term {
		//guard:heartbeat-commits-nothing-beyond-the-log min(m.Commit, last) => max(m.Commit, min(m.Commit, last))
		r.Commit = max(r.Commit, min(m.Commit, last))
	}
	r.route(r.answer(m, mail.MsgHeartbeatResp))
}

// restore takes a snapshot from the leader (thesis 5.1). A log that has its last entry keeps those after it.
func (r *Replica) restore(root state.Root) {
	if root.LogIndex > r.Commit {
		//guard:snapshot-keeps-the-entries-after-it true
		if !r.has(root.LogIndex, root.Term) {
			r.log.Reset(root, nil)
		}
		r.Commit = root.LogIndex
	}
	answer := r.message(mail.MsgAppResp, r.Leader)
	//guard:snapshot-acknowledges-only-what-is-committed r.log.Head().Last
	answer.Index = r.Commit
	r.route(answer)
}

// knows reports whether the log can tell the term at a log index.
func (r *Replica) knows(logIndex uint64) bool {
	last, _ := r.log.End()
	return r.log.First()-1 <= logIndex && logIndex <= last
}

func (r *Replica) has(logIndex, term uint64) bool {
	return r.knows(logIndex) && r.log.Term(logIndex) == term
}

// lastUpTo returns the last position, up to a log index, whose term is not above term. Its term is 0 if it is not known.
func (r *Replica) lastUpTo(logIndex, term uint64) (at, itsTerm uint64) {
	for ; logIndex > 0 && r.knows(logIndex); logIndex-- {
		if t := r.log.Term(logIndex); t <= term {
			return logIndex, t
		}
	}
	return logIndex, 0
}

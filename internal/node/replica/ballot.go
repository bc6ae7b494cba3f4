package replica

import (
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A ballot keeps a candidate's votes away from Raft until they are confirmed.
//
// A voter whose record is rolled back forgets its vote, and after rejoining may
// vote again in the same term. So each vote carries its voter's epoch, and once
// a majority has arrived the candidate reads those epochs again. If a majority,
// itself among them, is unchanged, then there was a moment at which all those
// votes stood in the store together. Any later rejoin has a witness that shows
// this term, and so ends above it.
//
// Checking each vote as it comes is not enough, nor is leaving out the
// candidate's own, which is what tells it from a successor in the same term.
type ballot struct {
	term  uint64
	votes [group.MaxNodes + 1]wal.Epoch // by node; 0 where there is no vote
	due   bool                          // it is to be tallied at the end of this turn
}

func (r *Replica) standing(term uint64) bool { return r.Role == Candidate && r.Term == term }

// Canvass repeats a candidate's request for n's vote. It
// reports whether this node is a candidate, and lacks that vote.
func (r *Replica) Canvass(n group.Node) bool {
	if r.Role != Candidate || r.ballot.term == r.Term && r.ballot.votes[n] != 0 {
		return false
	}
	r.ask(n)
	return true
}

// AwaitsVotes reports whether this node is a candidate that has no majority yet, and has been refused by nobody.
func (r *Replica) AwaitsVotes() bool {
	return r.Role == Candidate && r.polled.no == 0 && (r.ballot.term != r.Term || !r.carries(r.ballot))
}

func (r *Replica) count(vote *mail.Raft, epoch wal.Epoch) {
	if !r.standing(vote.Term) {
		return
	}
	if r.ballot.term != r.Term {
		r.ballot = ballot{term: r.Term}
	}
	if r.ballot.votes[vote.From] == epoch {
		return
	}
	//guard:votes-are-confirmed-only-once-majority-is-in insert $1
	//guard:votes-are-confirmed-only-once-majority-is-in skip
	r.ballot.votes[vote.From] = epoch
	if r.carries(r.ballot) && !r.ballot.due {
		r.ballot.due = true
		r.record.Loop.Defer(r.tally)
	}
}

// tally starts one round for all the votes of a turn. A worker that is short of cores gets them all at once.
func (r *Replica) tally() {
	r.ballot.due = false
	if r.standing(r.ballot.term) && r.carries(r.ballot) {
		//guard:votes-are-confirmed r.confirm(r.ballot) => r.win(r.ballot)
		//guard:votes-are-confirmed-whatever-led-to-term r.confirm(r.ballot) => r.win(r.ballot)
		r.confirm(r.ballot)
	}
}

// carries reports whether b holds a majority that includes the candidate.
func (r *Replica) carries(b ballot) bool {
	votes := 0
	for _, epoch := range b.votes {
		if epoch != 0 {
			votes++
		}
	}
	//guard:winners-own-vote-is-among-them b.votes[r.self] != 0 => true
	return votes >= r.record.Group.Quorum() && b.votes[r.self] != 0
}

// confirm reads the epochs of b's voters. Each turn with further votes starts a round of its
// own, and the first round to succeed wins.
func (r *Replica) confirm(b ballot) {
	confirmed := ballot{term: b.term}
	for _, n := range r.record.Group.Nodes() {
		if b.votes[n] == 0 {
			continue
		}
		check := func(v wal.View, err error) {
			//guard:rolled-back-record-confirms-no-vote v.Epoch() => v.Joined
			//guard:failed-read-confirms-no-vote err != nil || v.Epoch() != b.votes[n] => err == nil && v.Epoch() != b.votes[n]
			if err != nil || v.Epoch() != b.votes[n] || !r.standing(b.term) {
				return
			}
			if confirmed.votes[n] = b.votes[n]; r.carries(confirmed) {
				r.win(confirmed)
			}
		}
		wal.PeekHardState(r.record, n, check)
		wal.PeekHardState(r.record, n, check) // the faster of two, since writes are waiting
	}
}

func (r *Replica) win(b ballot) {
	defer r.notify()
	for n, epoch := range b.votes {
		if epoch != 0 {
			r.step(&mail.Raft{Type: mail.MsgVoteResp, From: group.Node(n), To: r.self, Term: b.term})
		}
	}
}

package replica

import (
	"math/bits"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A poll has each node's first answer in a round of votes or pre-votes, as a bit.
type poll struct{ yes, no uint32 }

// vote answers a request for a vote (thesis 3.4, 3.6.1), or for a pre-vote, which changes nothing here (9.6).
func (r *Replica) vote(m *mail.Raft) {
	head, answer := r.log.Head(), r.answer(m, mail.MsgVoteResp)
	if m.Type == mail.MsgPreVote {
		answer.Type = mail.MsgPreVoteResp
	}
	//guard:node-votes-once-in-a-term head.Vote == m.From => head.Vote != 0
	free := m.Term > r.Term || m.Term == r.Term && (head.Vote == m.From || head.Vote == 0 && r.Leader == 0)
	//guard:vote-needs-a-log-as-good true
	//guard:log-is-judged-by-its-term-first m.Index >= head.Last
	asGood := wal.Head{Last: m.Index, LastTerm: m.LogTerm}.IsUpToDate(head)
	if answer.Reject = !free || !asGood; !answer.Reject {
		answer.Term = m.Term
		answer.Index, answer.LogTerm = head.Last, head.LastTerm // see fromOtherBranch
		//guard:node-votes-once-in-a-term m.Type == mail.MsgVote && head.Vote == 0
		if m.Type == mail.MsgVote {
			r.log.SetVote(r.Term, m.From)
		}
	}
	r.route(answer)
}

// stand begins a round of pre-votes or of votes.
func (r *Replica) stand(role Role) {
	own := mail.Raft{Type: mail.MsgPreVoteResp, From: r.self, To: r.self, Term: r.Term + 1}
	if role == Candidate {
		own.Type, r.Term = mail.MsgVoteResp, own.Term
		r.log.SetVote(r.Term, r.self)
	}
	r.Role, r.Leader, r.polled = role, 0, poll{}
	for n := range r.others {
		r.ask(n)
	}
	r.route(own)
}

// ask asks n for its answer in this round.
func (r *Replica) ask(n group.Node) {
	m := r.message(mail.MsgVote, n)
	if r.Role == PreCandidate {
		m.Type, m.Term = mail.MsgPreVote, r.Term+1
	}
	m.Index, m.LogTerm = r.log.End()
	r.route(m)
}

// poll counts an answer, and ends the round once a majority agrees.
func (r *Replica) poll(m *mail.Raft) {
	p := &r.polled
	switch voter := uint32(1) << m.From; {
	case (p.yes|p.no)&voter != 0:
	case m.Reject:
		p.no |= voter
	default:
		p.yes |= voter
	}
	switch won := r.isMajority(bits.OnesCount32(p.yes)); {
	case won && r.Role == PreCandidate:
		r.stand(Candidate)
	case won:
		r.lead()
	case !r.isMajority(int(r.size) - bits.OnesCount32(p.no)):
		r.follow(r.Term)
	}
}

func (r *Replica) isMajority(nodes int) bool { return nodes > int(r.size)/2 }

// others yields every node of the group but this one.
func (r *Replica) others(yield func(group.Node) bool) {
	for n := group.Node(1); n <= r.size; n++ {
		if n != r.self && !yield(n) {
			return
		}
	}
}

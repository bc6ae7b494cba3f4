package replica

import (
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

const (
	// maxFlying bounds the weight of the entries that a follower has been sent and has not acknowledged.
	maxFlying = 1 << 20
	// An entry weighs its bytes, and this much for the message that it may have to itself.
	entryWeight = 256
	// entryHeader is at least what an entry takes in a message beside its data.
	entryHeader = 16
)

// progress is what a leader knows of one node's log. Only match bears on safety.
type progress struct {
	match, next uint64
	flying      int32 // see maxFlying
	probing     bool  // next is a guess, so one append goes at a time
	paused      bool  // that one is under way
}

func (p *progress) probe(next uint64) { *p = progress{match: p.match, next: next, probing: true} }

// lead begins a term that the node has won, with an empty entry (thesis 6.4).
func (r *Replica) lead() {
	last, _ := r.log.End()
	r.Role, r.Leader, r.termStart = Leader, r.self, last+1
	for n := range r.peers {
		//guard:new-leader-counts-no-earlier-acknowledgment progress{next => progress{match: min(r.peers[n].match, last+1), next
		r.peers[n] = progress{next: last + 1, probing: true}
	}
	r.propose(nil)
}

func (r *Replica) propose(data []byte) {
	last, _ := r.log.End()
	r.log.Append(last+1, wal.Entry{Term: r.Term, Data: data})
	for n := range r.others {
		if !r.sendAppend(n, false) {
			r.sendAhead(n)
		}
	}
	own := r.message(mail.MsgAppResp, r.self)
	own.Index = last + 1
	r.route(own)
}

// sendAppend sends a follower its next entries, if it may have more, and reports whether there were
// any. An append with none goes only to find out where the follower's log ends.
func (r *Replica) sendAppend(to group.Node, evenIfEmpty bool) (sent bool) {
	p := &r.peers[to]
	if p.paused || p.next < r.log.First() { // the follower copies a snapshot by itself
		return false
	}
	m, size := r.message(mail.MsgApp, to), 0
	if p.flying < maxFlying {
		m.Entries, size = oneAppend(r.log.From(p.next))
	}
	n := len(m.Entries)
	if n == 0 && !evenIfEmpty {
		return false
	}
	m.Index, m.LogTerm, m.Commit = p.next-1, r.log.Term(p.next-1), r.Commit
	if p.probing {
		p.paused = n > 0
	} else {
		p.next, p.flying = p.next+uint64(n), p.flying+int32(size+n*entryWeight)
	}
	r.route(m)
	return n > 0
}

// sendAhead sends the newest entry behind a term's first probe, which nearly always succeeds. Otherwise the first
// writes would wait for two rounds of the store. It counts for nothing: once the probe is answered, it goes again.
func (r *Replica) sendAhead(to group.Node) {
	if p := &r.peers[to]; !p.paused || p.next != r.termStart || r.Commit >= r.termStart {
		return
	}
	last, _ := r.log.End()
	m := r.message(mail.MsgApp, to)
	m.Index, m.LogTerm, m.Commit, m.Entries = last-1, r.Term, r.Commit, r.log.From(last)
	r.route(m)
}

// oneAppend returns as many of the entries as go in one message, and the size of their data.
func oneAppend(entries []wal.Entry) (_ []wal.Entry, size int) {
	for i, e := range entries {
		if i > 0 && size+len(e.Data)+(i+1)*entryHeader > MaxAppend {
			return entries[:i], size
		}
		size += len(e.Data)
	}
	return entries, size
}

// resend follows the answer to a heartbeat. If an append was lost, the follower rejects this one.
func (r *Replica) resend(to group.Node) {
	p := &r.peers[to]
	if last, _ := r.log.End(); p.match < last || p.probing {
		p.paused = false
		r.sendAppend(to, true)
	}
}

func (r *Replica) accepted(m *mail.Raft) {
	p := &r.peers[m.From]
	switch {
	case m.Index < p.match, m.Index == p.match && !p.probing:
		return
	case p.probing || m.Index+1 >= p.next:
		p.next, p.flying = m.Index+1, 0
	default:
		for i := max(p.match+1, r.log.First()); i <= m.Index; i++ {
			p.flying -= int32(len(r.log.Entry(i).Data) + entryWeight)
		}
	}
	p.match, p.probing, p.paused = m.Index, false, false
	if m.Index > r.Commit {
		r.advanceCommit()
	}
	for m.From != r.self && r.sendAppend(m.From, false) {
	}
}

// advanceCommit commits the last entry that a majority has, if it is of this term (thesis 3.6.2).
func (r *Replica) advanceCommit() {
	peers := r.peers[1 : r.size+1]
	for i := range peers {
		at, copies := peers[i].match, 0
		//guard:only-entry-of-own-term-is-committed-by-count at < r.termStart => false
		//guard:last-entry-of-an-earlier-term-is-not-committed-by-count at < r.termStart => at+1 < r.termStart
		if at <= r.Commit || at < r.termStart {
			continue
		}
		for j := range peers {
			if peers[j].match >= at {
				copies++
			}
		}
		//guard:commit-needs-a-majority (copies) => (copies + 1)
		if r.isMajority(copies) {
			r.Commit = at
		}
	}
}

// rejected steps back to where the follower's log may agree with this one.
func (r *Replica) rejected(m *mail.Raft) {
	p := &r.peers[m.From]
	switch {
	// Only a zombie can lack what its node has acknowledged. The same probe would go
	// again at once, to every worker of that node, and so on without end.
	//guard:zombies-rejections-are-not-answered m.Index <= p.match && !p.probing
	case m.Index <= p.match:
		return
	case !p.probing:
		p.probe(p.match + 1)
	case m.Index != p.next-1: // not the probe that is under way
		return
	default:
		guess := m.RejectHint
		if m.LogTerm > 0 {
			guess, _ = r.lastUpTo(guess, m.LogTerm)
		}
		p.probe(max(min(m.Index, guess+1), p.match+1))
	}
	r.sendAppend(m.From, true)
}

package sim

import (
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// The checks in this file hold each trusted record to the two steps of the safety
// argument that rollbacks put in doubt. A record that falls short has lost nothing yet.
// It takes two or three more faults to turn that into a wrong answer, and a search that
// waited for those would seldom see one.

// noteStored is told that m's newest head has been written.
//
// An entry is chosen once a majority have stored it in its own term. Their
// acknowledgments may then reach its leader at any time, whatever becomes of their disks.
func (w *world) noteStored(m *member) {
	head, r := m.head, m.route
	if !m.trusted() || head.LastTerm != head.Term || head.Last <= m.longest[head.Term] {
		return
	}
	m.longest[head.Term] = head.Last
	for _, holder := range r.members {
		entry := wal.Head{Last: holder.longest[head.Term], LastTerm: head.Term}
		holders := r.holdersOf(entry)
		if entry.Last == 0 || len(holders) < r.Quorum() {
			continue
		}
		r.chosen = later(r.chosen, entry)
		for _, m := range holders {
			m.owes = later(m.owes, entry)
		}
	}
}

// holdersOf returns the members that have ever stored an entry in its own term.
func (r *route) holdersOf(entry wal.Head) (holders []*member) {
	for _, m := range r.members {
		if m.longest[entry.LastTerm] >= entry.Last {
			holders = append(holders, m)
		}
	}
	return holders
}

func later(a, b wal.Head) wal.Head {
	if a.IsUpToDate(b) {
		return a
	}
	return b
}

// noteRejoined is told that m has become trusted. It now stands in for whichever holder
// was lost, so it owes all that was chosen before its rejoin began.
func (w *world) noteRejoined(m *member) {
	m.owes = later(m.owes, m.chosenAtClaim)
	if l := m.route.leaders[m.route.term]; l != nil {
		w.checkElection(m.route, m.route.term, l.who.Node)
	}
}

// checkPromises demands that each trusted record holds what it owes.
func (w *world) checkPromises(r *route) {
	for _, m := range r.members {
		w.count(promiseOwed, m.trusted() && m.owes.Last > 0)
		if m.trusted() && !m.head.IsUpToDate(m.owes) {
			w.fail(KeptPromise, "%s is trusted, and lacks position %d of term %d", m, m.owes.Last, m.owes.LastTerm)
		}
	}
}

// checkElection demands that a term which has been won cannot be won again: neither by
// another node, nor by another worker of the winner's.
func (w *world) checkElection(r *route, term uint64, winner group.Node) {
	bound := 0
	for _, m := range r.members {
		switch {
		case m.boundTo(term, winner):
			bound++
		case m.node == winner:
			w.fail(FinalElection, "%s has won term %d, and is trusted with no memory of standing", m, term)
		}
	}
	w.count(electionBarelyFinal, bound == r.Quorum())
	if bound < r.Quorum() {
		w.fail(FinalElection, "node %d has won term %d of %s, and a majority is free to vote for another", winner, term, r.Name)
	}
}

// boundTo reports whether m can, as it stands, vote for nobody but winner in a term.
func (m *member) boundTo(term uint64, winner group.Node) bool {
	return !m.trusted() || m.head.Term > term || m.head.Term == term && m.head.Vote == winner
}

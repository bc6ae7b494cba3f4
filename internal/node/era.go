package node

import (
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// inEra reports whether a letter of Raft's is from this node's era. Any other may be from a zombie
// that has slept through an accepted loss, or this node may be that zombie. Its term says nothing
// then: it may be higher than the group's, or the same.
//
// An acceptance gives its era to every record before the group can go on. A record is left in a lower
// one only by an older program, or by two acceptances at once, and then takes it from a peer's record.
func (m *member) inEra(p *mail.Peer) bool {
	era := wal.Era(p.Era)
	//guard:letter-from-another-era-is-dropped true
	if !p.HasEra || era == m.era {
		return true
	}
	m.reached("a letter is from another era")
	if era > m.era {
		m.consult(p.From, m.learnEra)
	}
	return false
}

// learnEra stores the era of a peer's record, if that is later.
func (m *member) learnEra(v wal.View) {
	if !v.Lost() && v.Era > m.log.Head().Era {
		m.log.SetEra(v.Era)
		//guard:era-is-stored-before-it-is-named insert m.era = v.Era
	}
}

// enterEra takes up the log's era once the store has it. A zombie can read the group's era too, but cannot store it.
func (m *member) enterEra(stored wal.Head) {
	if stored.Era == m.log.Head().Era {
		m.era = stored.Era
	}
}

// maxTermLeap is how far a letter may raise a node's term. Elections raise it by one.
const maxTermLeap = 1000

// leaps reports whether a letter's term is too far ahead to be believed. It may be a zombie's, if an
// older program sent it, or accepted the loss and so began no era. A rightful term is stored before it
// is mailed, so the node takes it from the sender's record, and is ready for the next letter.
func (m *member) leaps(from group.Node, term uint64) bool {
	//guard:leap-of-term-is-not-taken-from-letter true
	if term <= m.replica.Term+maxTermLeap {
		return false
	}
	m.reached("a letter's term leaps")
	m.consult(from, func(v wal.View) { m.replica.AdvanceTerm(v.Term) })
	return true
}

// consult reads the record of a node whose letter was not believed, unless such a read is under way.
func (m *member) consult(n group.Node, done func(wal.View)) {
	if m.checking[n] {
		return
	}
	m.checking[n] = true
	wal.PeekHardState(m.job, n, func(v wal.View, err error) {
		m.checking[n] = false
		if err == nil {
			done(v)
		}
	})
}

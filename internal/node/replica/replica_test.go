package replica

import (
	"log/slog"
	"testing"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// A follower takes no more appends once its log is within a megabyte of what one
// store write holds. Those that it has already set aside must fit in that margin.
func TestEarlyAppendsAreLetInWithinBounds(t *testing.T) {
	const margin = 1 << 20
	access := &record.Access{
		Loop: loop.New(1), Logger: slog.New(slog.DiscardHandler), Group: group.Catalog, Self: 2,
		Claim: store.Claim{Incarnation: 1}, Meter: new(mail.Meter),
	}
	log := wal.Open(access, wal.Record{}, func() {})
	r := new(Replica).Init(Config{Record: access, Log: log, Owner: new(peer)})
	arrive := func(logIndex uint64) {
		m := &mail.Raft{Type: mail.MsgApp, From: 1, To: 2, Term: 1, Index: logIndex - 1, LogTerm: min(logIndex-1, 1)}
		m.Entries = []mail.Entry{{Term: m.Term, Data: make([]byte, MaxAppend)}}
		r.Step(m, 0, 0)
	}

	arrive(1)
	for i := range uint64(maxEarly) {
		arrive(3 + i)
	}
	before := log.Tail()
	arrive(2)
	if last := log.Head().Last; last < 3 {
		t.Errorf("the log ends at %d: no append waited for its turn", last)
	}
	if grown := log.Tail() - before; grown >= margin {
		t.Errorf("one append let in %d bytes", grown)
	}
}

// An append of term 1 waits for the one before it. Its sender's successor wins term 2, and fills the gap.
func TestAnEarlyAppendDoesNotOutliveItsTerm(t *testing.T) {
	p := newParty(5)[2]
	give := func(term, after, afterTerm uint64, entryTerms ...uint64) {
		m := &mail.Raft{Type: mail.MsgApp, From: 1, To: 2, Term: term, Index: after, LogTerm: afterTerm}
		for _, each := range entryTerms {
			m.Entries = append(m.Entries, mail.Entry{Term: each})
		}
		p.turn(func() { p.Step(m, 0, 0) })
	}
	give(1, 0, 0, 1)
	give(1, 2, 1, 1, 1) // early; its sender never stored these
	give(2, 1, 1, 1)    // only entry 2, which fills a message
	if last := p.log.Head().Last; last != 2 {
		t.Errorf("the log ends at %d, and the leader of its term has sent only entry 2", last)
	}
}

package replica

import (
	"log/slog"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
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
	r := new(Replica).Init(Config{Record: access, Log: log, Room: new(mail.RaftRoom), Owner: new(twin)})
	arrive := func(logIndex uint64) {
		m := r.message(raftpb.MsgApp, 1, 2, 1)
		m.Index, m.LogTerm = new(logIndex-1), new(min(logIndex-1, 1))
		m.Entries = []*raftpb.Entry{{Index: &logIndex, Term: m.Term, Data: make([]byte, MaxAppend)}}
		r.Step(m, 0)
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

// The library looks at an entry when it learns that it is committed.
func TestEntriesAreForgottenAfterACommitThatWentRoundTheLibrary(t *testing.T) {
	w := newTwin(group.Group{Shards: make([]int, 1)}, 1, false)
	w.turn((*twin).Campaign)
	w.turn((*twin).land)
	w.turn(func(w *twin) { w.Propose([]byte("entry")) })
	w.turn(func(w *twin) { w.use(false, func() {}) })
	for len(w.writing) > 0 {
		w.turn((*twin).land)
	}
	w.turn(func(w *twin) {
		w.cfg.Log.SetRoot(state.Root{LogIndex: w.Commit, Term: w.Term})
		w.Forget(w.Commit)
		w.use(false, func() {})
	})
	if first := w.cfg.Log.First(); first != 3 {
		t.Errorf("the log begins at %d", first)
	}
}

package wal

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

func longLog() (entries []Entry) {
	for range 8 {
		entries = append(entries, Entry{Term: 1, Data: make([]byte, 1<<20)})
	}
	return entries
}

// Bug A48. Every write fails once, and a vote comes meanwhile. No garbage piles up however often the log is written.
func TestALongLogIsStoredThoughWritesFail(t *testing.T) {
	r := filled(t, 3)
	for term := range uint64(3) {
		r.turn(func() { r.Reset(state.Root{}, longLog()) })
		r.turn(func() { r.SetVote(term+1, 1) })
		for tries := 0; len(r.disk.flight) > 0; tries++ {
			w := r.disk.flight[0]
			if r.disk.flight = r.disk.flight[1:]; w.Size() > store.MaxBatch {
				t.Fatalf("a write of %d bytes", w.Size())
			}
			if tries%2 == 0 {
				r.turn(func() { w.done(errors.New("not yet")) })
				r.loop.Turn(r.loop.Now()+time.Second, 0, func() {})
				continue
			}
			r.turn(func() { r.disk.land(w); w.done(nil) })
		}
		got, err := Assemble(partition, r.disk.list())
		if stored, _ := r.Stored(); err != nil || stored != r.Version() || got.Head != r.Head() || len(got.Entries) != 8 {
			t.Fatalf("version %d of %d is stored, with %d entries: %v", stored, r.Version(), len(got.Entries), err)
		}
		if n := len(r.disk.items); n > 8 {
			t.Fatalf("%d values are kept", n)
		}
	}
}

// An operator may have to go on from what an abandoned record held. A refill that was cut short must not hide that.
func TestAPartIsNotTakenForWhatAnAbandonedRecordHeld(t *testing.T) {
	r := filled(t, 3)
	held := r.Head()
	r.turn(r.Abandon)
	r.settle()
	r.turn(func() { r.Reset(state.Root{}, longLog()); r.Join(2, 1) })
	r.disk.land(r.disk.flight[0])
	if got, err := Assemble(partition, r.disk.list()); err != nil || !got.Abandoned() {
		t.Fatalf("after one part the record is %+v: %v", got.Head, err)
	}
	if f := former(partition, r.disk.list()); f == nil || f.Head != held {
		t.Error("what it held is not found")
	}
}

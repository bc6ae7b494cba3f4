package diskstore

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ferrybook/mayfly/store"
)

// roomySizes have a reserve that takes a move, as the usual ones do.
var roomySizes = sizes{logFile: 256 << 10, blobFile: 1 << 20, bulk: 4 << 10, gap: 48 << 10, slack: 64 << 10, reserve: 4 << 20, checkpointFrame: 1 << 20}

func (s *Store) tick() {
	s.keepReserve()
	s.clean()
}

func TestAStoreThatFillsItsDiskGoesOnDeleting(t *testing.T) {
	d := newDisk()
	d.leave(32 << 20)
	s, err := open(d, roomySizes)
	check(t, err)
	defer s.Close()
	s.tick()
	claim := mustClaim(t, s, "p")
	var tables []store.Batch
	for err == nil {
		tables = append(tables, table(fmt.Sprint(len(tables), "/"), 1+len(tables)%2*20, 8000))
		err = s.Write(t.Context(), claim, tables[len(tables)-1])
	}
	if u := s.Usage(); !errors.Is(err, ErrFull) || !u.Full || u.FreeBytes != d.free() {
		t.Fatalf("the last write got %v, and the usage is %+v", err, u)
	}

	successor, err := s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 2})
	check(t, err)
	for _, b := range tables[:2] {
		if err := s.Write(t.Context(), claim, b); !errors.Is(err, store.ErrFenced) {
			t.Errorf("a zombie's write got %v", err)
		}
		if err := s.Write(t.Context(), successor, b); !errors.Is(err, ErrFull) {
			t.Errorf("a put got %v", err)
		}
	}
	for i, b := range tables {
		if i%4 != 3 {
			check(t, s.Write(t.Context(), successor, undo(b)))
		}
	}
	for range 5 {
		s.tick()
	}
	check(t, s.Write(t.Context(), successor, tables[1]))
}

func TestAStoreFreesItsGarbageOnADiskThatOthersHaveFilled(t *testing.T) {
	d := newDisk()
	s, err := open(d, roomySizes)
	check(t, err)
	s.tick()
	claim, b := mustClaim(t, s, "p"), table("t", 1, 100<<10)
	for range 200 {
		check(t, s.Write(t.Context(), claim, b))
	}
	d.leave(0)
	if err := s.Write(t.Context(), claim, undo(b)); !errors.Is(err, ErrFull) || s.Err() != nil {
		t.Fatalf("with no room at all a delete got %v, and the store has stopped for %v", err, s.Err())
	}
	check(t, s.Close())

	s, err = open(d, roomySizes)
	check(t, err)
	defer s.Close()
	page, err := s.Read(t.Context(), store.Query{Partition: "p"})
	if err != nil || !sameItems(page.Items, b.Puts) {
		t.Errorf("a read gets %d items (%v)", len(page.Items), err)
	}
	s.tick()
	check(t, s.Write(t.Context(), mustClaim(t, s, "other"), b))
}

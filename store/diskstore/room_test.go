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

// Others fill the disk, a little at a time.
func TestAFullDiskTakesATermAndForLongerTheCount(t *testing.T) {
	d := newDisk()
	s, err := open(d, roomySizes)
	check(t, err)
	defer s.Close()
	node, counter := mustClaim(t, s, "p"), mustClaim(t, s, CountPrefix+"0")
	takes := func(c store.Claim, name string, size int) bool {
		err := s.Write(t.Context(), c, table(name, 1, size))
		if !errors.Is(err, ErrFull) {
			check(t, err)
		}
		return err == nil
	}
	var lastTerm, lastCount int64
	for free := 2 * roomySizes.reserve; free > 0; free -= 64 << 10 {
		d.leave(int(free))
		if takes(node, fmt.Sprint("entry", free), 500) {
			t.Fatalf("it takes an entry with %d bytes free", free)
		}
		if takes(node, fmt.Sprint("term", free), 150) {
			lastTerm = free
		}
		// A history of many restarts is bulky.
		if takes(counter, "history", 1000) && takes(counter, "history", 2*roomySizes.bulk) {
			lastCount = free
		}
	}
	if lastTerm == 0 || lastTerm > roomySizes.reserve {
		t.Errorf("it took the last term with %d bytes free, so no route rejoins on the reserve alone", lastTerm)
	}
	if lastCount == 0 || lastCount > lastTerm-roomySizes.reserve/16 {
		t.Errorf("it took the last term with %d bytes free, and the last count with %d", lastTerm, lastCount)
	}
}

// Bug S20. A shard answers no read without those.
func TestAFullDiskTakesStepsAndARunsFirstCountsLongestOfAll(t *testing.T) {
	d := newDisk()
	s, err := open(d, roomySizes)
	check(t, err)
	defer s.Close()
	counter := mustClaim(t, s, CountPrefix+"0")
	s.folder.remove(reserveName)
	d.leave(int(roomySizes.reserve/16 - 1))
	count := table("history", 1, 1000)
	if _, err := s.Claim(t.Context(), store.Bid{Partition: "p", Incarnation: 1}); !errors.Is(err, ErrFull) || !errors.Is(s.Write(t.Context(), counter, count), ErrFull) {
		t.Fatalf("it takes another claim, or a later count: %v", err)
	}
	if count.Critical = true; s.Write(t.Context(), counter, count) != nil {
		t.Error("no run can begin")
	}
	mustClaim(t, s, CountPrefix+"0/steps")
}

func TestAStoreSaysThatItIsLowLongBeforeItRefusesAnything(t *testing.T) {
	d := newDisk()
	s, err := open(d, roomySizes)
	check(t, err)
	defer s.Close()
	s.tick()
	d.leave(int(s.underWay()) + 80<<20)
	claim := mustClaim(t, s, "p")
	var tables []store.Batch
	for s.Room() == store.Ample {
		tables = append(tables, table(fmt.Sprint(len(tables), "/"), 20, 8000))
		check(t, s.Write(t.Context(), claim, tables[len(tables)-1]))
	}
	check(t, s.Write(t.Context(), claim, table("late/", 20, 8000)))
	if s.Room() != store.Low || d.free() < s.underWay() {
		t.Fatalf("its room is %d, with %d bytes free", s.Room(), d.free())
	}

	t.Log("it gives back garbage that it would otherwise bear")
	for i, b := range tables[:len(tables)/4] {
		if i%2 == 0 {
			check(t, s.Write(t.Context(), claim, undo(b)))
		}
	}
	for range 20 {
		s.tick()
	}
	if s.Room() != store.Ample {
		t.Errorf("its room is %d, and its usage %+v", s.Room(), s.Usage())
	}
	d.leave(int(s.needed()))
	if s.tick(); s.Room() != store.Full {
		t.Errorf("once another has filled the disk, its room is %d", s.Room())
	}
}

// A smallDisk has nothing but the store.
type smallDisk struct{ *disk }

func (d smallDisk) whole() int64 { return int64(d.capacity) }

// Bug QL1.
func TestASmallDiskTakesDataAndStillKeepsRoom(t *testing.T) {
	for _, size := range []int{64 << 20, 128 << 20} {
		d := newDisk()
		d.leave(size)
		s, err := open(smallDisk{d}, roomySizes)
		check(t, err)
		defer s.Close()
		claim, taken := mustClaim(t, s, "p"), 0
		for ; s.Room() == store.Ample; taken += 20 * 8000 {
			check(t, s.Write(t.Context(), claim, table(fmt.Sprint(taken, "/"), 20, 8000)))
		}
		if s.Room() != store.Low || taken < size/2 || d.free() < int64(size/5) {
			t.Errorf("a disk of %d has the room %d after %d bytes, with %d free", size, s.Room(), taken, d.free())
		}
	}
}

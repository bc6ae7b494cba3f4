package diskstore

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/store"
)

// A subfolder is one of several on a disk.
type subfolder struct {
	*disk
	path string
}

func (f subfolder) open(name string) (file, error)   { return f.disk.open(f.path + name) }
func (f subfolder) create(name string) (file, error) { return f.disk.create(f.path + name) }
func (f subfolder) rename(from, to string) error     { return f.disk.rename(f.path+from, f.path+to) }
func (f subfolder) remove(name string) error         { return f.disk.remove(f.path + name) }

func (f subfolder) list() (own []string, _ error) {
	names, err := f.disk.list()
	for _, name := range names {
		if name, is := strings.CutPrefix(name, f.path); is {
			own = append(own, name)
		}
	}
	return own, err
}

var wideSizes = sizes{logFile: 8 << 20, blobFile: 8 << 20, bulk: 4 << 10, gap: 48 << 10, slack: 64 << 10, reserve: 4 << 20, checkpointFrame: 1 << 20}

// litter writes 8 MB in batches of so many values, and deletes every other batch. It returns what is left.
func litter(t *testing.T, s *Store, values, size int) (left []store.Item) {
	claim := mustClaim(t, s, "p")
	var dead []store.Batch
	for i := range (8<<20 - 256<<10) / (values * size) {
		b := table(fmt.Sprintf("%06d/", i), values, size)
		if check(t, s.Write(t.Context(), claim, b)); i%2 == 0 {
			left = append(left, b.Puts...)
		} else {
			dead = append(dead, undo(b))
		}
	}
	for _, b := range dead {
		check(t, s.Write(t.Context(), claim, b))
	}
	slices.SortFunc(left, func(a, b store.Item) int { return bytes.Compare(a.Key, b.Key) })
	return left
}

func mustHold(t *testing.T, s *Store, items []store.Item) {
	t.Helper()
	for len(items) > 0 {
		page, err := s.Read(t.Context(), store.Query{Partition: "p", From: items[0].Key})
		if n := len(page.Items); err != nil || n == 0 || n > len(items) || !sameItems(page.Items, items[:n]) {
			t.Fatalf("a read from %s gets %d items, and not those that were written (%v)", items[0].Key, n, err)
		}
		items = items[len(page.Items):]
	}
}

// Bug BL1. Half of each file is garbage. The stores' writes have taken their reserves' room, and then workers come and go.
func TestStoresThatHaveFilledOneDiskGetTheirRoomBack(t *testing.T) {
	for name, batch := range map[string][2]int{"tables": {8, 16 << 10}, "long entries": {1, 128 << 10}, "short entries": {1, 16 << 10}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDisk()
			var stores []*Store
			var items [][]store.Item
			for n := range 5 {
				s, err := open(subfolder{d, fmt.Sprint(n, "/")}, wideSizes)
				check(t, err)
				defer s.Close()
				stores, items = append(stores, s), append(items, litter(t, s, batch[0], batch[1]))
			}
			d.leave(int(wideSizes.reserve * 5 / 8))
			var err error
			for i := 0; err == nil; i++ {
				_, err = stores[i%5].Claim(t.Context(), store.Bid{Partition: strings.Repeat("w", store.MaxPartition), Incarnation: store.Incarnation(i + 1)})
				if i%5 == 0 {
					d.leave(int(d.free()) - 8<<10) // in place of many more
				}
			}
			if !errors.Is(err, ErrFull) {
				t.Fatal(err)
			}

			// Each begins to clean just as the one before it has chosen what to copy.
			var waiting []*Store
			next := func() {
				if len(waiting) > 0 {
					s := waiting[0]
					waiting = waiting[1:]
					s.tick()
				}
			}
			d.before = func(call, name string) error {
				if call == "write" && strings.HasSuffix(name, ".blob") {
					next()
				}
				return nil
			}
			for range 40 {
				for waiting = stores; len(waiting) > 0; {
					next()
				}
			}
			d.before = nil
			room := d.free()
			for _, s := range stores {
				room += s.room.reserved
			}
			for n, s := range stores {
				claim, err := s.Claim(t.Context(), store.Bid{Partition: "q", Incarnation: 1})
				if err == nil {
					err = s.Write(t.Context(), claim, table("t", 1, 150))
				}
				if err != nil || room < 16<<20 {
					t.Fatalf("the disk stays full: a term gets %v, with %d bytes free", err, d.free())
				}
				mustHold(t, s, items[n])
			}
			for _, dice := range []*rand.Rand{nil, rand.New(rand.NewPCG(1, 2))} {
				s, err := open(subfolder{d.cut(dice), "0/"}, wideSizes)
				check(t, err)
				mustHold(t, s, items[0])
				check(t, s.Close())
			}
		})
	}
}

func TestRandomCrashesAmidHoles(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			crashAtRandom(t, seed, func(c *crashTest) {
				c.store.room.low.Store(true)
				c.store.room.full.Store(true)
				c.store.hollow()
				if c.store.look(); c.store.Err() != nil {
					c.finishAll()
					c.store.Close()
					c.reopen()
				}
				c.step()
			})
		})
	}
}

func TestAHoleSparesWhatIsBeingRead(t *testing.T) {
	for _, values := range []int{1, 2} { // in a log file, and in a blob file
		d := newDisk()
		s, err := open(d, wideSizes)
		check(t, err)
		defer s.Close()
		claim, b := mustClaim(t, s, "p"), table("t", values, 128<<10)
		check(t, s.Write(t.Context(), claim, b))
		s.checkpoint()
		d.leave(int(s.needed()))
		d.before = func(call, _ string) error {
			if call == "read" && !s.isFull() {
				t.Error("the disk is not full")
			}
			if call == "read" {
				check(t, s.Write(t.Context(), claim, undo(b)))
				s.hollow()
			}
			return nil
		}
		if page, err := s.Read(t.Context(), store.Query{Partition: "p"}); err != nil || !sameItems(page.Items, b.Puts) {
			t.Errorf("a value that is deleted during a read is lost to it: %v", err)
		}
		before := d.free()
		if s.hollow(); d.free() < before+120<<10 {
			t.Errorf("afterwards it gives %d bytes back", d.free()-before)
		}
	}
}

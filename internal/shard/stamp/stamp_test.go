package stamp

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

var ours = Stamp{Cluster: "ours", Number: 3}

func TestAFolderKeepsItsFirstStamp(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "store-3")
	// This is a new volume, on which an earlier try was cut short.
	err := errors.Join(os.MkdirAll(filepath.Join(dir, "lost+found"), 0o700), os.WriteFile(filepath.Join(dir, File+Unfinished), []byte("ha"), 0o600))
	if err := errors.Join(err, ours.ApplyToFolder(dir), ours.ApplyToFolder(dir)); err != nil {
		t.Fatal(err)
	}
	for _, other := range []Stamp{{Cluster: "theirs", Number: 3}, {Cluster: "ours", Number: 4}, {Cluster: "ours", Number: 3, Stores: 4}} {
		if err := other.ApplyToFolder(dir); !errors.Is(err, ErrWrong) {
			t.Errorf("as %v: %v", other, err)
		}
	}
}

func TestRecordsWithoutAStampAreRefused(t *testing.T) {
	dir, st := t.TempDir(), memstore.New()
	_, err := st.Claim(t.Context(), store.Bid{Partition: group.Catalog.Partition(4), Incarnation: 1})
	if err := errors.Join(err, os.WriteFile(filepath.Join(dir, "000002.log"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if err := ours.ApplyToFolder(dir); !errors.Is(err, ErrOlder) {
		t.Errorf("a folder: %v", err)
	}
	if _, err := ours.Apply(t.Context(), st); !errors.Is(err, ErrOlder) {
		t.Errorf("a store: %v", err)
	}
	files, _ := os.ReadDir(dir)
	page, _ := st.Read(t.Context(), store.Query{Partition: Partition})
	if len(files) != 1 || page.Incarnation != 0 {
		t.Error("they were not left as they were")
	}
}

func TestOneOfManyRivalsStampsAStore(t *testing.T) {
	for range 50 {
		st, errs := memstore.New(), make([]error, 8)
		var rivals sync.WaitGroup
		for i := range errs {
			rivals.Go(func() { _, errs[i] = Stamp{Cluster: "ours", Number: i}.Apply(t.Context(), st) })
		}
		rivals.Wait()
		found, err := Read(t.Context(), st)
		if err != nil {
			t.Fatal(err)
		}
		for i, err := range errs {
			if won := i == found.Number; won != (err == nil) || !won && !errors.Is(err, ErrWrong) {
				t.Fatalf("the store is %v, and rival %d got %v", found.Stamp, i, err)
			}
		}
	}
}

// An overtaken store lets a rival go first, between a caller's look and its bid.
type overtaken struct {
	store.Store
	rival func()
}

func (s overtaken) Claim(ctx context.Context, b store.Bid) (store.Claim, error) {
	s.rival()
	return s.Store.Claim(ctx, b)
}

// The rival has claimed the store already, so the later bid is the higher, and wins.
func TestAStampThatLandsJustBeforeARivalsClaimStays(t *testing.T) {
	st, theirs := memstore.New(), Stamp{Cluster: "theirs"}
	claim, err := st.Claim(t.Context(), store.Bid{Partition: Partition, Incarnation: 1})
	if err != nil {
		t.Fatal(err)
	}
	land := func() {
		st.Write(t.Context(), claim, store.Batch{Puts: []store.Item{{Key: key, Value: theirs.encodeTwice()}}})
	}
	_, err = ours.Apply(t.Context(), overtaken{st, land})
	if found, _ := Read(t.Context(), st); found.Stamp != theirs || !errors.Is(err, ErrWrong) {
		t.Errorf("the store is %v, and the latecomer got %v", found.Stamp, err)
	}
}

func TestAStampSurvivesAnyFlippedBit(t *testing.T) {
	stored := ours.encodeTwice()
	for bit := range 8 * len(stored) {
		damaged := slices.Clone(stored)
		damaged[bit/8] ^= 1 << (bit % 8)
		if got, err := decode(damaged); got != ours || err != nil {
			t.Fatalf("bit %d: %v, %v", bit, got, err)
		}
	}
	for size := range len(stored) / 2 {
		if got, err := decode(stored[:size]); err == nil {
			t.Errorf("%d bytes were read as %v", size, got)
		}
	}
}

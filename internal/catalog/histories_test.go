package catalog

import (
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// An older program's acceptance of the catalog's loss left two catalogs with one ID. A disk of the first returns.
func TestACopyOfAnotherHistoryOfTheCatalogIsKept(t *testing.T) {
	first, away, _ := established(t, []string{"before"})
	second, shards, _ := established(t, names("after-%d", 3))
	if first.cluster != second.cluster {
		t.Fatal("the stamps would tell the disks apart")
	}
	shards[0].Store(away[0].Load())
	save(t, clientWithCopies(second, shards))
	live := func(entries []Entry) (names []string) {
		for _, g := range Groups(entries, Live) {
			names = append(names, g.Name)
		}
		return names
	}
	if o := NewCopies(shards).Origin(t.Context()); o.Doubt != nil || !slices.Equal(live(o.Entries), names("after-%d", 3)) {
		t.Errorf("a restore would go on with %v: %v", live(o.Entries), o.Doubt)
	}
	for range 2 {
		check(t, TakeBack(t.Context(), shards[0].Load()))
		if kept := live(golden.Must(ReadCopy(t.Context(), shards[0].Load()))); !slices.Equal(kept, []string{"before"}) {
			t.Fatalf("its list of routes is overwritten with %v", kept)
		}
	}

	t.Log("the copies of one history leave nothing aside")
	keeper := clientWithCopies(second, shards)
	establish(t, keeper, []string{"later"})
	save(t, keeper)
	if aside, _, err := readItems(t.Context(), shards[1].Load(), asidePartition); len(aside) > 0 || err != nil {
		t.Errorf("%d items are set aside: %v", len(aside), err)
	}
}

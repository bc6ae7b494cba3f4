package catalog

import (
	"errors"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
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
	err := errors.New("its list of routes is overwritten")
	for _, it := range readCopy(t.Context(), shards, 0, store.Query{}).items {
		if slices.ContainsFunc(golden.Must(openCopyItem(it)).Entries, func(e Entry) bool { return e.Name == "before" }) {
			err = nil
		}
	}
	knownissue.Expect(t, "K117", "overwritten", err)
}

package disks

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// After a restart of everything, no route rejoins until a new keeper has said that it is live.
func TestANewKeeperLetsARouteRejoinBeforeItHasReadAllTheOthers(t *testing.T) {
	bytesRead := func(routes int) int64 {
		c := newStillCluster(t, routes)
		g, err := catalog.NewClient(c, catalog.Config{}).Lookup(t.Context(), "route-0")
		if err != nil {
			t.Fatal(err)
		}
		before := c.given.Load()
		s := &Steward{Options: Options{Catalog: catalog.NewClient(c, catalog.Config{})}}
		if live, err := s.liveGroups(t.Context(), g.ID); err != nil || len(live) != 1 {
			t.Fatalf("the live groups are %v (%v)", live, err)
		}
		return c.given.Load() - before
	}
	var err error
	if few, many := bytesRead(1200), bytesRead(12_000); many > 2*few {
		err = fmt.Errorf("the wait grows with the list: from %d bytes to %d, with ten times the routes", few, many)
	}
	knownissue.Expect(t, "A441", "the wait grows with the list", err)
}

// Bug A441.
func TestANewKeeperAsksTheCatalogOnlyAboutTheRoutesThatWait(t *testing.T) {
	ctx, c := t.Context(), newStillCluster(t, 12_000)
	writer := catalog.NewClient(c.listing, catalog.Config{})
	snapshot, err := writer.Snapshot(ctx)
	if err != nil {
		t.Fatal(err)
	}
	groups := writer.Existing()
	if err := errors.Join(catalog.NewCopies(c).Save(ctx, snapshot), writer.Advance(ctx, catalog.Deleting, groups[1])); err != nil {
		t.Fatal(err)
	}
	c.keys = slices.Sorted(maps.Keys(c.values))

	s := &Steward{Options: Options{Catalog: catalog.NewClient(c, catalog.Config{Shards: c})}}
	if err := s.Catalog.Recall(ctx); err != nil {
		t.Fatal(err)
	}
	before := c.given.Load()
	if live, err := s.liveGroups(ctx, groups[0].ID, groups[2].ID, groups[2].ID, groups[9000].ID); err != nil || len(live) != 4 {
		t.Errorf("the live groups are %v (%v)", live, err)
	}
	if read := c.given.Load() - before; read == 0 || read > 1000 {
		t.Errorf("it has read %d bytes of the catalog", read)
	}
	if live, err := s.liveGroups(ctx, groups[0].ID, groups[1].ID); err != nil || len(live) != 1 {
		t.Errorf("a route that only the copies still list is called live: %v (%v)", live, err)
	}
}

package disks

import (
	"fmt"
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

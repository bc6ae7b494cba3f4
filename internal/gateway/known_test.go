package gateway

import (
	"context"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A soleListing is a catalog of one group.
type soleListing struct {
	group.Group
	asked int
}

func (l *soleListing) Lookup(context.Context, string) (group.Group, error) { return l.Group, nil }
func (l *soleListing) Cached(string) (group.Group, bool)                   { l.asked++; return l.Group, true }

func TestTheCatalogIsAskedAboutARouteOnceForEachEdition(t *testing.T) {
	listing, edition := &soleListing{Group: group.Group{ID: 1, Name: "r", Machine: "m"}}, uint64(1)
	g := New(nil, Backend{Catalog: listing, Edition: func() uint64 { return edition }}, auth.Security{}, Limits{})
	r, _ := g.lookUp(t.Context(), "r", "m")
	for range 3 {
		if g.known("r", "m") != r || listing.asked != 1 {
			t.Fatalf("the route is forgotten, or the catalog was asked %d times", listing.asked)
		}
	}
	listing.ID, edition = 2, 2
	if g.known("r", "m") != nil {
		t.Error("a name that has passed to another group still leads to the first")
	}
}

package disks

import (
	"testing"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/store/memstore"
)

// Z10. Three of the route's five records are empty.
func TestARestoreTellsARouteThatWasUnbornFromOneThatIsLost(t *testing.T) {
	for _, c := range []struct {
		copies        string // of the list, on those three shards
		dumps, goesOn bool
	}{{"earlier", true, true}, {"earlier", false, false}, {"present", true, false}, {"missing", true, false}} {
		l := newLateKeeper(t)
		list, err := l.client.Snapshot(t.Context())
		l.check(err)
		if c.copies == "earlier" {
			list = catalog.Snapshot{Catalog: list.Catalog, List: new(catalog.List)}
		}
		l.saveCopies()
		for shard := range 3 {
			if l.shards[shard].Store(memstore.New()); c.copies != "missing" {
				catalog.SaveOn(t.Context(), l.shards, list, []int{shard})
			}
		}
		next := l.unfounded()
		stopped, err := Found(t.Context(), l.shards, next.listing, Founding{Cluster: next.listing.cluster, From: "origin", Dumps: c.dumps})
		l.check(err)
		switch goesOn := next.entry("route").Succeeding(); {
		case goesOn && !c.goesOn:
			t.Errorf("%+v: a loss is covered up", c)
		case goesOn != c.goesOn, goesOn != (len(stopped) == 0):
			t.Errorf("%+v: %v have stopped", c, stopped)
		}
	}
}

func TestAnUnbornRouteGoesOnThoughNoCopyHasHeardThatItIsLive(t *testing.T) {
	b := newBirth(t)
	g, err := b.provision()
	b.check(err)
	b.save(g, 2, "sale", 1, 2, 5)
	shards := b.shards.(memstore.Shards)
	for _, shard := range g.Shards[:4] {
		shards[shard].Store(memstore.New())
	}
	catalog.SaveOn(t.Context(), shards, catalog.Snapshot{Catalog: b.client.Group().ID, List: new(catalog.List)}, g.Shards[:4])
	next := b.unfounded()
	stopped, err := Found(t.Context(), shards, next.listing, Founding{Cluster: next.listing.cluster, From: "origin", Dumps: true})
	if err != nil || len(stopped) > 0 || !next.entry("route").Succeeding() {
		t.Errorf("%v have stopped: %v", stopped, err)
	}
}

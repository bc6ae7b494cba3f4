package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/store"
)

func worldWithNoRoute() *world {
	return newWorld(newDice(0), plan{
		sizes: []int{5}, nodesPerWorker: 1, keepers: 1, scale: 1, catalog: true, spareShards: spareShards,
		retention: time.Hour, lifetime: time.Hour, coldStart: 200 * ms, storeDelay: delay.Latency{P50: 10 * ms, P99: 80 * ms}, mailDelay: ms,
	}, options())
}

// One of the route's shards dies before it has any record, so its first group cannot go live.
func TestACallToARouteThatIsThenPlacedAgainIsAnswered(t *testing.T) {
	w := worldWithNoRoute()
	s := idleGroups{&service{w, t, w.catalog.route}}
	w.startKeeper(0, w.newHost("keeper1"))
	w.changeMembers(func(*members.List) {})
	s.demand("the machines are listed", patience, func() bool { return w.catalog.creations == 0 })
	w.keepers[0].pause(false)
	w.useCatalog()
	s.demand("the route is listed", patience, func() bool { return len(w.routes) == 1 })

	r := w.routes[0]
	first, records, op := r.ID, r.members, r.operation("s1", open)
	records[0].shard.down = w.now + forever
	w.begin(op, w.gateways[0], func() {})
	w.keepers[0].resume()
	s.demand("the call is answered", 2*patience, func() bool { return op.answered })
	if r.ID == first || r.First != first {
		t.Errorf("the route began as %v, and serves as %+v", first, r.Group)
	}
	s.demand("the first records are erased", 2*patience, func() bool {
		return !slices.ContainsFunc(records[1:], func(m *member) bool { return m.owner.Incarnation != store.LastIncarnation })
	})
	w.killWorkers()
	w.probe()
	if f := w.finish().Failure; f != nil {
		t.Fatal(verdict(f))
	}
}

func TestOnlyTheLastGroupOfARouteMayBeLive(t *testing.T) {
	pending := func(id, first group.ID, planned group.Generation, shards ...int) catalog.Entry {
		return catalog.Entry{Group: group.Group{ID: id, First: first, Name: "routeA", Number: 1, Crew: 1, Shards: shards}, Stage: catalog.Pending, Planned: planned}
	}
	live := func(e catalog.Entry) catalog.Entry { e.Stage = catalog.Live; return e }
	a, b, c := pending(11, 0, 0, 0, 1, 2), pending(12, 11, 1, 3, 1, 2), pending(13, 11, 2, 3, 4, 2)
	renamed := b
	renamed.Name = "routeB"
	type entries = []catalog.Entry
	for name, test := range map[string]struct {
		told  entries
		legal bool
	}{
		"in order":                   {entries{a, b, a, c, live(c), b}, true},
		"backwards":                  {entries{c, live(c), b, a}, true},
		"the first was live":         {entries{a, live(a), b}, false},
		"the first goes live":        {entries{a, b, live(a)}, false},
		"the first is heard of live": {entries{b, live(a)}, false},
		"the first is not named":     {entries{a, pending(12, 0, 1, 3, 1, 2)}, false},
		"another first is named":     {entries{a, pending(12, 10, 1, 3, 1, 2)}, false},
		"two follow the first":       {entries{a, b, pending(14, 11, 1, 3, 1, 2)}, false},
		"two records move at once":   {entries{a, pending(12, 11, 1, 3, 4, 2)}, false},
		"the first has other shards": {entries{a, b, pending(11, 0, 0, 3, 1, 2)}, false},
		"the name changes":           {entries{a, renamed}, false},
	} {
		w := worldWithNoRoute()
		for _, e := range test.told {
			if f := w.result.Failure; f != nil {
				t.Errorf("%s: before the last entry: %v", name, f)
			}
			w.checkEntries(w.launchers[0], entries{e})
		}
		if f := w.finish().Failure; (f == nil) != test.legal || f != nil && f.Check != OneList {
			t.Errorf("%s: the verdict is %v", name, f)
		}
	}
}

func TestAWorkerOfAGroupThatWasGivenUpIsNoticed(t *testing.T) {
	if f := perform(t, func(s *stage) { s.r.givenUp = true }); f == nil || f.Check != OneList {
		t.Errorf("the verdict is %v", f)
	}
}

package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store/memstore"
)

func packed(t *testing.T, d GroupClient, p Packing, cfg Config) *Client {
	t.Helper()
	c := NewClient(d, cfg)
	repack(t, c, p)
	return c
}

func repack(t *testing.T, c *Client, p Packing) (moved int, groups []group.Group) {
	t.Helper()
	moved, err := c.Repack(t.Context(), p)
	check(t, err)
	groups, err = c.List(t.Context())
	check(t, err)
	return moved, groups
}

// wantCrews checks how many crews some groups have, the largest, and whether each crew's groups have the same shards.
func wantCrews(t *testing.T, groups []group.Group, crews, largest int, pure bool) {
	t.Helper()
	sizes, sets := crewSizes(groups), map[string]bool{}
	for _, g := range groups {
		sets[fmt.Sprint(g.Crew, g.Shards)] = true
	}
	if got := slices.Max(slices.Collect(maps.Values(sizes))); len(sizes) != crews || got != largest || sizes[0] > 0 || pure != (len(sets) == crews) {
		t.Fatalf("%d crews of up to %d, on %d sets of shards; %d groups have none", len(sizes), got, len(sets), sizes[0])
	}
}

func TestCrewsSuitTheRoutesAndTheCores(t *testing.T) {
	for _, c := range []struct{ routes, room, crews, largest int }{
		{1, 3, 1, 1}, {20, 1, 1, 20}, {20, 3, 2, 10}, {2000, 1, 3, 667}, {2000, 3, 3, 667}, {2000, 40, 40, 50}, {2000, 400, 200, 10},
	} {
		client := packed(t, newDirect(), Packing{Most: 667, Crews: c.room}, Config{ShardHosts: names("host-%d", 20)})
		wantCrews(t, create(t, client, names("route-%d", c.routes), 5), c.crews, c.largest, true)
	}
}

func TestRoutesThatComeOneByOneAreSpreadAsWell(t *testing.T) {
	c := packed(t, newDirect(), Packing{Most: 667, Crews: 3}, Config{ShardHosts: names("host-%d", 5)})
	for _, name := range names("route-%d", 90) {
		create(t, c, []string{name}, 5)
	}
	wantCrews(t, c.Known(Pending), 3, 30, true)
}

func TestADeletedRoutesPlaceIsUsedAgain(t *testing.T) {
	c := packed(t, newDirect(), Packing{Most: 10}, Config{ShardHosts: names("host-%d", 5), MaxWorkers: 15})
	for round := range 10 {
		groups := create(t, c, names(fmt.Sprint(round, "-%d"), 10), 5)
		check(t, c.Advance(t.Context(), Deleting, groups[len(groups)-9:]...))
	}
	wantCrews(t, create(t, c, names("last-%d", 10), 5), 2, 10, true)
	if err := c.Create(t.Context(), "", []string{"one-more"}, 5); !errors.Is(err, ErrFull) {
		t.Errorf("a route beyond the limit: %v", err)
	}
}

func TestAChangeOfPackingMovesRoutesOnlyIfThatIsWorthIt(t *testing.T) {
	auto := func(crews int) Packing { return Packing{Most: 667, Crews: crews} }
	for _, c := range []struct {
		from, to              Packing
		moved, crews, largest int
		pure                  bool
	}{
		{Packing{Most: 667}, Packing{Most: 667}, 0, 3, 667, true},
		{Packing{Most: 667}, Packing{Most: 700}, 0, 3, 667, true},
		{Packing{Most: 667}, auto(3), 0, 3, 667, true},
		{Packing{Most: 667}, Packing{Most: 1}, 2000, 2000, 1, true},
		{Packing{Most: 500}, Packing{Most: 100}, 2000, 20, 100, true},
		{Packing{Most: 10}, Packing{Most: 15}, 2000, 134, 15, false},
		{Packing{Most: 1}, Packing{Most: 2000}, 2000, 1, 2000, false},
		{Packing{Most: 1}, auto(3), 2000, 3, 667, false},
		{auto(4), auto(7), 0, 4, 500, true},
		{auto(3), auto(400), 2000, 201, 10, true},
	} {
		t.Run(fmt.Sprint(c.from, c.to), func(t *testing.T) {
			client := packed(t, newDirect(), c.from, Config{ShardHosts: names("host-%d", 20)})
			before := create(t, client, names("route-%d", 2000), 5)
			moved, after := repack(t, client, c.to)
			wantCrews(t, after, c.crews, c.largest, c.pure)
			if again, _ := repack(t, client, c.to); moved != c.moved || again != 0 {
				t.Errorf("%d routes moved, and then %d", moved, again)
			}
			for i := range after {
				after[i].Crew, after[i].Moves = before[i].Crew, 0
			}
			expectGroups(t, after, before)
		})
	}
}

// Such a catalog has had its crews from the groups' numbers.
func TestStoredGroupsGetTheCrewsThatTheirShardsWereChosenFor(t *testing.T) {
	d := newDirect()
	c := NewClient(d, Config{ShardHosts: names("host-%d", 20)})
	check(t, c.write(t.Context(), creation{replicas: 5, nodesPerWorker: 100, sites: c.sites(), machine: Deployment{"m", 1}, names: names("route-%d", 300)}.encode()))
	stored, _ := c.List(t.Context())
	check(t, c.Advance(t.Context(), Deleted, stored[20:180]...))
	_, groups := repack(t, c, Packing{Most: 100})
	wantCrews(t, groups, 3, 100, true)
	wantCrews(t, create(t, c, names("new-%d", 160), 5), 3, 100, true)
}

func TestARepackingThatIsLateOrHasARivalMovesNoGroupTwice(t *testing.T) {
	d, cfg := newDirect(), Config{ShardHosts: names("host-%d", 5)}
	create(t, NewClient(d, cfg), names("route-%d", 30), 5)
	rival := func() { repack(t, NewClient(d, cfg), Packing{Most: 10}) }
	_, groups := repack(t, NewClient(&race{d, rival}, cfg), Packing{Most: 10})
	if g := groups[0]; g.Moves != 1 {
		t.Errorf("%s has moved %d times", g.Name, g.Moves)
	}
}

func TestTheCopiesAndTheNextClusterKnowTheCrews(t *testing.T) {
	d, shards := newDirect(), memstore.NewShards(5)
	c := clientWithCopies(d, shards)
	create(t, c, names("route-%d", 25), 5)
	_, groups := repack(t, c, Packing{Most: 10})
	snapshot, err := c.Snapshot(t.Context())
	check(t, err)
	check(t, NewCopies(shards).Save(t.Context(), snapshot))
	copied, err := NewCopies(shards).Load(t.Context(), 0)
	check(t, err)
	expectGroups(t, Groups(copied, Pending), groups)

	next := clientWithCopies(refound(t, d, shards), shards)
	_, restored := repack(t, next, Packing{Most: 10})
	expectGroups(t, restored, groups)
	wantCrews(t, create(t, next, names("new-%d", 5), 5), 3, 10, false)
}

func TestTheClustersOwnGroupsShareNoWorkers(t *testing.T) {
	d := newDirect()
	d.program = append(d.program, state.Release{Name: "$streams", Oldest: 1, Newest: 1})
	c := packed(t, d, Packing{Most: 100}, Config{ShardHosts: names("host-%d", 5)})
	create(t, c, []string{"before"}, 5)
	check(t, c.Create(t.Context(), "$streams", names("$streams-%d", 3), 5))
	wantCrews(t, create(t, c, []string{"after"}, 5), 4, 2, true)
	if moved, _ := repack(t, c, Packing{Most: 1}); moved != 2 {
		t.Errorf("%d groups have moved", moved)
	}
}

func TestAPackingForWhichThereIsNoRoomChangesNothing(t *testing.T) {
	c := packed(t, newDirect(), Packing{Most: 10}, Config{ShardHosts: names("host-%d", 5), MaxWorkers: 25})
	create(t, c, names("route-%d", 20), 5)
	if _, err := c.Repack(t.Context(), Packing{Most: 4}); !errors.Is(err, ErrFull) {
		t.Errorf("five crews in the room of four: %v", err)
	}
	wantCrews(t, create(t, c, nil, 5), 2, 10, true)
	_, groups := repack(t, c, Packing{Most: 5})
	wantCrews(t, groups, 4, 5, true)
}

package catalog

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// nextCluster returns the unfounded catalog of a new cluster. Its clock is no later than its origin's.
func nextCluster(origin *direct) *direct {
	d := newDirect()
	d.cluster, d.now = group.NewClusterID(), origin.now/2
	return d
}

var foundingFloor = state.Floor(1_900_000_000_000)

// refound returns a catalog that is founded from the copies. It leaves them as they are.
func refound(t *testing.T, from *direct, shards Shards) *direct {
	t.Helper()
	d, origin := nextCluster(from), NewCopies(shards).Origin(t.Context())
	check(t, origin.Doubt)
	check(t, NewClient(d, Config{Cluster: d.cluster}).Found(t.Context(), origin, foundingFloor))
	return d
}

// expectGroups compares groups, but for their floors and eras.
func expectGroups(t *testing.T, got, want []group.Group) {
	t.Helper()
	if !slices.EqualFunc(got, want, func(a, b group.Group) bool { a.Floor, a.Era = b.Floor, b.Era; return reflect.DeepEqual(a, b) }) {
		t.Errorf("the groups are %v, and not %v", got[:min(len(got), 4)], want[:min(len(want), 4)])
	}
}

// Calls come before the founding, in its midst, and after it.
func TestANewCatalogSaysNothingUntilItHasAllItsOriginsGroups(t *testing.T) {
	old, shards, groups := established(t, names("%064d", 1000))
	d, origin := nextCluster(old), NewCopies(shards).Origin(t.Context())
	c := clientWithCopies(d, shards)
	for _, imported := range [][]Entry{nil, origin.Entries[:5]} {
		check(t, c.writeEntries(t.Context(), opImport, imported))
		_, lookup := c.Lookup(t.Context(), groups[7].Name)
		late := c.write(t.Context(), creation{replicas: 1, nodesPerWorker: 1, sites: []site{{}}, machine: Deployment{"m", 1}, names: []string{groups[7].Name}}.encode())
		if !errors.Is(lookup, ErrUnfounded) || !errors.Is(late, ErrUnfounded) {
			t.Fatalf("it serves before its founding: a lookup got %v, and a creation %v", lookup, late)
		}
	}
	check(t, c.Found(t.Context(), origin, foundingFloor))
	create(t, c, []string{"new", groups[7].Name}, 5)
	expectGroups(t, listing(t, d, Live), groups)
	pending := listing(t, d, Pending)
	if len(pending) != 1 || pending[0].Number != 1001 {
		t.Fatalf("%v are pending", pending)
	}
	check(t, c.Advance(t.Context(), Live, pending...))
	for _, g := range listing(t, d, Live) {
		if g.Floor < foundingFloor {
			t.Fatalf("%s may repeat its origin's indexes, from %d", g.Name, g.Floor)
		}
	}
}

func TestALateFounderChangesNothing(t *testing.T) {
	old, shards, groups := established(t, []string{"a", "b"})
	d := refound(t, old, shards)
	c := clientWithCopies(d, shards)
	check(t, c.Advance(t.Context(), Erased, groups[0]))
	check(t, c.Found(t.Context(), NewCopies(shards).Origin(t.Context()), 2*foundingFloor))
	expectGroups(t, listing(t, d, Live), groups[1:])
}

// Its workers would have orders without the founding's floor.
func TestNoGroupIsTakenFromTheOriginsCopies(t *testing.T) {
	old, shards, groups := established(t, []string{"a"})
	d := refound(t, old, shards)
	c := clientWithCopies(d, shards)
	check(t, c.Recall(t.Context()))
	expectGroups(t, c.Known(Live), nil)
	save(t, clientWithCopies(d, shards))
	check(t, c.Recall(t.Context()))
	expectGroups(t, c.Known(Live), groups)
}

// slowFrom delays the reads of the shards from a number on, by far less than the store's timeout.
type slowFrom struct {
	memstore.Shards
	first int
}

func (s slowFrom) Read(shard int, q store.Query, done func(store.Page, error)) {
	if shard < s.first {
		s.Shards.Read(shard, q, done)
		return
	}
	time.AfterFunc(400*time.Millisecond, func() { s.Shards.Read(shard, q, done) })
}

// catalogsDisksLost returns shards of which only the last two have a copy.
func catalogsDisksLost(t *testing.T) (*direct, memstore.Shards, []group.Group) {
	d, shards, groups := established(t, []string{"a"})
	for shard := range 5 {
		shards[shard].Store(memstore.New())
	}
	return d, shards, groups
}

func TestASlowCopyKeepsARouteFromBeingBornAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, shards, groups := catalogsDisksLost(t)
		loaded, _, err := NewCopies(slowFrom{shards, 5}).LoadAll(t.Context(), 0)
		check(t, err)
		expectGroups(t, Groups(loaded, Live), groups)
		d := refound(t, old, slowFrom{shards, 5})
		shards[5].Store(nil)
		shards[6].Store(nil)
		expectGroups(t, create(t, clientWithCopies(d, shards), []string{"a"}, 5), groups)
	})
}

func TestAFoundingNeedsEveryShardAndSomeCopy(t *testing.T) {
	_, shards, _ := catalogsDisksLost(t)
	shards[6].Store(nil)
	if NewCopies(shards).Origin(t.Context()).Doubt == nil {
		t.Error("it did without a shard")
	}
	if doubt := NewCopies(memstore.NewShards(7)).Origin(t.Context()).Doubt; !errors.Is(doubt, ErrNoCopy) {
		t.Errorf("it did without a copy: %v", doubt)
	}
}

func TestAFoundingKeepsAnUpgradeThatNoGroupShows(t *testing.T) {
	d, shards, _ := established(t, []string{"a"})
	d.program = append(state.Program{{Name: "another", Oldest: 1, Newest: 3}}, d.program...)
	c := clientWithCopies(d, shards)
	check(t, c.Create(t.Context(), "another", []string{"b"}, 5))
	check(t, c.Upgrade(t.Context(), Deployment{"m", 2}))
	SaveOn(t.Context(), shards, snapshot(t, c), []int{4})
	want := []Deployment{{"m", 2}, {"another", 3}}
	if list, err := NewClient(refound(t, d, shards), Config{}).Deployments(t.Context()); !slices.Equal(list, want) {
		t.Errorf("new groups start at %v, %v", list, err)
	}
}

// Bugs Z1, Z30, Z31, Z32 and Z48. A disk's stamp keeps it out of a cluster that was founded since. But a stored cluster
// may have gone back under its own ID, and here its stray disk has the later revisions.
func TestADiskFromAHistoryThatWasGivenUpChangesNoGroup(t *testing.T) {
	t.Parallel()
	anew := func(names ...string) func(*testing.T, *Client, []group.Group) *Client {
		return func(t *testing.T, c *Client, _ []group.Group) *Client {
			d := newDirect()
			d.now = 5000
			c = NewClient(d, c.cfg)
			establish(t, c, names)
			return c
		}
	}
	for name, history := range map[string]func(*testing.T, *Client, []group.Group) *Client{
		"a deletion": func(t *testing.T, c *Client, live []group.Group) *Client {
			check(t, c.Advance(t.Context(), Erased, live[0]))
			return c
		},
		"one more group": func(t *testing.T, c *Client, _ []group.Group) *Client {
			establish(t, c, []string{"z"})
			return c
		},
		"other IDs":                   anew("a", "b"),
		"other numbers":               anew("b", "a"),
		"other names":                 anew("x", "y"),
		"a deleted group's number":    anew("a", "b", "z"),
		"a number beyond the highest": anew("x", "y", "z", "a"),
	} {
		t.Run(name, func(t *testing.T) {
			d, shards, groups := established(t, []string{"a", "b", "gone"})
			check(t, NewClient(d, Config{}).Advance(t.Context(), Erased, groups[2]))
			fork, stray := newDirect(), memstore.NewShards(7)
			for key, value := range d.values {
				fork.Put(key, value)
			}
			fork.now = 5000
			save(t, history(t, clientWithCopies(fork, stray), groups))
			shards[3].Store(stray[3].Load())

			keeper := clientWithCopies(d, shards)
			keeper.cfg.Deleted = func(id group.ID) {
				if id != groups[2].ID {
					t.Errorf("%v is said to be deleted", id)
				}
			}
			check(t, keeper.Recall(t.Context()))
			save(t, keeper)
			copied, err := ReadCopy(t.Context(), shards[0].Load())
			check(t, err)
			for _, got := range [][]group.Group{keeper.Known(Live), listing(t, d, Live), Groups(copied, Live)} {
				expectGroups(t, got, groups[:2])
			}
			if _, err := keeper.Lookup(t.Context(), "z"); !errors.Is(err, ErrNotFound) {
				t.Errorf("the other history's name: %v", err)
			}
		})
	}
}

// The catalog is slow, so the copies are read while its answer is on the way.
func TestWhatIsConfirmedHasNothingFromTheCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _, groups := established(t, []string{"a"})
		_, stray, _ := established(t, []string{"x", "y", "z"})
		d.held = make(chan struct{})
		time.AfterFunc(3*fallbackAfter/2, func() { close(d.held) })
		list, err := clientWithCopies(d, stray).Confirmed(t.Context())
		check(t, err)
		expectGroups(t, list.Groups(Live), groups)
	})
}

// Bugs Z33, Z46 and Z49, for a stored cluster that made its routes anew under its own ID. The newer list would win, and orphan the real records.
func TestNoCatalogIsFoundedOnDisksOfTwoHistories(t *testing.T) {
	// Each shard has a disk from the older history, from the newer, or an empty one.
	for _, disks := range []string{"nnnonnn", "oooon", "ooonn", "oon..", "oooo.n", "onnn.", "oo...", "ooo..", "n...."} {
		shards, histories := memstore.NewShards(len(disks)), map[rune][]group.Group{}
		for _, history := range "on" {
			_, own, groups := established(t, []string{"a", "b"})
			for i, from := range disks {
				if from == history {
					shards[i].Store(own[i].Load())
					histories[history] = groups
				}
			}
		}
		origin := NewCopies(shards).Origin(t.Context())
		if len(histories) == 1 {
			check(t, origin.Doubt)
			expectGroups(t, Groups(origin.Entries, Live), histories[rune(disks[0])])
		} else if !errors.Is(origin.Doubt, ErrTwoHistories) {
			t.Errorf("on disks %s, one history is taken for the other: %v", disks, origin.Doubt)
		}
	}
}

func TestARouteThatOnlyOneDiskListsKeepsItsName(t *testing.T) {
	old, shards, _ := established(t, []string{"a"})
	later := memstore.NewShards(7)
	groups := establish(t, clientWithCopies(old, later), []string{"b"})
	shards[3].Store(later[3].Load())
	expectGroups(t, create(t, clientWithCopies(refound(t, old, shards), shards), []string{"b"}, 5), groups)
}

func TestAStoredCatalogThatWasEmptiedGivesOutNoName(t *testing.T) {
	old, shards, groups := established(t, []string{"a"})
	c := clientWithCopies(newDirect(), shards)
	for _, name := range []string{"a", "new"} {
		if err := c.CreateNew(t.Context(), "", []string{name}, 5); !errors.Is(err, ErrEmptied) {
			t.Errorf("%s starts afresh: %v", name, err)
		}
	}
	save(t, c)
	expectGroups(t, listing(t, refound(t, old, shards), Live), groups)
}

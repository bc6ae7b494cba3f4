package admin

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/keeper/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store/memstore"
)

// A fakeCatalog is a courier that runs the catalog's machine itself, and the Tx that it uses.
type fakeCatalog struct {
	state.Tx
	mu     sync.Mutex
	scope  string
	values map[string][]byte
}

func newFakeCatalog() *fakeCatalog { return &fakeCatalog{values: map[string][]byte{}} }

func (f *fakeCatalog) Scope() string                 { return f.scope }
func (f *fakeCatalog) Version() int                  { return 1 }
func (f *fakeCatalog) Now() int64                    { return time.Now().UnixMilli() }
func (f *fakeCatalog) Get(key string) ([]byte, bool) { v, ok := f.values[key]; return v, ok }
func (f *fakeCatalog) Put(key string, v []byte)      { f.values[key] = v }
func (f *fakeCatalog) Delete(key string)             { delete(f.values, key) }

func (f *fakeCatalog) Scan(from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(f.values)) {
			if key >= from && !yield(key, f.values[key]) {
				return
			}
		}
	}
}

func (f *fakeCatalog) Do(_ context.Context, _ group.Group, r mail.Request) (state.Outcome, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.scope = r.Scope
	m := catalog.Machine{Carried: state.Program{{Name: "m", Oldest: 1, Newest: 1}}}
	if r.Verb == mail.Write {
		return state.Outcome{Status: state.Decided, Answer: m.Apply(f, r.Body)}, nil
	}
	return state.Outcome{Status: state.Decided, Answer: m.Query(f, r.Body)}, nil
}

// A lostDeletion is a cluster whose catalog has forgotten that a route was deleted, and whose disks are empty.
type lostDeletion struct {
	*testing.T
	list   *fakeCatalog
	shards memstore.Shards
	keeper *catalog.Client // it remembers
	route  group.Group
}

func loseADeletion(t *testing.T) lostDeletion {
	l := lostDeletion{T: t, list: newFakeCatalog(), shards: memstore.NewShards(5)}
	l.keeper = catalog.NewClient(l.list, catalog.Config{ShardHosts: []string{"a", "b", "c", "d", "e"}, Shards: l.shards})
	l.must(l.keeper.Create(t.Context(), "", []string{"r"}, 5))
	l.must(l.keeper.Refresh(t.Context()))
	l.route, _ = l.keeper.Cached("r")
	l.must(l.keeper.Advance(t.Context(), catalog.Live, l.route))
	before := maps.Clone(l.list.values)
	l.must(l.keeper.Advance(t.Context(), catalog.Erased, l.route))
	l.must(l.keeper.Refresh(t.Context()))
	time.Sleep(time.Second)
	l.list.values = before
	return l
}

func (l lostDeletion) must(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

// accept reports whether the route goes on.
func (l lostDeletion) accept(c catalog.Courier, meanwhile func(), groups ...group.Group) (bool, error) {
	s := New(Config{Courier: c, Shards: l.shards}, topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5}}}))
	losses, err := provision.Inspect(l.Context(), l.shards, groups...)
	l.must(err)
	meanwhile()
	refusal := s.accept(l.Context(), losses)
	after, err := provision.Inspect(l.Context(), l.shards, l.route)
	l.must(err)
	return !after[0].Stopped(), refusal
}

func TestNoRouteGoesOnWhileTheCatalogIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := loseADeletion(t)
		if goesOn, err := l.accept(new(mockup), func() {}, l.route); goesOn || err == nil {
			t.Errorf("the route goes on: %v, %v", goesOn, err)
		}
	})
}

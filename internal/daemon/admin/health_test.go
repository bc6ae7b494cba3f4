package admin

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A lateCatalog is a group client that runs the catalog itself, and the Tx that it
// uses. It holds its writes back until it has answered so many reads.
type lateCatalog struct {
	state.Tx
	values map[string][]byte
	writes [][]byte
	reads  int
	scope  string
}

func (*lateCatalog) Version() int { return 1 }

func (c *lateCatalog) Do(_ context.Context, _ group.Group, r mail.Request) (state.Outcome, error) {
	o := state.Outcome{Status: state.Decided}
	if r.Verb == mail.Write {
		c.writes = append(c.writes, r.Body)
		return o, nil
	}
	if len(r.Body) == 0 { // which machines there are
		o.Answer = catalog.Machine{Carried: state.Program{{Name: "m", Newest: 1}}}.Query(c.in(r.Scope), nil)
		return o, nil
	}
	if c.reads--; c.reads == -1 {
		for _, command := range c.writes {
			catalog.Machine{}.Apply(c, command)
		}
	}
	o.Answer = catalog.Machine{}.Query(c.in(r.Scope), r.Body)
	return o, nil
}

func (c *lateCatalog) in(scope string) state.Tx {
	c.scope = scope
	return c
}

func (c *lateCatalog) Scope() string                 { return c.scope }
func (c *lateCatalog) Get(key string) ([]byte, bool) { v, ok := c.values[key]; return v, ok }
func (c *lateCatalog) Put(key string, v []byte)      { c.values[key] = v }

func (c *lateCatalog) Now() int64 { return 0 }

func (c *lateCatalog) Scan(from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(c.values)) {
			if key >= from && !yield(key, c.values[key]) {
				return
			}
		}
	}
}

func wellMeans(context.Context) means {
	_, servers := fiveWellMachines()
	return means{servers: servers}
}

func TestRoutesCreatedDuringTheCheckMustServeToo(t *testing.T) {
	routes := []string{"a", "b"}
	readyz := func(readsBeforeCreation, serving int) int {
		c := &lateCatalog{values: map[string][]byte{}, reads: 3 + readsBeforeCreation} // Create reads the list, the packing and the machines
		s := New(Config{GroupClient: c, Routes: routes}, topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5}}}))
		s.means.gather = wellMeans
		s.summaries.gather = func(context.Context) []reply[keeper.Summary] {
			return []reply[keeper.Summary]{{value: keeper.Summary{Ready: true, Buckets: group.Buckets, Serving: serving}}}
		}
		if err := s.cluster.Load().catalog.Create(t.Context(), "", routes, 5); err != nil {
			t.Fatal(err)
		}
		w := httptest.NewRecorder()
		s.Handler(auth.Security{}).ServeHTTP(w, httptest.NewRequest("GET", "http://localhost/readyz", nil))
		return w.Code
	}
	for reads := range 3 {
		if code := readyz(reads, 0); code != http.StatusServiceUnavailable {
			t.Errorf("%d with no route serving, when they were created after %d reads", code, reads)
		}
	}
	if code := readyz(0, len(routes)); code != http.StatusOK {
		t.Errorf("%d with every route serving", code)
	}
}

// A machine that has lost its power or its network refuses no connection, so each question waits for it.
func TestAKeeperThatIsSilentDoesNotFailTheHealthCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &lateCatalog{values: map[string][]byte{}, reads: -1} // it never applies the test write
		s := New(Config{GroupClient: c}, topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5}}}))
		s.means.gather = wellMeans
		s.summaries.gather = func(context.Context) []reply[keeper.Summary] {
			time.Sleep(patience/2 + time.Millisecond)
			return []reply[keeper.Summary]{{value: keeper.Summary{Ready: true, Buckets: group.Buckets}}}
		}
		if why, err := s.healthy.get(t.Context()); why != nil || err != nil {
			t.Errorf("the other keepers say that every route serves, and the verdict is %v, %v", why, err)
		}
		time.Sleep(patience) // for any question that is still open
	})
}

// A slowCatalog takes as long over each call as a real one on an ordinary store.
type slowCatalog struct {
	lateCatalog
	mu sync.Mutex
}

func (c *slowCatalog) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	time.Sleep(15 * time.Millisecond)
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.Verb == mail.Write {
		c.scope = r.Scope
		return state.Outcome{Status: state.Decided, Answer: catalog.Machine{}.Apply(c, r.Body)}, nil
	}
	return c.lateCatalog.Do(ctx, g, r)
}

func (c *slowCatalog) Delete(key string) { delete(c.values, key) }

func TestDeletedRoutesDoNotFailTheChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		routes := make([]string, 200)
		for i := range routes {
			routes[i] = fmt.Sprint("route-", i+1)
		}
		c := &slowCatalog{lateCatalog: lateCatalog{values: map[string][]byte{}, reads: -1}}
		s := New(Config{GroupClient: c, Routes: routes}, topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5}}}))
		s.means.gather = wellMeans
		s.summaries.gather = func(context.Context) []reply[keeper.Summary] {
			return []reply[keeper.Summary]{{value: keeper.Summary{Ready: true, Buckets: group.Buckets, Serving: 1}}}
		}
		list := s.cluster.Load().catalog
		if err := list.Create(t.Context(), "", routes, 5); err != nil {
			t.Fatal(err)
		}
		groups, _ := list.List(t.Context())
		if err := list.Advance(t.Context(), catalog.Deleted, groups[1:]...); err != nil {
			t.Fatal(err)
		}
		list.Refresh(t.Context())
		if err := s.Ready(t.Context()); err != nil {
			t.Errorf("the one route that is left serves, and the verdict is: %v", err)
		}
		time.Sleep(patience) // for any question that is still open
	})
}

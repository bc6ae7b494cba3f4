package disks

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper/placement"
	"github.com/ferrybook/mayfly/internal/keeper/reach"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// A stillCluster has six shards, and a catalog that no longer changes. It counts the calls of both, and the items and bytes that they give.
type stillCluster struct {
	*listing
	memstore.Shards
	keys         []string
	calls, given atomic.Int64
}

func newStillCluster(t *testing.T, routes int) *stillCluster {
	b := birth{T: t, listing: &listing{values: map[string][]byte{}}}
	c := catalog.NewClient(b.listing, catalog.Config{})
	_, err := c.ChangeMembers(t.Context(), func(l *members.List) error {
		*l = members.First([]members.Spec{{Host: "a", Roles: members.Roles{Shards: 6}}}, nil)
		return nil
	})
	b.check(err)
	_, err = c.Members(t.Context())
	b.check(err)
	_, err = c.Repack(t.Context(), catalog.Packing{Most: routes / 12})
	b.check(err)
	names := make([]string, routes)
	for i := range names {
		names[i] = fmt.Sprint("route-", i)
	}
	b.check(c.Create(t.Context(), "", names, 5))
	groups, err := c.List(t.Context())
	b.check(err)
	b.check(c.Advance(t.Context(), catalog.Live, groups...))
	return &stillCluster{listing: b.listing, Shards: memstore.NewShards(6), keys: slices.Sorted(maps.Keys(b.listing.values))}
}

func (c *stillCluster) Scan(from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for i, _ := slices.BinarySearch(c.keys, from); i < len(c.keys) && yield(c.keys[i], c.values[c.keys[i]]); {
			i++
		}
	}
}

func (c *stillCluster) Do(_ context.Context, _ group.Group, r mail.Request) (state.Outcome, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.scope = r.Scope; r.Verb != mail.Read {
		panic("an idle cluster writes to its catalog")
	}
	answer := catalog.Machine{}.Query(c, r.Body)
	c.calls.Add(1)
	c.given.Add(int64(len(answer)))
	return state.Outcome{Status: state.Decided, Answer: answer}, nil
}

func (c *stillCluster) Read(shard int, q store.Query, done func(store.Page, error)) {
	c.calls.Add(1)
	c.Shards.Read(shard, q, func(p store.Page, err error) {
		c.given.Add(int64(len(p.Items)))
		done(p, err)
	})
}

// Entries are held encoded, so whatever looks at each of them allocates. The test must run beside no other.
func TestAnIdleClustersWorkDoesNotGrowWithItsSleepers(t *testing.T) {
	work := func(routes int) (done [3]int64) {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			c := newStillCluster(t, routes)
			go run(ctx, Options{Keeper: &post{busy: true}, Shards: c, GroupClient: c, MoveAfter: moveAfter, Awake: func() ([]group.Group, bool) { return nil, true }})
			go catalog.NewClient(c, catalog.Config{}).Watch(ctx) // as a gateway does
			count := func(sign int64) {
				time.Sleep(3 * time.Minute)
				synctest.Wait()
				var memory runtime.MemStats
				runtime.ReadMemStats(&memory)
				for i, n := range []int64{c.calls.Load(), c.given.Load(), int64(memory.Mallocs)} {
					done[i] += sign * n
				}
			}
			count(-1)
			count(+1)
			stop()
			time.Sleep(time.Minute)
		})
		return done
	}
	// Up to 4,096 routes, the shards' copies are checked whole in every second.
	few, many := work(3996), work(4*3996)
	for i, what := range []string{"calls", "items and bytes", "allocations"} {
		if t.Logf("%s: %d and %d", what, few[i], many[i]); few[i] == 0 || many[i] > few[i]*5/4 {
			t.Errorf("%s have grown from %d to %d, with four times the sleepers", what, few[i], many[i])
		}
	}
}

func TestAPlanCountsAllIdleGroupsAndLooksAtFew(t *testing.T) {
	const routes = 12_000
	c := catalog.NewClient(newStillCluster(t, routes), catalog.Config{})
	if _, err := c.Members(t.Context()); err != nil || c.Refresh(t.Context()) != nil {
		t.Fatal(err)
	}
	s := &Steward{Options: Options{Reach: reach.New(loop.New(1), nil, nil), Catalog: c, Tasks: task.NewPool(t.Context(), loop.New(1), nil)}}
	cluster, counted := s.withGroups(t.Context(), s.cluster(nil)), 0
	for _, g := range cluster.Groups {
		counted += 1 + g.Alike
	}
	for i := range cluster.Shards {
		cluster.Shards[i].Answers, cluster.Shards[i].Draining = true, i == 5
	}
	if moves, err := placement.Plan(cluster); counted != routes+1 || len(cluster.Groups) > routes/2 || len(moves) == 0 {
		t.Errorf("%d groups stand for %d, and %d move (%v)", len(cluster.Groups), counted, len(moves), err)
	}
}

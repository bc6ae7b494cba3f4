package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/keeper/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// tardyShards take a second for each call.
type tardyShards struct{ memstore.Shards }

func (s tardyShards) Read(shard int, q store.Query, done func(store.Page, error)) {
	time.AfterFunc(time.Second, func() { s.Shards.Read(shard, q, done) })
}

func (s tardyShards) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	time.AfterFunc(time.Second, func() { s.Shards.Claim(shard, b, done) })
}

func (s tardyShards) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	time.AfterFunc(time.Second, func() { s.Shards.Write(shard, c, b, done) })
}

// Bug Y3. Every disk is lost, and each record is claimed by a new worker every ten minutes.
func TestTheLossOfManyRoutesIsAcceptedOnASlowStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const routes, lifetime = 2000, 10 * time.Minute
		shards := memstore.NewShards(5)
		var entries []catalog.Entry
		var names []string
		for n := range group.Number(routes) {
			g := group.Group{Name: fmt.Sprint("route-", n), ID: group.ID(100 + n), Number: n + 1, Shards: []int{0, 1, 2, 3, 4}, Machine: "m", Version: 1}
			entries, names = append(entries, catalog.Entry{Group: g, Stage: catalog.Live, Revision: 1}), append(names, g.Name)
		}
		if err := catalog.NewCopies(shards).Save(t.Context(), catalog.Snapshot{Catalog: group.Catalog.ID, Entries: entries}); err != nil {
			t.Fatal(err)
		}
		calling, hangUp := context.WithCancel(t.Context())
		go func() {
			for i := 0; clock.Sleep(calling, lifetime/routes/5); i++ {
				shard := i / routes % 5
				disk, partition := shards[shard].Load(), entries[i%routes].Partition(group.Node(shard+1))
				page, _ := disk.Read(calling, store.Counter(partition))
				disk.Claim(calling, store.Bid{Partition: partition, Incarnation: page.Incarnation + 1, Token: 1})
			}
		}()

		s := New(Config{Courier: newFakeCatalog(), Shards: tardyShards{shards}}, topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5}}}))
		body, _ := json.Marshal(Acceptance{Routes: names})
		answer, began := httptest.NewRecorder(), time.Now()
		s.acceptLosses(answer, httptest.NewRequestWithContext(calling, http.MethodPost, "/", bytes.NewReader(body)))
		if hangUp(); answer.Code != http.StatusOK {
			t.Errorf("the answer is %d: %s", answer.Code, answer.Body)
		}
		t.Log("it took", time.Since(began))
		after, _ := provision.Inspect(t.Context(), shards, catalog.Groups(entries, catalog.Live)...)
		if n := len(stopped(after)); n > 0 {
			t.Errorf("%d routes are still stopped", n)
		}
		time.Sleep(2 * time.Minute) // the calls that are under way end
	})
}

// outbidShards let only one more group's bids win each time that the records are inspected.
type outbidShards struct {
	memstore.Shards
	mu     sync.Mutex
	winner string
}

func (s *outbidShards) Read(shard int, q store.Query, done func(store.Page, error)) {
	if s.mu.Lock(); q.Last {
		s.winner = ""
	}
	s.mu.Unlock()
	s.Shards.Read(shard, q, done)
}

func (s *outbidShards) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	name, _, _ := strings.Cut(b.Partition, ".")
	if s.winner = cmp.Or(s.winner, name); name != s.winner {
		go done(store.Claim{}, store.ErrFenced)
		return
	}
	s.Shards.Claim(shard, b, done)
}

// Bug Y3. The routes share workers, whose successors outbid most of each try.
func TestAnAcceptanceGoesOnWhileEachTryGetsARouteThrough(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		shards := &outbidShards{Shards: memstore.NewShards(5)}
		var groups []group.Group
		for id := range group.ID(2 * tries) {
			groups = append(groups, group.Group{Name: fmt.Sprint("route-", id), ID: 100 + id, Shards: []int{0, 1, 2, 3, 4}})
		}
		s := New(Config{Courier: new(mockup), Shards: shards}, topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5}}}))
		losses, _ := provision.Inspect(t.Context(), shards, groups...)
		if err := s.goOn(t.Context(), losses); err != nil {
			t.Error(err)
		}
	})
}

// What is left of bug Y3. The route shares a worker that is replaced again and again, as others' acceptances fence it.
func TestALossIsAcceptedOnASlowStoreWhileItsWorkerIsReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		shards, g := memstore.NewShards(5), group.Group{Name: "route", ID: 100, Shards: []int{0, 1, 2, 3, 4}}
		s := New(Config{Courier: new(mockup), Shards: tardyShards{shards}}, topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5}}}))
		calling, hangUp := context.WithCancel(t.Context())
		go func() {
			for n := store.Incarnation(1); clock.Sleep(calling, 2300*time.Millisecond); n++ {
				for _, node := range g.Nodes() {
					shards[g.Shard(node)].Load().Claim(calling, store.Bid{Partition: g.Partition(node), Incarnation: 2 * n, Token: 1})
				}
			}
		}()
		losses, _ := provision.Inspect(calling, s.Shards, g)
		knownissue.Expect(t, "Y3", store.ErrFenced.Error(), s.goOn(calling, losses))
		hangUp()
		time.Sleep(time.Minute) // the calls that are under way end
	})
}

// watchedShards have some disks come back at the first write, and note whether anyone bids for a partition.
type watchedShards struct {
	memstore.Shards
	comeBack  func()
	partition string
	claimed   atomic.Bool
}

func (s *watchedShards) Claim(shard int, b store.Bid, done func(store.Claim, error)) {
	if b.Partition == s.partition {
		s.claimed.Store(true)
	}
	s.Shards.Claim(shard, b, done)
}

func (s *watchedShards) Write(shard int, c store.Claim, b store.Batch, done func(error)) {
	s.comeBack()
	s.Shards.Write(shard, c, b, done)
}

// The acceptance of many routes can take minutes, in which the disks of the last may come back.
func TestTheLastOfManyLossesIsInspectedAgainWhenItsTurnComes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var groups []group.Group
		for id := range group.ID(lossBatch + 1) {
			groups = append(groups, group.Group{Name: fmt.Sprint("route-", id), ID: 100 + id, Shards: []int{0, 1, 2, 3, 4}})
		}
		shards := &watchedShards{Shards: memstore.NewShards(5), partition: groups[lossBatch].Partition(1)}
		s := New(Config{Courier: new(mockup), Shards: shards}, topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5}}}))
		losses, _ := provision.Inspect(t.Context(), shards, groups...)
		shards.comeBack = sync.OnceFunc(func() { provision.Create(t.Context(), shards.Shards, losses[lossBatch]) })
		if err := s.goOnInBatches(t.Context(), losses); err != nil || shards.claimed.Load() {
			t.Errorf("a record that is back has been bid for: %v (%v)", shards.claimed.Load(), err)
		}
		if after, _ := provision.Inspect(t.Context(), shards, groups...); len(stopped(after)) > 0 {
			t.Errorf("%d routes are still stopped", len(stopped(after)))
		}
	})
}

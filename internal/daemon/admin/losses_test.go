package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/keeper/disks"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// A wreck is a cluster in memory whose catalog serves, and whose routes have lost every record.
type wreck struct {
	*testing.T
	groupClient catalog.GroupClient
	disks       memstore.Shards
	list        *catalog.Client
	routes      []group.Group
}

func withWreck(t *testing.T, routes int, test func(*wreck)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(2 * time.Minute) }) // the calls that are under way end
		w := &wreck{T: t, groupClient: newFakeCatalog(), disks: memstore.NewShards(5)}
		w.list = catalog.NewClient(w.groupClient, catalog.Config{ShardHosts: []string{"a", "b", "c", "d", "e"}})
		var names []string
		for n := range routes {
			names = append(names, fmt.Sprint("route-", n))
		}
		w.must(w.list.Create(t.Context(), "", names, 5))
		w.routes, _ = w.list.List(t.Context())
		w.must(w.list.Advance(t.Context(), catalog.Live, w.routes...))
		snapshot, err := w.list.Snapshot(t.Context())
		w.must(errors.Join(err, catalog.NewCopies(w.disks).Save(t.Context(), snapshot)))
		w.provide(w.list.Group())
		test(w)
	})
}

func (w *wreck) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// provide gives a group its records.
func (w *wreck) provide(g group.Group) {
	inventories, _ := records.Inspect(w.Context(), w.disks, g)
	if errs, err := records.Create(w.Context(), w.disks, inventories...); err != nil || errs[0] != nil {
		w.Error(err, errs)
	}
}

// accept accepts every loss after a dry run, beside a keeper, and returns the answer.
func (w *wreck) accept(shards catalog.Shards) *httptest.ResponseRecorder {
	go func() {
		for clock.Sleep(w.Context(), time.Second) {
			w.list.Refresh(w.Context())
			for batch := range slices.Chunk(w.list.Known(catalog.Pending), 64) {
				disks.StepSuccessions(w.Context(), w.list, shards, 0, batch)
			}
		}
	}()
	s, answer := New(Config{GroupClient: w.groupClient, Shards: shards}, topology.New(nil)), httptest.NewRecorder()
	s.losses(w.Context(), nil) // a failure is the acceptance's too
	s.Handler(auth.Security{}).ServeHTTP(answer, httptest.NewRequestWithContext(w.Context(), "POST", "http://localhost/v1/losses/accept", strings.NewReader(`{"all":true}`)))
	return answer
}

// goesOn checks that one call lets every route go on.
func (w *wreck) goesOn(shards catalog.Shards) {
	began := time.Now()
	if answer := w.accept(shards); answer.Code != http.StatusOK {
		w.Errorf("the answer is %d: %s", answer.Code, answer.Body)
	}
	w.Log("it took", time.Since(began))
	w.must(w.list.Refresh(w.Context()))
	after, _ := records.Inspect(w.Context(), w.disks, w.list.Known(catalog.Live)...)
	if n := len(w.routes) - len(slices.DeleteFunc(after, records.Inventory.Stopped)); n > 0 {
		w.Errorf("%d routes are still stopped", n)
	}
}

// endsNone checks that a call leaves each route its group, and says something.
func (w *wreck) endsNone(shards catalog.Shards, says string) {
	answer := w.accept(shards)
	w.must(w.list.Refresh(w.Context()))
	if slices.ContainsFunc(w.routes, func(g group.Group) bool { return w.list.Stage(g) != catalog.Live }) {
		w.Error("a group has ended")
	}
	if !strings.Contains(answer.Body.String(), says) {
		w.Errorf("the answer is %d: %s", answer.Code, answer.Body)
	}
}

// claim claims a record as a new worker does, unless it is closed.
func (w *wreck) claim(g group.Group, n group.Node, raise store.Incarnation) {
	disk := w.disks[g.Shard(n)].Load()
	if page, _ := disk.Read(w.Context(), store.Counter(g.Partition(n))); page.Incarnation != store.LastIncarnation {
		disk.Claim(w.Context(), store.Bid{Partition: g.Partition(n), Incarnation: page.Incarnation + raise, Token: 1})
	}
}

// Bug Y3. Each record is claimed by a new worker every ten minutes.
func TestTheLossOfManyRoutesIsAcceptedOnASlowStore(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	const routes, lifetime = 2000, 10 * time.Minute
	withWreck(t, routes, func(w *wreck) {
		go func() {
			for i := 0; clock.Sleep(w.Context(), lifetime/routes/5); i++ {
				w.claim(w.routes[i%routes], group.Node(1+i/routes%5), 1)
			}
		}()
		w.goesOn(tardyShards{w.disks})
	})
}

// Bug Y3. Most of each try's bids lose.
func TestAnAcceptanceGoesOnWhileEachTryGetsARouteThrough(t *testing.T) {
	withWreck(t, 10, func(w *wreck) { w.goesOn(&outbidShards{Shards: w.disks}) })
}

// Bug Y3. The route shares a worker that is replaced again and again.
func TestALossIsAcceptedOnASlowStoreWhileItsWorkerIsReplaced(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		go func() {
			for clock.Sleep(w.Context(), 2300*time.Millisecond) {
				for _, n := range w.routes[0].Nodes() {
					w.claim(w.routes[0], n, 2)
				}
			}
		}()
		w.goesOn(tardyShards{w.disks})
	})
}

// The acceptance of many routes can take minutes, in which the disks of the last may come back.
func TestDisksThatReturnDuringAnAcceptanceKeepTheirRecords(t *testing.T) {
	withWreck(t, ordersAtOnce+1, func(w *wreck) {
		last, list := w.routes[ordersAtOnce], w.groupClient
		read := func() (all []store.Item) {
			for _, n := range last.Nodes() {
				page, _ := w.disks[last.Shard(n)].Load().Read(w.Context(), store.Query{Partition: last.Partition(n)})
				all = append(all, page.Items...)
			}
			return all
		}
		var returned []store.Item
		comeBack := sync.OnceFunc(func() {
			w.provide(last)
			returned = read()
		})
		w.groupClient = groupClientFunc(func(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
			if r.Verb == mail.Write {
				comeBack()
			}
			return list.Do(ctx, g, r)
		})
		if w.goesOn(w.disks); len(returned) == 0 || fmt.Sprint(read()) != fmt.Sprint(returned) {
			w.Error("the records that came back have changed")
		}
	})
}

func TestARouteThatHasItsRecordsKeepsItsGroup(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		w.provide(w.routes[0])
		w.endsNone(w.disks, `"losses":[]`)
	})
}

func TestNoRouteGoesOnWhileTheCatalogIsSilent(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		w.groupClient = new(mockup)
		w.endsNone(w.disks, "unavailable")
	})
}

// silentShard fails every read of the last shard.
type silentShard struct{ memstore.Shards }

func (s silentShard) Read(shard int, q store.Query, done func(store.Page, error)) {
	if shard == len(s.Shards)-1 {
		go done(store.Page{}, context.DeadlineExceeded)
		return
	}
	s.Shards.Read(shard, q, done)
}

func TestNoRouteGoesOnWhileOneOfItsShardsIsSilent(t *testing.T) {
	withWreck(t, 1, func(w *wreck) { w.endsNone(silentShard{w.disks}, "store-4") })
}

func TestNoGroupEndsWithoutRoomForItsCopy(t *testing.T) {
	port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		httpjson.Answer(w, shard.Counters{FreeBytes: new(int64(1 << 20))})
	}))
	defer port.Close()
	top := topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5}}})
	top.Locate(func(string, int) string { return port.Listener.Addr().String() })
	control, _ := httpjson.NewClient(auth.Security{})
	s, g := New(Config{Control: control, GroupClient: new(mockup)}, top), group.Group{Name: "route", Shards: []int{3}}
	err := s.succeed(t.Context(), []succession{{ends: g, from: records.Inventory{Group: g, Bytes: 2 << 20}}})
	if !errors.Is(err, disks.ErrNoRoom) || !strings.Contains(err.Error(), "store-3") {
		t.Errorf("the order gets %v", err)
	}
}

func TestNoRouteRevertsToAPredecessorWithoutALog(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		w.goesOn(w.disks)
		second := w.list.Known(catalog.Live)[0]
		w.must(w.list.Succeed(w.Context(), second, 0, catalog.LogEnd{}))
		w.goesOn(w.disks)
		third := w.list.Known(catalog.Live)[0]

		s := New(Config{GroupClient: w.groupClient, Shards: w.disks}, topology.New(nil))
		_, err := s.revert(w.Context(), third.Name, w.routes[0].ID.String())
		if w.must(w.list.Refresh(w.Context())); w.list.Stage(third) != catalog.Live {
			w.Error("a group has ended")
		}
		if !errors.Is(err, errNoLog) {
			w.Errorf("the call gets %v", err)
		}
	})
}

// putBackLog stores a log of one entry in the first of a predecessor's records.
func (w *wreck) putBackLog(g group.Group) {
	claim, err := w.disks[g.Shard(1)].Load().Claim(w.Context(), store.Bid{Partition: g.Partition(1), Incarnation: store.LastIncarnation})
	w.must(err)
	writing, done := context.WithCancel(w.Context())
	runner := loop.NewRunner(time.Millisecond)
	runner.Post(func() {
		a := &record.Access{Loop: runner.Loop, Shards: runner.Shards(w.disks), Group: g, Self: 1, Claim: claim, Meter: new(mail.Meter)}
		log := wal.Open(a, wal.Record{}, done)
		log.Reset(state.Root{}, []wal.Entry{{Term: 1, Data: []byte("a sale")}})
		log.Join(wal.Provisioned, 1)
	})
	runner.Run(writing)
}

func TestARevertThatIsRepeatedChangesNothing(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		first, s := w.routes[0], New(Config{GroupClient: w.groupClient, Shards: w.disks}, topology.New(nil))
		w.goesOn(w.disks)
		w.putBackLog(first)
		for _, changes := range []bool{true, false} {
			answer, err := s.revert(w.Context(), first.Name, first.ID.String())
			w.must(errors.Join(err, w.list.Refresh(w.Context())))
			if e, _ := w.list.Entry(first.Name); answer.Changed != changes || len(e.Predecessors) != 2 || e.Source.Last != 1 {
				w.Errorf("the route has %d predecessors, and began with %+v (%+v)", len(e.Predecessors), e.Source, answer)
			}
		}
	})
}

// The disk with the log is unmounted just after the operator has seen it.
func TestASuccessionWaitsForTheLogThatWasAgreedTo(t *testing.T) {
	for name, returns := range map[string]bool{"the disk returns": true, "its loss is accepted too": false} {
		t.Run(name, func(t *testing.T) {
			withWreck(t, 1, func(w *wreck) {
				first, list := w.routes[0], w.groupClient
				w.goesOn(w.disks)
				w.putBackLog(first)
				slot := &w.disks[first.Shard(1)]
				real := slot.Load()
				unmount := sync.OnceFunc(func() { slot.Store(memstore.New()) })
				s := New(Config{Shards: w.disks, GroupClient: groupClientFunc(func(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
					if r.Verb == mail.Write {
						unmount()
					}
					return list.Do(ctx, g, r)
				})}, topology.New(nil))
				ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
				defer cancel()
				if _, err := s.revert(ctx, first.Name, first.ID.String()); err == nil {
					w.Fatal("the route goes on without the log that was agreed to")
				}
				if view, err := s.losses(w.Context(), nil); err != nil || len(view.Losses) != 1 || !strings.Contains(view.Losses[0].Consequence, "Everything is lost") {
					w.Fatalf("the losses are %+v (%v)", view, err)
				}

				var want uint64
				if returns {
					slot.Store(real)
					w.must(s.awaitSuccessors(w.Context(), []string{first.Name}))
					want = 1
				}
				w.goesOn(w.disks)
				if e, _ := w.list.Entry(first.Name); e.Source.Last != want || len(e.Predecessors) != 2 {
					w.Errorf("the route began with %+v, and has %d predecessors", e.Source, len(e.Predecessors))
				}
			})
		})
	}
}

// The shards have the list of the cluster that they were restored from, and its routes may have stopped.
func TestNoLossIsDeniedDuringAFounding(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		cluster := group.NewClusterID()
		s := New(Config{Cluster: cluster, GroupClient: new(mockup), Shards: w.disks}, topology.New(nil))
		for _, when := range []string{"before", "after"} {
			if view, err := s.losses(w.Context(), nil); !errors.Is(err, catalog.ErrUnfounded) {
				w.Errorf("%s the catalog has records, the losses are %+v (%v)", when, view, err)
			}
			w.provide(group.CatalogOf(cluster))
		}
	})
}

// A shard would set a damaged disk aside, or count an empty one as refilled, on that answer.
func TestNoDiskCanBeSparedDuringAFounding(t *testing.T) {
	withWreck(t, 1, func(w *wreck) {
		cluster := group.NewClusterID()
		w.provide(group.CatalogOf(cluster))
		s := New(Config{Cluster: cluster, GroupClient: new(mockup), Shards: w.disks}, topology.New(nil))
		if inventories, _, err := s.inspectShard(w.Context(), 0); !errors.Is(err, catalog.ErrUnfounded) {
			w.Errorf("a disk of a stopped route is judged %+v (%v)", redundancy(0, inventories), err)
		}
	})
}

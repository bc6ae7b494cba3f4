package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/keeper/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// Bug Z33. The catalog has stopped. The disks have a route, and `up` and a keeper remember a newer one of its name.
func TestTheDisksDecideBetweenRoutesOfTwoHistories(t *testing.T) {
	t.Parallel()
	for _, newerIsThere := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			l := lostDeletion{T: t, list: newFakeCatalog(), shards: memstore.NewShards(5)}
			establish := func(hasRecords bool) (*catalog.Client, group.Group) {
				c := catalog.NewClient(l.list, catalog.Config{ShardHosts: []string{"a", "b", "c", "d", "e"}, Shards: memstore.NewShards(5)})
				l.must(c.Create(t.Context(), "", []string{"r"}, 5))
				l.must(c.Refresh(t.Context()))
				g, _ := c.Cached("r")
				l.must(c.Advance(t.Context(), catalog.Live, g))
				l.must(c.Refresh(t.Context()))
				if hasRecords {
					inventories, err := provision.Inspect(t.Context(), l.shards, g)
					l.must(err)
					_, err = provision.Create(t.Context(), l.shards, inventories...)
					l.must(err)
				}
				time.Sleep(time.Second)
				return c, g
			}
			c, want := establish(true)
			l.must(catalog.NewCopies(l.shards).Save(t.Context(), c.Entries()))
			older := l.list.values

			l.list.values = map[string][]byte{}
			if _, newer := establish(newerIsThere); newerIsThere {
				want = newer
				for _, n := range newer.Nodes()[1:] { // one is enough
					_, err := l.shards[newer.Shard(n)].Load().Claim(t.Context(), store.Bid{Partition: newer.Partition(n), Incarnation: store.LastIncarnation})
					l.must(err)
				}
			}
			s := New(Config{Courier: l.list, Shards: l.shards}, topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 5}}}))
			keeper := catalog.NewClient(l.list, catalog.Config{Shards: l.shards})
			l.must(s.cluster.Load().catalog.Refresh(t.Context()))
			l.must(keeper.Refresh(t.Context()))

			l.list.values = older
			answer := httptest.NewRecorder()
			s.acceptLosses(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(`{"all":true}`)))
			l.must(keeper.Reinstate(t.Context()))
			for who, c := range map[string]*catalog.Client{"the keeper": keeper, "a new client": catalog.NewClient(l.list, catalog.Config{})} {
				if g, err := c.Lookup(t.Context(), "r"); answer.Code != http.StatusOK && !newerIsThere || g.ID != want.ID {
					t.Errorf("with the newer route's records: %v, %s finds %v, and not %v (%v, %s)", newerIsThere, who, g.ID, want.ID, err, answer.Body)
				}
			}
		})
	}
}

// Bug Z46. Each shard has a disk from the older history, from the newer, or an empty one. `up` remembers the newer.
func TestNoLossIsAcceptedOnDisksOfTwoHistories(t *testing.T) {
	t.Parallel()
	const refused = '-'
	for disks, want := range map[string]rune{
		"oooon": refused, "ooonn": refused, "oo...": refused, "oon..": refused, "oooo.n": refused,
		"ooo..": 'o', "onnn.": 'n', "n....": 'n',
	} {
		synctest.Test(t, func(t *testing.T) {
			l := lostDeletion{T: t, list: newFakeCatalog(), shards: memstore.NewShards(len(disks))}
			routes := map[rune]group.Group{}
			for _, history := range "on" {
				shards := memstore.NewShards(len(disks))
				l.list.values = map[string][]byte{}
				c := catalog.NewClient(l.list, catalog.Config{ShardHosts: []string{"a", "b", "c", "d", "e"}})
				l.must(c.Create(t.Context(), "", []string{"r"}, 5))
				g, err := c.Lookup(t.Context(), "r")
				l.must(err)
				inventories, err := provision.Inspect(t.Context(), shards, g)
				l.must(err)
				_, err = provision.Create(t.Context(), shards, inventories...)
				l.must(err)
				l.must(c.Advance(t.Context(), catalog.Live, g))
				l.must(c.Refresh(t.Context()))
				l.must(catalog.NewCopies(shards).Save(t.Context(), c.Entries()))
				for i, from := range disks {
					if from == history {
						l.shards[i].Store(shards[i].Load())
					}
				}
				routes[history] = g
				time.Sleep(time.Second)
			}
			s := New(Config{Courier: l.list, Shards: l.shards}, topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: len(disks)}}}))
			l.must(s.cluster.Load().catalog.Refresh(t.Context()))

			l.list.values = map[string][]byte{}
			answer := httptest.NewRecorder()
			s.acceptLosses(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(`{"all":true}`)))
			got, _ := catalog.NewClient(l.list, catalog.Config{}).Lookup(t.Context(), "r")
			if got.ID != routes[want].ID || strings.Contains(answer.Body.String(), "two histories") != (want == refused) {
				t.Errorf("on disks %s the route is %v, and not %c of %v: %s", disks, got.ID, want, routes, answer.Body)
			}
			copied, err := catalog.ReadCopy(t.Context(), l.shards[0].Load())
			l.must(err)
			if want == refused && copied[0].ID != routes['o'].ID {
				t.Errorf("on disks %s the older route's copy is overwritten", disks)
			}
		})
	}
}

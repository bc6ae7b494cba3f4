package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/node/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

func TestARouteIsJudgedByItsDumps(t *testing.T) {
	g, shards := group.Group{Name: "g", Shards: []int{0, 1, 2, 3, 4}}, memstore.NewShards(5)
	inventories, _ := provision.Inspect(t.Context(), shards, g)
	provision.Create(t.Context(), shards, inventories...)
	lost := func(key string) []store.Item { return []store.Item{{Key: []byte(key), Value: []byte(store.LostValue)}} }

	// Each letter is a shard: whole, down, empty, or with a lost table or a lost value of the log.
	for conditions, want := range map[string]bool{
		"wwwww": false, "ddwww": false, "tlwww": false, "eewww": false,
		"ddeww": true, "ddlww": true, "ddtww": true, "ttttt": true,
	} {
		m, dumps := manifestOf("a b c d e"), make([]records, 5)
		for i, n := range g.Nodes() {
			page, _ := shards[i].Load().Read(t.Context(), store.Query{Partition: g.Partition(n)})
			items := page.Items
			switch conditions[i] {
			case 'd':
				m.Shards[i].Down, m.Shards[i].Dump, items = true, nil, nil
			case 'e':
				items = nil
			case 't':
				items = append(lost("p"), items...)
			case 'l':
				items = append(lost("w"), items...)
			}
			dumps[i] = records{}
			for _, it := range items {
				dumps[i].note(g.Partition(n), it)
			}
		}
		if got := m.stopped(g, dumps); got != want {
			t.Errorf("%s: stopped is %v", conditions, got)
		}
	}
}

// lastIsSlow delays the reads of the last shard, by far less than the store's timeout.
type lastIsSlow struct{ memstore.Shards }

func (s lastIsSlow) Read(shard int, q store.Query, done func(store.Page, error)) {
	if shard == s.Count()-1 {
		time.AfterFunc(400*time.Millisecond, func() { s.Shards.Read(shard, q, done) })
		return
	}
	s.Shards.Read(shard, q, done)
}

func TestEveryShardThatIsCopiedIsAskedForItsRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, shards := manifestOf("a b c d e"), memstore.NewShards(5)
		route := catalog.Entry{Group: group.Group{Name: "g", ID: 1, Number: 1, Shards: []int{4}}, Stage: catalog.Live, Revision: 1}
		if err := catalog.NewCopies(shards[4:]).Save(t.Context(), []catalog.Entry{route}); err != nil {
			t.Fatal(err)
		}
		if entries, err := m.listRoutes(t.Context(), lastIsSlow{shards}); len(entries) != 1 {
			t.Errorf("with a slow shard it lists %v (%v)", entries, err)
		}
		shards[4].Store(nil)
		if _, err := m.listRoutes(t.Context(), shards); err == nil {
			t.Error("it did without a shard that is being copied")
		}
		m.Shards[4].Down = true
		if _, err := m.listRoutes(t.Context(), shards); err != nil {
			t.Errorf("with a shard that is left out: %v", err)
		}
	})
}

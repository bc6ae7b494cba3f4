package keeper

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
)

// Bug VK1. The first five shards have been drained and switched off. Then three launchers of five are lost.
func TestMostLaunchersLostAfterTheShardsWereReplaced(t *testing.T) {
	w := newWorld(t, 20, 1, 5)
	for i := range w.groups {
		w.groups[i].Shards = []int{5, 6, 7, 8, 9}
	}
	k, catalog := w.steady(), group.Catalog
	for i, n := range catalog.Nodes() {
		catalog = catalog.With(group.Record{Node: n, Shard: 5 + i, Born: group.Generation(i + 1)})
	}
	k.do(func() { k.Place(catalog) })
	k.lostShards = []int{0, 1, 2, 3, 4}
	w.run(10 * time.Second)
	w.each(func(f *fakeWorker) {
		if f.launcher != "launcher-0" && f.launcher != "launcher-1" {
			w.down[f.launcher] = true
			f.vanish()
		}
	})
	for _, g := range w.groups {
		w.until("each route has a quorum", 5*time.Second, func() bool { return w.running(g) >= g.Quorum() })
	}
}

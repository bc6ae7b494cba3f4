package admin

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/node/provision"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store/memstore"
)

// The catalog's five disks are empty, and only a sixth lists a route. It may go down at any time.
func TestEveryShardIsGivenTheListBeforeTheCatalogsLossIsAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards := memstore.NewShards(6)
		route := catalog.Entry{Group: group.Group{Name: "g", ID: 1, Number: 1, Shards: []int{5}}, Stage: catalog.Live, Revision: 1}
		if err := catalog.NewCopies(shards[5:]).Save(t.Context(), []catalog.Entry{route}); err != nil {
			t.Fatal(err)
		}
		s := New(Config{Courier: new(mockup), Shards: shards}, topology.New([]topology.Machine{{Host: "m", Roles: topology.Roles{Shards: 6}}}))
		losses, _ := provision.Inspect(t.Context(), shards, group.Catalog)
		ctx, cancel := context.WithTimeout(t.Context(), lossTimeout)
		defer cancel()
		s.accept(ctx, losses) // no catalog runs here, so the list is not rebuilt

		if after, _ := provision.Inspect(t.Context(), shards, group.Catalog); after[0].Stopped() {
			t.Error("the loss is not accepted")
		}
		for n := range shards {
			if entries, err := catalog.ReadCopy(t.Context(), shards[n].Load()); len(entries) != 1 {
				t.Errorf("store-%d lists %v (%v)", n, entries, err)
			}
		}
	})
}

package disks

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store/memstore"
)

// A lastWord is a catalog that answers one call, and then hangs.
type lastWord struct {
	*listing
	said atomic.Bool
}

func (l *lastWord) Do(ctx context.Context, g group.Group, r mail.Request) (state.Outcome, error) {
	if l.said.Swap(true) {
		task.Sleep(ctx, 10*time.Second)
		return state.Outcome{}, context.DeadlineExceeded
	}
	return l.listing.Do(ctx, g, r)
}

// Only one keeper hears of a move before the catalog stops, and it is not the one that keeps the copies.
func TestAMoveReachesTheCopiesThoughTheCatalogStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, shards := newBirth(t), memstore.NewShards(5)
		b.shards = shards
		b.check(b.client.Create(t.Context(), "", []string{"other"}, 5))
		_, err := b.provision()
		b.check(err)
		_, err = b.client.Repack(t.Context(), catalog.Packing{Most: 1})
		b.check(err)
		before, err := b.client.Snapshot(t.Context())
		b.check(err)
		copies := catalog.NewCopies(shards)
		b.check(copies.Save(t.Context(), before))
		if moved, err := b.client.Repack(t.Context(), catalog.Packing{Most: 2}); moved != 2 {
			t.Fatalf("%d routes have moved (%v)", moved, err)
		}

		ctx, stop := context.WithCancel(t.Context())
		go run(ctx, Options{Keeper: idleKeeper{}, GroupClient: &lastWord{listing: b.listing}, Shards: shards})
		time.Sleep(followEvery / 2)

		origin := copies.Origin(t.Context())
		for _, e := range origin.Entries {
			if now := b.entry(e.Name); e.Crew != now.Crew {
				t.Errorf("the copies have %s in crew %d, and its keeper has moved it to crew %d", e.Name, e.Crew, now.Crew)
			}
		}
		if len(origin.Entries) != 2 || origin.Doubt != nil {
			t.Errorf("the copies list %d routes (%v)", len(origin.Entries), origin.Doubt)
		}
		stop()
		time.Sleep(time.Minute)
	})
}

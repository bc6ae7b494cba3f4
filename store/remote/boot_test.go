package remote

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// Bug Z17.
func TestABidForOneBootReachesNoOther(t *testing.T) {
	t.Parallel()
	addr, stop := serve(t, memstore.New(), shard.Config{})
	s := dial(t, Config{Shards: []string{addr}})
	read := func() store.Page {
		for limit := time.Now().Add(time.Minute); ; {
			page, err := s.Read(t.Context(), store.Counter("p"))
			if err == nil {
				return page
			} else if time.Now().After(limit) {
				t.Fatal(err)
			}
		}
	}
	bid := store.Bid{Partition: "p", Incarnation: 1, Boot: read().Boot}
	if _, err := s.Claim(t.Context(), bid); err != nil {
		t.Fatalf("under its own boot: %v", err)
	}

	stop()
	serve(t, memstore.New(), shard.Config{Listen: addr})
	for range 3 { // on the old connection, on none, and on a new one
		if _, err := s.Claim(t.Context(), bid); err == nil {
			t.Fatal("it wins under another boot")
		}
	}
	read()
	if _, err := s.Claim(t.Context(), bid); !errors.Is(err, store.ErrRestarted) || read().Incarnation != 0 {
		t.Errorf("under another boot it got %v, and the counter is %d", err, read().Incarnation)
	}
}

package remote

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// A queued store keeps each read waiting.
type queued struct {
	store.Store
	wait atomic.Int64
}

func (q *queued) Read(ctx context.Context, query store.Query) (store.Page, error) {
	time.Sleep(time.Duration(q.wait.Load()))
	return q.Store.Read(ctx, query)
}

// Bug S15. A database that takes nearly all of store.Timeout keeps a call waiting for its turn too.
func TestACallToASlowShardHasTimeForItsTurn(t *testing.T) {
	t.Parallel()
	st := &queued{Store: memstore.New()}
	addr, _ := serve(t, st, shard.Config{})
	c := dial(t, Config{Shards: []string{addr}})
	st.wait.Store(int64(store.Timeout + sweep))
	for _, which := range []string{"first", "next"} {
		if _, err := c.Read(t.Context(), store.Counter("p")); err != nil {
			t.Errorf("the %s call: %v", which, err)
		}
	}
}

func TestOnlyAQuickSuccessEndsTheGrace(t *testing.T) {
	c := newConn(&Client{}, 0, time.Time{})
	c.timer = time.NewTimer(time.Hour)
	for _, step := range []struct {
		what  string
		took  time.Duration
		err   error
		grace time.Duration
	}{
		{"a quick refusal", 0, errors.New("busy"), store.Grace},
		{"a quick success", 0, nil, 0},
		{"a slow success", store.Timeout, nil, store.Grace},
		{"another quick success", 0, nil, 0},
	} {
		c.pending[1] = pending{sent: time.Now().Add(-step.took)}
		if c.settle(1, step.err == nil); c.grace != step.grace {
			t.Errorf("after %s the grace is %v", step.what, c.grace)
		}
	}
	if c.settle(1, true); c.grace != store.Grace {
		t.Errorf("after an answer that came too late the grace is %v", c.grace)
	}
}

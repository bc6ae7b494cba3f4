package remote

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// Bug S15. A database that takes nearly all of store.Timeout keeps a call waiting for its turn too.
func TestACallToASlowShardHasTimeForItsTurn(t *testing.T) {
	for took, inTime := range map[time.Duration]bool{
		store.Timeout + sweep:                 true,
		store.Timeout + store.Grace - sweep:   true,
		store.Timeout + store.Grace + 2*sweep: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			var links sync.WaitGroup
			defer links.Wait()
			s := dial(t, Config{Shards: []string{"shard"}})
			defer s.Close()
			s.dial = func(context.Context, string, ...string) (net.Conn, error) {
				near, far := net.Pipe()
				links.Go(func() { serveSlowly(far, took) })
				return near, nil
			}
			for _, which := range []string{"first", "next"} {
				err := s.Write(t.Context(), store.Claim{Partition: "p", Boot: 1, Incarnation: 1}, store.Batch{Puts: []store.Item{{Key: []byte("k")}}})
				if inTime != (err == nil) {
					t.Errorf("the %s call of %v: %v", which, took, err)
				}
			}
		})
	}
}

func TestOnlyAQuickSuccessEndsTheGrace(t *testing.T) {
	c := newConn(&Client{}, 0, "", time.Time{}, nil)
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

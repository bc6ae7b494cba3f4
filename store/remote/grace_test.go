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
	"github.com/ferrybook/mayfly/store/wire"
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

// Bug S19. The shard says once a second that it holds the answer.
func TestACallWaitsWhileItsShardHoldsTheAnswer(t *testing.T) {
	for _, s := range []struct {
		reminders int
		answers   bool
		ends      time.Duration
	}{
		{8, true, 8 * time.Second},
		{2, false, 2*time.Second + store.Timeout + store.Grace},
		{20, true, store.Longest},
	} {
		synctest.Test(t, func(t *testing.T) {
			var links sync.WaitGroup
			defer links.Wait()
			client := dial(t, Config{Shards: []string{"shard"}})
			defer client.Close()
			client.dial = func(context.Context, string, ...string) (net.Conn, error) {
				near, far := net.Pipe()
				links.Go(func() {
					wire.ReadBody(far, wire.MaxHello)
					body, _ := wire.ReadBody(far, wire.MaxCall)
					for range s.reminders {
						time.Sleep(time.Second)
						far.Write((&wire.Answer{Number: wire.NumberOf(body), Held: true}).Append(nil))
					}
					if s.answers {
						far.Write((&wire.Answer{Number: wire.NumberOf(body)}).Append(nil))
					}
				})
				return near, nil
			}
			began := time.Now()
			err := client.Write(t.Context(), store.Claim{Partition: "p", Boot: 1, Incarnation: 1}, store.Batch{})
			if took := time.Since(began); took != s.ends || (err == nil) != (s.answers && s.ends < store.Longest) || !client.IsHolding(0) {
				t.Errorf("%+v: the call ends after %v, with %v", s, took, err)
			}
		})
	}
}

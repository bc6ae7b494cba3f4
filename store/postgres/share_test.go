package postgres

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/storetest"
)

// A call that had a connection to itself would be one of eight, and the rest would be refused.
func TestASlowServerCarriesMoreCallsThanItHasConnections(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	s := mustOpen(t, pg.URL, "shard")
	backends(t, s)
	pg.Exec(`CREATE OR REPLACE FUNCTION shard.admit(approved text, waits boolean) RETURNS timestamptz LANGUAGE sql AS
		'SELECT pg_conf_load_time() FROM pg_sleep(0.3)'`)
	var callers sync.WaitGroup
	for range connections {
		callers.Go(func() { s.Read(t.Context(), store.Query{Partition: "p"}) })
	}
	callers.Wait()

	d := deadlined{s}
	for i := range 100 {
		callers.Go(func() {
			name, incarnation := fmt.Sprint("p", i), store.Incarnation(i+2)
			c, err := d.Claim(t.Context(), store.Bid{Partition: name, Incarnation: incarnation})
			if err == nil {
				err = d.Write(t.Context(), c, put(name))
			}
			if err != nil {
				t.Errorf("%s: %v", name, err)
				return
			}
			c.Incarnation -= store.Incarnation(i % 2)
			if err := d.Write(t.Context(), c, put("again")); errors.Is(err, store.ErrFenced) != (i%2 == 1) {
				t.Errorf("%s: a write of incarnation %d got %v", name, c.Incarnation, err)
			}
			page, err := d.Read(t.Context(), store.Query{Partition: name, Last: true})
			if err != nil || page.Incarnation != incarnation || len(page.Items) != 1 || string(page.Items[0].Key) != name {
				t.Errorf("%s: read %+v, %v", name, page, err)
			}
		})
	}
	callers.Wait()
}

func TestConformanceOfSharedTransactions(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	open := func(t *testing.T) store.Store {
		s := mustOpen(t, pg.URL, t.Name())
		s.pace.slow = 0
		s.repeats.pace.slow = 0
		for range s.pace.took {
			s.pace.observe(time.Millisecond)
		}
		return deadlined{s}
	}
	storetest.Run(t, func(t *testing.T) storetest.Subject {
		return storetest.Subject{Store: open(t), Break: pg.Kill, Restart: func() store.Store {
			pg.Stop()
			pg.Start()
			return open(t)
		}}
	})
}

// deadlined gives every call a deadline, as a shard does.
type deadlined struct{ *Store }

func (d deadlined) Claim(ctx context.Context, b store.Bid) (store.Claim, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return d.Store.Claim(ctx, b)
}

func (d deadlined) Write(ctx context.Context, c store.Claim, b store.Batch) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return d.Store.Write(ctx, c, b)
}

func (d deadlined) Read(ctx context.Context, q store.Query) (store.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return d.Store.Read(ctx, q)
}

func (d deadlined) MultiWrite(ctx context.Context, writes []store.Write) []error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return d.Store.MultiWrite(ctx, writes)
}

func (d deadlined) MultiRead(ctx context.Context, queries []store.Query) []store.Result {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return d.Store.MultiRead(ctx, queries)
}

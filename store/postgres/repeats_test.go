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
)

// One commit hangs, with its row. If its repeats waited in the server, they would take every connection.
func TestRepeatsOfASlowWriteHoldUpNoOtherCall(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	s := mustOpen(t, pg.URL, "shard")
	d := deadlined{s}
	claim := func(name string) store.Claim {
		c, err := s.Claim(t.Context(), store.Bid{Partition: name, Incarnation: 1})
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	slow, other := claim("slow"), claim("other")
	pg.Exec(`CREATE TABLE shard.gate AS SELECT true AS shut`)
	pg.Exec(`CREATE FUNCTION shard.hang() RETURNS trigger LANGUAGE plpgsql AS
		'BEGIN WHILE (SELECT shut FROM shard.gate) LOOP PERFORM pg_sleep(0.01); END LOOP; RETURN NULL; END'`)
	pg.Exec(`CREATE TRIGGER hang AFTER INSERT ON shard.items FOR EACH ROW WHEN (NEW.partition = 'slow') EXECUTE FUNCTION shard.hang()`)
	s.repeats.pace.slow = 0
	for range s.repeats.pace.took {
		s.repeats.pace.observe(time.Second)
	}

	var repeats sync.WaitGroup
	for i := range 2 * connections {
		repeats.Go(func() {
			write := func() error { return s.Write(t.Context(), slow, put("key")) }
			if i%2 == 1 {
				write = func() error { return s.MultiWrite(t.Context(), []store.Write{{Claim: slow, Batch: put("key")}})[0] }
			}
			if err := write(); err != nil {
				t.Errorf("a repeat: %v", err)
			}
		})
	}
	for i := range 20 {
		time.Sleep(10 * time.Millisecond)
		if err := d.Write(t.Context(), other, put(fmt.Sprint(i))); err != nil {
			t.Errorf("another partition's write: %v", err)
			break
		}
	}
	pg.Exec(`UPDATE shard.gate SET shut = false`)
	repeats.Wait()
}

func TestARepeatWaitsNoLongerThanItsCaller(t *testing.T) {
	r := repeats{pace: pace{connections: 1}, ended: map[row]chan struct{}{}}
	for range r.pace.took {
		r.pace.observe(time.Second)
	}
	writes := []store.Write{{Claim: store.Claim{Partition: "p"}, Batch: put("key")}}
	end, _ := r.await(t.Context(), writes)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := r.await(ctx, writes); !errors.Is(err, context.Canceled) {
		t.Errorf("it got %v", err)
	}
	if end(); len(r.ended) > 0 {
		t.Errorf("rows are left: %v", r.ended)
	}
}

package postgres

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrybook/mayfly/store"
)

// A distance is how long a server takes to accept a connection.
type distance struct{ atomic.Int64 }

func (d *distance) set(to time.Duration) { d.Store(int64(to)) }

func (d *distance) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, store.Timeout)
	defer cancel()
	select {
	case <-time.After(time.Duration(d.Load())):
		c, _ := net.Pipe()
		return c, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestAServerThatIsFarAwayIsNotTakenForDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := new(distance)
		d := &impatientDialer{dial: server.dial}
		try := func() (time.Duration, error) {
			began := time.Now()
			_, err := d.DialContext(t.Context(), "tcp", "db:5432")
			return time.Since(began), err
		}

		server.set(700 * time.Millisecond)
		if _, err := try(); err != nil {
			t.Errorf("one that is far away from the start: %v", err)
		}
		server.set(time.Millisecond)
		try()
		server.set(700 * time.Millisecond)
		try()
		time.Sleep(passOverFor)
		if _, err := try(); err != nil {
			t.Errorf("one that was near, and has been far away for a second: %v", err)
		}

		server.set(time.Millisecond)
		try()
		server.set(time.Hour)
		for range 3 {
			if took, err := try(); err == nil || took > nextServerAfter+2*time.Millisecond {
				t.Errorf("one that was near, and is dead, took %v (%v)", took, err)
			}
			time.Sleep(store.Timeout)
		}
	})
}

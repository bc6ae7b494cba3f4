package postgres

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/pgtest"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/internal/limiter"
)

func TestAMultiCallThatFailsHasNoPartThatSucceeds(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	s := mustOpen(t, pg.URL, "shard")
	c := mustClaim(t, s, 1)
	wantFailure := func(when string) {
		t.Helper()
		for i, err := range s.MultiWrite(t.Context(), []store.Write{{Claim: c, Batch: put("a")}, {Claim: c, Batch: put("b")}}) {
			if err == nil {
				t.Errorf("%s, write %d was acknowledged", when, i)
			}
		}
	}
	pg.Exec("ALTER TABLE shard.items ADD CHECK (key <> 'b')")
	wantFailure("though the last part failed")
	pg.Stop()
	wantFailure("with the server down")
	if r := s.MultiRead(t.Context(), []store.Query{{Partition: "p"}})[0]; r.Err == nil {
		t.Errorf("with the server down, a read got %+v", r.Page)
	}
}

// backends opens all of a store's connections, and returns their processes.
func backends(t *testing.T, s *Store) (pids []int) {
	for range s.pool.Config().MaxConns {
		c, err := s.pool.Acquire(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		defer c.Release()
		pids = append(pids, int(c.Conn().PgConn().PID()))
	}
	return pids
}

func TestAPauseCostsNoConnectionAndLeavesNoQueue(t *testing.T) {
	t.Parallel()
	const calls = 200
	pg := pgtest.New(t)
	s := mustOpen(t, pg.URL, "shard")
	c := mustClaim(t, s, 1)
	pids := backends(t, s)
	signal := func(sig syscall.Signal) {
		for _, pid := range pids {
			syscall.Kill(pid, sig)
		}
	}
	write := func(key string) error {
		ctx, cancel := context.WithTimeout(t.Context(), 2*store.Timeout) // as a shard does
		defer cancel()
		return s.Write(ctx, c, put(key))
	}
	made := s.pool.Stat().NewConnsCount()

	signal(syscall.SIGSTOP)
	var refused atomic.Int64
	var callers sync.WaitGroup
	for i := range calls {
		callers.Go(func() {
			if errors.Is(write(fmt.Sprint(i)), limiter.ErrBusy) {
				refused.Add(1)
			}
		})
	}
	callers.Wait()
	signal(syscall.SIGCONT)

	resumed := time.Now()
	if err := decided(t, func() error { return write("after") }); err != nil || time.Since(resumed) > 5*time.Second {
		t.Errorf("%v after the pause, a write got %v", time.Since(resumed), err)
	}
	if refused.Load() != calls-connections {
		t.Errorf("%d of %d calls were refused", refused.Load(), calls)
	}
	pg.Await(fmt.Sprint("(SELECT count(*) FROM shard.items) = ", connections+1)) // all that began, and no other
	backends(t, s)
	if more := s.pool.Stat().NewConnsCount() - made; more > 0 {
		t.Errorf("%d connections were made anew", more)
	}
}

func TestNewConnectionsLeaveTheSchemaAlone(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	s := mustOpen(t, pg.URL, "shard")
	version := func() (transaction string) {
		const sql = "SELECT xmin::text FROM pg_proc WHERE oid = 'boot'::regproc"
		if err := s.query(t.Context(), sql, nil, &transaction); err != nil {
			t.Fatal(err)
		}
		return transaction
	}
	before := version()
	s.pool.Reset()
	backends(t, s)
	if version() != before {
		t.Error("the functions were made again")
	}
}

package dynamo

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/verify/awstest"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/internal/limiter"
)

func TestAPauseCostsNoConnectionAndLeavesNoQueue(t *testing.T) {
	const calls = 2 * maxRequests
	var pause sync.RWMutex
	var connections atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		pause.RLock()
		defer pause.RUnlock()
		w.Write([]byte(`{"Table": {}}`)) // which is also an item that is missing
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	awstest.Credentials(t)
	s := open(t, "dynamodb://table?bucket=bucket&endpoint="+server.URL)
	probe := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 2*store.Timeout) // as a shard does
		defer cancel()
		return s.Write(ctx, store.Claim{Partition: "p", Boot: s.boot, Incarnation: 1}, store.Batch{})
	}

	// The second flood would have to replace any connection that the first had closed.
	pause.Lock()
	var refused atomic.Int64
	for range 2 {
		var callers sync.WaitGroup
		for range calls {
			callers.Go(func() {
				if errors.Is(probe(), limiter.ErrBusy) {
					refused.Add(1)
				}
			})
		}
		callers.Wait()
	}
	pause.Unlock()

	for resumed := time.Now(); !errors.Is(probe(), store.ErrFenced); {
		if time.Since(resumed) > 5*time.Second {
			t.Fatal("the store has not recovered")
		}
	}
	if refused.Load() != 2*calls-maxRequests || connections.Load() > maxRequests {
		t.Errorf("%d of %d calls were refused, and %d connections made", refused.Load(), 2*calls, connections.Load())
	}
}

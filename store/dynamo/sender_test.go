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
	"testing/synctest"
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

// A queue is a transport that serves one request at a time.
type queue struct {
	serving    chan struct{}
	perRequest atomic.Int64
}

func (q *queue) RoundTrip(*http.Request) (*http.Response, error) {
	q.serving <- struct{}{}
	time.Sleep(time.Duration(q.perRequest.Load()))
	<-q.serving
	return &http.Response{Body: http.NoBody}, nil
}

// Bug K6. Forty workers make 200 requests a second of a table that serves 250, and for a while only 80.
func TestManyProcessesLeaveASlowTableAShortQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workers, slowFor, settle = 40, 20 * time.Second, 3 * time.Second
		table := &queue{serving: make(chan struct{}, 1)}
		table.perRequest.Store(int64(time.Second / 80))
		time.AfterFunc(slowFor, func() { table.perRequest.Store(int64(time.Second / 250)) })
		var senders []*sender
		for range workers {
			senders = append(senders, newSender(&http.Client{Transport: table}, limiter.New(maxRequests)))
		}
		var failed atomic.Int64
		for turn, began := 0, time.Now(); time.Since(began) < 2*slowFor; turn++ {
			counts := time.Since(began) > slowFor+settle
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), store.Timeout)
				defer cancel()
				r, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://table", nil)
				if _, err := senders[turn%workers].Do(r); err != nil && counts {
					failed.Add(1)
				}
			}()
			time.Sleep(time.Second / 200)
		}
		time.Sleep(time.Minute)
		if n := failed.Load(); n > 0 {
			t.Errorf("%d requests failed that began over %v after the table was quick again", n, settle)
		}
	})
}

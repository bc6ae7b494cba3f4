package timecheck

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/verify/golden"
)

// Bug A38.
func TestALauncherWhoseUpHangsAsksTheOtherClocksItself(t *testing.T) {
	control := golden.Must(httpjson.NewClient(auth.Security{}))
	defer control.Close()
	serve := func(h http.Handler) string {
		server := httptest.NewServer(h)
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	var lead atomic.Int64
	var hangs atomic.Bool
	clocks, named := http.NewServeMux(), jury{First: 3}
	HandleTime(clocks, func() time.Time { return time.Now().Add(time.Duration(lead.Load())) })
	for i := range named.First {
		named.Chiefs = append(named.Chiefs, topology.Machine{Host: fmt.Sprint("m", i), Control: serve(clocks)})
	}
	up := serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hangs.Load() {
			<-r.Context().Done()
		}
		httpjson.Answer(w, named)
	}))
	ask := StandIn(control, up, func(context.Context) (int64, error) {
		if hangs.Load() {
			return 0, context.DeadlineExceeded
		}
		return -time.Duration(lead.Load()).Milliseconds(), nil
	})
	golden.Must(ask(t.Context()))

	hangs.Store(true)
	ahead, err := ask(t.Context()) // which finds that out
	for began := time.Now(); err != nil && time.Since(began) < 30*time.Second; {
		ahead, err = ask(t.Context())
	}
	if ahead != 0 || err != nil {
		t.Errorf("a right clock gets %d, %v", ahead, err)
	}
	lead.Store(int64(time.Hour))
	if _, err := ask(t.Context()); err == nil {
		t.Error("a wrong clock is vouched for")
	}
	hangs.Store(false)
	for began := time.Now(); time.Since(began) < time.Minute; {
		if ahead, _ := ask(t.Context()); ahead != 0 {
			return
		}
	}
	t.Error("`up` is back, and is not asked")
}

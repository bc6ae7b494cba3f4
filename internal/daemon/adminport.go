package daemon

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
)

var errNotJoined = errors.New("this machine has not joined its cluster")

// An adminPort is open for as long as `up` runs, so that a probe can tell a machine that waits from one that hangs.
// Each stage of the machine's life puts its own API behind it.
type adminPort struct {
	live  func(context.Context) error
	stage atomic.Pointer[stage]
}

type stage struct {
	api   http.Handler
	ready func(context.Context) error
}

// enter serves an API until leave is called.
func (p *adminPort) enter(api http.Handler, ready func(context.Context) error) (leave func()) {
	p.stage.Store(&stage{api, ready})
	return func() { p.stage.Store(nil) }
}

func (p *adminPort) handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+admin.LivePath, admin.Probe("alive", p.live))
	mux.Handle("GET "+admin.MachineReadyPath, admin.Probe("ready", func(ctx context.Context) error {
		if s := p.stage.Load(); s != nil {
			return s.ready(ctx)
		}
		return errNotJoined
	}))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if s := p.stage.Load(); s != nil {
			s.api.ServeHTTP(w, r)
			return
		}
		httpjson.Refuse(w, http.StatusServiceUnavailable, "not_joined", errNotJoined.Error())
	})
	return mux
}

// until ends the calls of an API with ctx, and breaks their connections: what they have gathered by then may be no answer.
func until(ctx context.Context, api http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		call, cancel := context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		if api.ServeHTTP(w, r.WithContext(call)); ctx.Err() != nil {
			panic(http.ErrAbortHandler)
		}
	}
}

package streamapi

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/chance"
	"github.com/ferrybook/mayfly/internal/base/logs"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/streams"
)

// Endpoints returns the endpoints of the streams, for one gateway.
func Endpoints() (endpoints []gateway.Endpoint) {
	var s *server
	var once sync.Once
	sender := chance.Source{}.Uint64() // before any request is read
	serverOf := func(g *gateway.Gateway) *server {
		once.Do(func() { s = newServer(behind{g}, sender, endResumed) })
		return s
	}
	for _, c := range calls {
		needs := auth.StreamWrite
		if c.method == http.MethodGet || c.method == http.MethodHead {
			needs = auth.StreamRead
		}
		endpoints = append(endpoints, gateway.Endpoint{
			Name: c.name, Method: c.method, Path: c.path, Machine: streams.Name, Open: c.method == http.MethodOptions,
			Needs: needs, Lists: c.path == ListPath, Waits: "live=", ForPages: true,
			Serve: func(g *gateway.Gateway, w http.ResponseWriter, r *http.Request) {
				serverOf(g).serve(c.serve, gateway.GrantOf(w), w, r)
			},
		})
		if c.method == http.MethodPost || c.method == http.MethodPut {
			endpoints[len(endpoints)-1].MaxBody = streams.MaxAppend
		}
	}
	endpoints[0].Beside = func(ctx context.Context, g *gateway.Gateway) { serverOf(g).greet(ctx) }
	return endpoints
}

// endResumed ends the process, since it may have acted already on any request that it has read.
func endResumed() {
	logs.Fatal("the gateway ends, because it has been resumed from an image of its memory")
}

// behind is the cluster behind a gateway.
type behind struct{ *gateway.Gateway }

func (b behind) route(ctx context.Context, group string) (*gateway.Route, error) {
	r, err := b.Route(ctx, group, streams.Name)
	if p, ok := err.(*gateway.Problem); ok && p.Status == http.StatusNotFound {
		return nil, errNoGroup
	}
	return r, err
}

// Do passes by the gateway's admission control, where slow streams would have bookings refused. See [group.admit].
func (b behind) Do(ctx context.Context, group string, request mail.Request) (state.Outcome, error) {
	if request.Glances() {
		if _, listed := b.Backend().Catalog.Cached(group); !listed { // a lookup would ask the catalog
			return state.Outcome{}, errNoGroup
		}
	}
	r, err := b.route(ctx, group)
	if err != nil {
		return state.Outcome{}, err
	}
	return b.Backend().GroupClient.Do(ctx, r.Group, request)
}

func (b behind) Tail(ctx context.Context, group string, from uint64, wait time.Duration) (state.Page, error) {
	r, err := b.route(ctx, group)
	if err != nil {
		return state.Page{}, err
	}
	return r.Tail(ctx, from, wait)
}

func (b behind) Create(ctx context.Context) error {
	if err := b.Backend().CreateStreams(ctx); err != nil {
		return problem(http.StatusServiceUnavailable, "unavailable", "the cluster's first stream needs new groups, and they were not made: "+err.Error())
	}
	return nil
}

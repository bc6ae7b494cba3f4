package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/listener"
	"github.com/ferrybook/mayfly/internal/base/rawio"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
)

// Config is what a gateway process needs.
type Config struct {
	// Listen is the address of the endpoints. Security.Token is what clients
	// must bear.
	Listen   string        `json:"listen"`
	Security auth.Security `json:"security"`

	// PageToken, if set, is admitted too, with PageRights. The admin port bears it for the live page.
	PageToken  string       `json:"page_token,omitempty"`
	PageRights []auth.Right `json:"page_rights,omitempty"`

	// Shared, if set, is another address of the endpoints, at which the machine's
	// other gateways listen too.
	Shared string `json:"shared,omitempty"`

	// Internal, if set, is where /metrics and /debug/pprof/ are served.
	Internal         string        `json:"internal,omitempty"`
	InternalSecurity auth.Security `json:"internal_security"`

	// Admin, if set, is the admin port whose /readyz this gateway's repeats, and
	// that knows the routes when the catalog is silent. Without it,
	// a gateway is ready when the catalog answers.
	Admin         string        `json:"admin,omitempty"`
	AdminSecurity auth.Security `json:"admin_security"`

	// Host is the name of the gateway's machine in the cluster, and Zone that machine's zone.
	Host string `json:"host,omitempty"`
	Zone string `json:"zone,omitempty"`

	Mail    natsbox.Config `json:"mail"`
	Catalog catalog.Config `json:"catalog"`
	Limits  Limits         `json:"limits,omitzero"`

	// FollowMail, if set, calls take whenever the mailbox servers may have changed, until ctx is done.
	FollowMail func(ctx context.Context, take func([]natsbox.Server)) `json:"-"`
}

// Limits bound a gateway's memory. Zero means the default.
type Limits struct {
	Calls         int `json:"calls,omitempty"`          // writes and reads that wait on routes
	Connections   int `json:"connections,omitempty"`    // that have shown the token; it can only be lowered
	TransferBytes int `json:"transfer_bytes,omitempty"` // bodies on their way in or out
}

// A call that waits costs only memory, and one that is refused comes back. So there is room for the backlog of a long outage.
const (
	defaultCalls  = 1 << 17
	maxLargeCalls = 1 << 13
	smallCall     = 2 << 10
)

// ofPort returns the limits of the clients' port.
func (l Limits) ofPort() listener.Limits {
	port := listener.Data()
	port.Trusted = min(port.Trusted, cmp.Or(l.Connections, port.Trusted))
	port.Strangers = min(port.Strangers, port.Trusted)
	port.Bytes = cmp.Or(l.TransferBytes, port.Bytes)
	return port
}

// ballastBytes spaces out garbage collections. A gateway keeps a few megabytes
// and allocates that many every 50 ms. The ballast counts as live heap but is
// never touched, so unlike a higher GOGC it adds a fixed amount of memory.
const ballastBytes = 24 << 20

// usualConnections are as many as a burst or a short outage brings.
const usualConnections = 4000

// copies is a gateway's [catalog.Source].
type copies struct {
	client *httpjson.Client
	admin  string
}

func (c copies) Since(ctx context.Context, since catalog.Revision) (*catalog.List, error) {
	list := new(catalog.List)
	return list, c.client.Get(ctx, c.admin, fmt.Sprint(catalog.GroupsPath, "?since=", since), list)
}

// StreamGroupsPath is where a gateway asks its machine's `up` for the groups of the streams.
const StreamGroupsPath = "/v1/stream-groups"

// MailPath is where the internal port says whether the gateway has any mailbox server.
const MailPath = "/v1/mail"

// protocols are offered in the TLS handshake.
var protocols = []string{"h2", "http/1.1", "http/1.0"}

// Run serves the endpoints until ctx is done.
func Run(ctx context.Context, endpoints []Endpoint, cfg Config) error {
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	rawio.ReserveDescriptors(usualConnections)
	admin, err := httpjson.NewClient(cfg.AdminSecurity)
	if err != nil {
		return err
	}
	defer admin.Close()
	l, err := cfg.Security.Listen(cfg.Listen, protocols...)
	if err != nil {
		return err
	}
	defer l.Close()
	listeners := []net.Listener{l}
	if cfg.Shared != "" {
		shared, err := cfg.Security.ListenShared(cfg.Shared, protocols...)
		if err != nil {
			return err
		}
		defer shared.Close()
		listeners = append(listeners, shared)
	}
	post, err := natsbox.Dial(cfg.Mail)
	if err != nil {
		return err
	}
	defer post.Close()
	post.SetPlace(cfg.Host, cfg.Zone)

	// The group client outlives ctx, to answer the calls that are draining.
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	carrier := groupclient.NewClientOn(life, cfg.Host, post)
	if cfg.Admin != "" {
		cfg.Catalog.Fallback = copies{admin, cfg.Admin}
	}
	cfg.Catalog.Deleted, cfg.Catalog.Moved = carrier.Forget, carrier.Move
	routes := catalog.NewClient(carrier, cfg.Catalog)
	defer routes.AnswerLookups(post)()
	ready := func(ctx context.Context) error {
		if err := routes.Refresh(ctx); err != nil || cfg.Admin == "" {
			return err
		}
		return admin.Get(ctx, cfg.Admin, "/readyz", nil)
	}
	createStreams := func(ctx context.Context) error {
		return admin.Do(ctx, http.MethodPut, cfg.Admin, StreamGroupsPath, nil, nil)
	}
	g := New(endpoints, Backend{Cluster: cfg.Catalog.Cluster, GroupClient: carrier, Catalog: routes, Refresh: routes.Refresh, Edition: routes.Edition, Known: routes.Existing, Deleted: routes.DeletedRoutes, Ready: ready, CreateStreams: createStreams, Dispatch: carrier.Dispatch, Timing: carrier.Timing, Waiting: carrier.Waiting, Post: carrier.Post, Defer: carrier.Defer, Abandon: carrier.Abandon}, cfg.Security, cfg.Limits)
	if cfg.PageToken != "" {
		g.gate = g.gate.Also("(live page)", cfg.PageToken, cfg.PageRights...)
	}

	servers, ctx := errgroup.WithContext(ctx)
	go routes.Watch(ctx)
	if cfg.FollowMail != nil {
		go cfg.FollowMail(ctx, post.SetServers)
	}
	servers.Go(func() error { return fitCores(ctx) })
	servers.Go(func() error { g.Serve(ctx, listeners...); return nil })
	if cfg.Internal != "" {
		mux := http.NewServeMux()
		mux.Handle("GET /metrics", g.Metrics())
		mux.HandleFunc("GET "+MailPath, func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, post.Connected()) })
		mux.HandleFunc("GET "+TrafficPath, func(w http.ResponseWriter, _ *http.Request) { httpjson.Answer(w, g.Traffic()) })
		servers.Go(func() error { return httpjson.Serve(ctx, cfg.Internal, cfg.InternalSecurity, mux) })
	}
	return servers.Wait()
}

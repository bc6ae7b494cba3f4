// Package daemon is `mayfly up`: it runs one machine's part of a cluster. A
// machine on its own is a cluster of one.
//
// Machines agree only on which running cluster they are part of (package instance).
// Each draws the same map from its copy of the catalog's list of machines (membership, topology),
// and the same credentials
// from the secret (keyring), keeps its own servers running (supervisor), and answers
// for them (agent). It also remembers how far the shards have come (progress).
package daemon

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/collector"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/protocol"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/admin"
	"github.com/ferrybook/mayfly/internal/daemon/agent"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/instance"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/daemon/supervisor"
	"github.com/ferrybook/mayfly/internal/daemon/timecheck"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
	"github.com/ferrybook/mayfly/internal/gateway"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/remote"
)

// Events tell the caller of Up how it is going.
type Events struct {
	Started func(Info)
	// Founded is called on the machine that draws a new cluster's ID.
	Founded func(cluster string, from stamp.Origin)
	// Ready is called once every route can be served, on a machine that has a
	// keeper or a gateway. The rest have no reason to ask.
	Ready func(Info)
}

// Info describes a machine that is up.
type Info struct {
	Host          string
	Machines      int
	Servers       []topology.Server // on this machine
	Data          string
	Injected      []string // the flags by which it is slowed or harmed on purpose
	CA            string   // PEM: the authority that clients must trust, if it is the cluster's own
	Listen, Admin string   // base URLs; Listen is empty without a gateway
}

// A machine is the state of one Up.
type machine struct {
	Settings
	program        string // this one
	self           string
	topology       topology.Topology
	cache          *membership.Store
	returned       []string // see instance.Member.Returned
	folder         *datadir.Folder
	ports          ports
	booking, admin door
	adminPort      *adminPort
	links          links
	restorer       *restorer
	memos          *memoWriter
	databases      map[string]database // by URL

	cluster         string         // its ID; empty until it is known
	stamped         bool           // its stores are in use, though the ID is not known
	founding        bool           // see datadir.Card
	origin          stamp.Origin   // likewise
	awaitsCatalog   bool           // likewise
	restored        int64          // likewise
	originRetention time.Duration  // likewise
	supplanted      string         // likewise
	order           instance.Order // what a lone machine has been told of its founding
	instance        string         // empty until it has joined one
	lastInstance    string         // the last one that it has run in
	cardOwed        bool           // see writeCard

	table   store.Boot     // of the DynamoDB table that its keepers vouch for
	uptimes []vouch.Uptime // as noted before it started

	packed *atomic.Bool // its --nodes-per-worker has had its turn: see packing

	storesInUse *atomic.Pointer[[]string] // see fileStores
}

// Up runs this machine's servers until ctx is done. If it fails to start them,
// it has changed nothing.
func Up(ctx context.Context, s Settings, on Events) error {
	m := &machine{Settings: s, packed: new(atomic.Bool), storesInUse: new(atomic.Pointer[[]string])}
	defer func() {
		if m.ports.release(); m.folder != nil {
			m.folder.Unlock()
		}
	}()
	if err := m.prepare(ctx); ctx.Err() != nil {
		return nil // it was told to stop
	} else if err != nil {
		return err
	}
	control, err := httpjson.NewFleetClient(m.links.control)
	if err != nil {
		return err
	}
	defer control.Close()
	anonymous := m.links.control
	anonymous.Token = ""
	tokenless, err := httpjson.NewFleetClient(anonymous)
	if err != nil {
		return err
	}
	defer tokenless.Close()
	m.uptimes = readUptimes(m.Data)
	on.Started(m.info())

	// The control port outlasts instances, since it is how the next one is found.
	polite := control.Polite()
	defer polite.Close()
	member := m.newMember(control, polite, tokenless, on)
	var api switchable
	if m.awaitsFoundingInPlace() { // a seed that has joined, and has lost its folder, needs the list for that
		early := http.NewServeMux()
		m.handleWelcome(early, member)
		api.Store(new(http.Handler(early)))
	}
	mux := http.NewServeMux()
	mux.Handle("/", &api)
	member.Handle(mux)
	mux.Handle(restorePath, m.restorer)
	m.handleStores(mux, member)
	timecheck.HandleTime(mux, time.Now)

	tasks, life := errgroup.WithContext(ctx)
	own, security := m.ports.bind(m.control()), m.links.control
	tasks.Go(func() error { return httpjson.ServeFleet(life, own, security, mux) })
	m.adminPort = &adminPort{live: m.pulse(control)}
	outside, public := m.admin.bind, m.links.admin
	port := m.adminPort
	tasks.Go(func() error { return httpjson.ServeUnguarded(life, outside, public, port.handler()) })
	tasks.Go(func() error { return supervisor.FeedWatchdog(life, port.live) })
	tasks.Go(m.obey(life))
	if folder, known := m.folder, m.uptimes; m.IdleAfter > 0 && len(m.topology.List.Machines) == 1 {
		tasks.Go(func() error { noteUptime(life, folder, known); return nil })
	}
	tasks.Go(func() error {
		for {
			if err := m.join(life, member); err != nil {
				return err
			}
			if err := m.followStores(life, control); err != nil {
				return err
			}
			if err := m.awaitSameStores(life, control); err != nil {
				return err
			}
			r := &running{machine: m, member: member, duties: make(chan duty, 1), noCatalog: m.founding || member.SawFounding()}
			if err := r.run(life, &api, on); err != nil {
				return err
			}
			*m = *r.machine // with any change to the list
		}
	})
	if err := tasks.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// A switchable passes requests to the latest handler that it was given.
type switchable struct{ atomic.Pointer[http.Handler] }

func (s *switchable) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if h := s.Load(); h != nil {
		(*h).ServeHTTP(w, r)
		return
	}
	httpjson.Refuse(w, http.StatusServiceUnavailable, "not_joined", errNotJoined.Error())
}

// running is a machine in an instance of its cluster.
type running struct {
	*machine
	member      *instance.Member
	supervisor  supervisor.Supervisor
	agent       *agent.Agent
	api         *admin.Server
	shards      *remote.Client
	post        *natsbox.Post
	groupClient lazyGroupClient
	sites       siteBoard
	duties      chan duty              // has the latest, until doDuties takes it
	fileText    atomic.Pointer[[]byte] // of the cluster file, as it was last dealt with
	noCatalog   bool                   // the founding has yet to create its records
}

// run runs the machine's servers until its instance ends, or ctx is done. Nothing
// that they have learned is carried into the next.
func (r *running) run(ctx context.Context, controlAPI *switchable, on Events) error {
	m := r.machine
	control, err := httpjson.NewFleetClient(m.links.control)
	if err != nil {
		return err
	}
	defer control.Close()
	if r.post, err = natsbox.Dial(m.mail()); err != nil {
		return err
	}
	defer r.post.Close()

	ctx, end := context.WithCancel(ctx)
	defer end()
	tasks, ctx := errgroup.WithContext(ctx)
	r.groupClient = sync.OnceValue(func() *groupclient.Client { return groupclient.NewClient(ctx, r.post) })
	if r.shards, err = remote.Dial(m.store(0)); err != nil {
		return err
	}
	defer r.shards.Close()
	r.agent = agent.New(&r.supervisor, control)
	r.api = admin.New(admin.Config{
		Control: control, GroupClient: r.groupClient, Shards: r.shards,
		Cluster: m.cluster, Stores: m.storeURLs(),
		Gateway: m.gateway(), Routes: m.routeNames(), Replicas: m.Replicas, MaxWorkers: m.unlessIdle(m.clusterWorkers()),
		Packing: m.packing, Packed: func() { m.packed.Store(true) },
		MaxRoutes: m.routesThatFit(),
		Restored:  m.restored, Host: m.self, Door: m.doorForOthers(),
	}, m.topology)
	remembered, err := witness.Recall(m.Data)
	if err != nil {
		return err
	}
	mirror := witness.NewMirror(witness.Config{
		Self: m.self, Topology: r.api.Topology, Control: control, Link: m.links.control, Folder: m.folder,
		Trusted: m.ClusterID != "", Restored: m.origin.Cluster != "", Nonce: r.member.Nonce(), IsReplaced: r.member.IsReplaced, Roll: r.member.Roll(),
	}, remembered)
	defer mirror.Save() // once the shards have stopped
	m.lastInstance = m.instance
	defer r.supervisor.Set(nil)
	if err := r.apply(); err != nil {
		return err
	}
	info := m.info()

	inside := r.agent.API()
	inside.Handle("GET /readyz", r.api.Handler(auth.Security{})) // for this machine's gateways
	inside.HandleFunc("GET "+catalog.GroupsPath, r.api.ServeCopies)
	inside.HandleFunc("PUT "+gateway.StreamGroupsPath, r.api.CreateStreamGroups)
	sweeper, sweeps := r.api.StreamSweeper()
	inside.Handle("GET "+admin.SweepsPath, sweeps)
	inside.HandleFunc("GET "+admin.ReplicasPath, r.api.ServeReplicas)
	inside.HandleFunc("GET "+admin.RoomPath, r.api.ServeRoom)
	inside.HandleFunc("GET "+admin.DamagedPath, r.api.ServeDamaged)
	inside.HandleFunc("GET "+shard.RedundancyPath+"{shard}", r.api.ServeRedundancy)
	inside.HandleFunc("GET "+admin.TrustWordPath, m.serveTrustWord)
	inside.Handle("GET "+sitePath, &r.sites)
	inside.Handle("POST "+admitPath, r.admissions(m))
	m.handleWelcome(inside, r.member)
	mirror.Handle(inside)
	timecheck.Checker{Self: m.self, Topology: r.api.Topology, Control: control, Now: time.Now}.Handle(inside)
	tasks.Go(func() error { mirror.Run(ctx); return nil })
	if addr := m.ports.bind(m.control()); !m.IsLone() {
		tasks.Go(func() error { mirror.ServeDatagrams(ctx, addr); return nil })
	}
	controlAPI.Store(new(httpjson.Guard(m.links.control, inside)))
	defer controlAPI.Store(nil)
	tasks.Go(func() error {
		r.member.Watch(ctx)
		if ctx.Err() == nil {
			slog.Warn("this machine is no longer in the running cluster: stopping its servers to join again")
		}
		end()
		return nil
	})
	tasks.Go(func() error {
		if awaitResumption(ctx) {
			end()
		}
		return nil
	})
	leave := m.adminPort.enter(until(ctx, r.api.Handler(m.links.admin)), r.api.MachineReady)
	tasks.Go(func() error { <-ctx.Done(); leave(); return nil })
	tasks.Go(func() error { r.agent.Sample(ctx); return nil })
	tasks.Go(func() error { r.tend(ctx, m); return nil })
	if !m.IsLone() {
		tasks.Go(func() error { r.announce(ctx, m); return nil })
	}
	if m.File != "" {
		tasks.Go(func() error { r.followFile(ctx, m); return nil })
	}
	given := m.cache.Get().Self.Roles
	tasks.Go(func() error { r.doDuties(ctx, m.self, sweeper.Run); return nil })
	if creates := given.Keepers > 0 || m.runs(topology.Keeper); creates || given.Gateways > 0 {
		tasks.Go(func() error { collector.ReleaseWhenIdle(ctx); return nil }) // it holds the list of routes
		tasks.Go(func() error {
			if open(ctx, r.api, creates) {
				on.Ready(info)
			}
			return nil
		})
	}
	tasks.Go(func() (err error) { // the one task that changes the machine
		if r.noCatalog {
			err = r.found(ctx, mirror)
		}
		if err == nil && r.awaitsCatalog {
			err = r.endRestore(ctx)
		}
		if err == nil {
			err = r.followList(ctx)
		}
		return err
	})
	return tasks.Wait()
}

// apply makes the servers that run on this machine those of its topology.
func (r *running) apply() error {
	var children []agent.Child
	var specs []supervisor.Spec
	for _, s := range r.topology.On(r.self) {
		if s.Kind == topology.Keeper && r.noCatalog {
			continue // its workers would take the catalog's records for lost
		}
		child, cfg := r.configure(s)
		input, err := json.Marshal(cfg)
		if err != nil {
			return err
		}
		children = append(children, child)
		spec := supervisor.Spec{ID: s.ID(), Path: supervisor.Self, Args: []string{r.program, "serve", s.ID(), fmt.Sprint("--protocol=", protocol.Number)}, Input: input, Renew: renewTokens(cfg)}
		spec.Remembers = s.Kind == topology.Store
		if s.Kind == topology.Launcher && len(r.uptimes) > 0 {
			known, _ := json.Marshal(r.uptimes)
			spec.Env = []string{invocation.EnvUptimes + "=" + string(known)} // its workers inherit that
		}
		specs = append(specs, spec)
	}
	if err := r.writeCard(); err != nil {
		return err
	}
	site := r.site()
	site.Apply(r.post, r.shards)
	r.sites.set(site)
	r.agent.SetChildren(children)
	r.api.SetTopology(r.topology)
	r.api.SetSleepy(r.IdleAfter > 0)
	r.setDuty()
	r.supervisor.Set(specs)
	return nil
}

// open creates the first routes, if that is this machine's job, and reports
// whether they came to be served before ctx was done.
func open(ctx context.Context, api *admin.Server, create bool) bool {
	const complainEvery = 30 * time.Second
	for complain := time.Now().Add(complainEvery); ; {
		var err error
		if create {
			if err = api.HasMachines(ctx); err == nil {
				err = api.Pack(ctx)
			}
			if err == nil {
				err = api.CreateNew(ctx, "", api.Routes...)
			}
			create = err != nil
		}
		if err == nil {
			if err = api.Ready(ctx); err == nil {
				return true
			}
		}
		pause := 100 * time.Millisecond
		if !create { // nothing waits for it
			pause = max(pause, time.Duration(len(api.Topology().Machines))*lookEvery)
		}
		if !clock.Sleep(ctx, pause) {
			return false
		}
		if time.Now().After(complain) {
			slog.Warn("the cluster is not ready yet", "cause", err)
			complain = time.Now().Add(complainEvery)
		}
	}
}

func (m *machine) runs(k topology.Kind) bool { return slices.Contains(m.topology.Hosts(k), m.self) }

// given returns the roles that an operator has given the machine.
func (m *machine) given() topology.Roles {
	own, _ := m.topology.List.Machine(m.self)
	return own.Roles
}

// control returns the address of this machine's agent.
func (m *machine) control() string {
	own, _ := m.topology.Machine(m.self)
	return own.Control
}

func (m *machine) info() Info {
	scheme := "http://"
	if m.TLS {
		scheme = "https://"
	}
	info := Info{Host: m.self, Machines: len(m.topology.Machines), Servers: m.topology.On(m.self), Data: m.Data, Injected: m.injected(), Admin: scheme + m.admin.address}
	if m.runs(topology.Gateway) {
		info.Listen = scheme + m.booking.address
	}
	if m.TLS && m.CertFile == "" {
		info.CA = m.links.booking.CA
	}
	return info
}

func (m *machine) handleWelcome(mux *http.ServeMux, member *instance.Member) {
	mux.HandleFunc("GET "+addressesPath, serveAddresses)
	mux.HandleFunc("GET "+welcomePath, func(w http.ResponseWriter, _ *http.Request) {
		httpjson.Answer(w, welcome{m.shared, member.List(), m.File != ""})
	})
}

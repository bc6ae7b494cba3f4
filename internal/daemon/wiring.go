package daemon

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/collector"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/text"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/admin/live"
	"github.com/ferrybook/mayfly/internal/daemon/agent"
	"github.com/ferrybook/mayfly/internal/daemon/keyring"
	"github.com/ferrybook/mayfly/internal/daemon/supervisor"
	"github.com/ferrybook/mayfly/internal/daemon/timecheck"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
	"github.com/ferrybook/mayfly/internal/gateway"
	keeperserver "github.com/ferrybook/mayfly/internal/keeper/server"
	"github.com/ferrybook/mayfly/internal/platform"
	"github.com/ferrybook/mayfly/internal/platform/lambda"
	"github.com/ferrybook/mayfly/internal/platform/launcher"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/mailbox/mailserver"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store/dynamo"
	"github.com/ferrybook/mayfly/store/remote"
)

// links are the credentials of every kind of connection. A worker is given the
// clients' side of store and mail, and nothing else.
type links struct {
	store, mail    auth.Security
	control        auth.Security // launchers, keepers, agents and every server's figures
	booking, admin auth.Security
	page           string         // the token by which the admin port calls a gateway for the live page
	nats           natsbox.Config // how to log in to outside mailboxes
}

func (m *machine) makeLinks(k *keyring.Keyring) (l links, err error) {
	read := func(path string) string {
		if path == "" || err != nil {
			return ""
		}
		var data []byte
		if data, err = text.ReadFile(path); err == nil && len(data) == 0 {
			err = fmt.Errorf("%s is empty", path) // which would turn a link's TLS off
		}
		return string(data)
	}
	public := func(tokenVariable string, d door) auth.Security {
		tokens, unread := auth.FromEnv(tokenVariable)
		err = cmp.Or(err, unread)
		host, _, _ := net.SplitHostPort(d.address)
		s := k.Public(tokens.Token, slices.Compact([]string{host, m.self, "localhost", "127.0.0.1"})...)
		s.Tokens, s.TokenFile = tokens.Tokens, tokens.TokenFile
		if m.CertFile != "" {
			s.Cert, s.Key, s.CertFile, s.KeyFile = read(m.CertFile), read(m.KeyFile), m.CertFile, m.KeyFile
		}
		return s
	}
	l = links{
		store: k.Link("store"), mail: k.Link("mail"), control: k.Link("control"),
		booking: public(EnvToken, m.booking), admin: public(EnvAdminToken, m.admin), page: k.Link("page").Token,
		nats: natsbox.Config{
			Security: auth.Security{Token: os.Getenv(envNATSToken), CA: read(m.NATSCA)},
			User:     os.Getenv(envNATSUser), Password: os.Getenv(envNATSPassword), Credentials: read(m.NATSCredentials),
		},
	}
	if !m.IsLone() {
		l.control.Machine, l.mail.Machine = m.self, m.self
	}
	if err == nil {
		_, err = l.admin.ServerTLS()
	}
	return l, err
}

// mail returns how everyone reaches the mailboxes.
func (m *machine) mail() natsbox.Config {
	cfg := natsbox.Config{Security: m.links.mail.Client()}
	for _, s := range m.topology.Servers[topology.Mailbox] {
		if !s.Draining || !slices.ContainsFunc(m.topology.Servers[topology.Mailbox], func(s topology.Server) bool { return !s.Draining }) {
			cfg.Servers = append(cfg.Servers, natsbox.Server{URL: s.Address, Host: s.Host, Zone: s.Zone})
		}
	}
	if len(m.NATS) > 0 {
		cfg = m.links.nats
		for _, url := range m.NATS {
			cfg.Servers = append(cfg.Servers, natsbox.Server{URL: strings.TrimSuffix(url, insecure)})
		}
	}
	cfg.Faults = m.MailFaults
	return cfg.In(m.instance)
}

// store returns how a client with so many MB/s, or 0 for no cap, reaches the shards.
func (m *machine) store(bandwidth float64) remote.Config {
	cfg := remote.Config{Security: m.links.store.Client(), Cluster: m.cluster, Instance: m.instance, Bandwidth: bandwidth}
	for _, s := range m.topology.Servers[topology.Store] {
		cfg.Shards = append(cfg.Shards, s.Address)
	}
	return cfg
}

// gateway returns how this machine reaches the booking API: through its own
// gateway, or else the cluster's first.
func (m *machine) gateway() live.Gateway {
	g := live.Gateway{Address: m.booking.address, Security: m.links.booking.Client(), Demo: m.Demo}
	g.Security.Token = m.links.page
	if all := m.topology.Servers[topology.Gateway]; len(all) > 0 && !m.runs(topology.Gateway) {
		_, port, _ := net.SplitHostPort(m.Listen)
		g.Address = net.JoinHostPort(all[0].Host, port)
	}
	return g
}

// storeURL returns the store of a shard.
func (s *Settings) storeURL(shard int) string {
	if len(s.Stores) == 0 {
		return cmp.Or(os.Getenv(envStore), "disk:")
	}
	return s.Stores[shard%len(s.Stores)]
}

// configure returns the description and the Config of one of this machine's servers.
func (m *machine) configure(s topology.Server) (agent.Child, any) {
	child, l := agent.Child{Server: s}, m.links
	listen, control := m.ports.bind(s.Address), m.ports.bind(s.Control)
	switch s.Kind {
	case topology.Store:
		cfg := m.configureShard(s)
		child.DataDir, cfg.URL = cfg.Dir, m.storeURL(s.Number)
		return child, shardConfig{cfg, m.storeURLs()}

	case topology.Mailbox:
		return child, mailserver.Config{Listen: listen, Security: l.mail, Status: control, StatusSecurity: l.control}

	case topology.Launcher:
		return child, launcher.Config{
			Listen: listen, Security: l.control, Host: s.Host, Zone: s.Zone, Up: m.control(), UpSecurity: l.control.Client(),
			Alone:  len(m.topology.List.Machines) == 1,
			Worker: m.Worker, Hidden: m.secretPaths(), Lifetime: m.Lifetime, ColdStart: m.StartDelay, Capacity: m.launcherCapacity(),
			Weather: platform.Weather{RandomKills: m.RandomKills, Duplicates: m.Duplicates},
		}

	case topology.Keeper:
		cfg := keeperserver.Config{
			Name: s.ID(), Host: s.Host, Listen: listen, Security: l.control, LauncherSecurity: l.control.Client(),
			Store: m.store(m.Bandwidth), Table: m.table, Bucket: dynamo.BucketOf(m.storeURL(0)), Mail: m.mail(),
			MoveAfter: m.MoveAfter, Databases: len(m.Stores), Up: m.control(),
			ColdStart: m.ColdStart, Retention: m.Retention, Bandwidth: m.Bandwidth * 1e6,
			Piggybacks: !m.hasOutsideStore(), Restored: m.restored,
		}
		if m.IdleAfter > 0 {
			cfg.IdleAfter, cfg.MostAwake, cfg.MostDynamicCrews = m.IdleAfter, m.mostAwake(), m.mostDynamicCrews()
			cfg.CrewSize, cfg.CrewCalls = m.dynamicCrewLimits()
		}
		return child, keeperConfig{cfg.At(keeperserver.Site{}), len(m.Functions) > 0, m.control()}

	case topology.Gateway:
		d, shared := m.booking, ""
		if m.runsSeveralGateways() { // they share --listen, and each has a port of its own
			d, shared = d.at(s.Address), d.bind
			m.ports.extend(d.bind)
		}
		child.Public = d.address
		mail := m.mail()
		mail.Servers = nil
		pageRights := []auth.Right{auth.Seats}
		if m.Demo {
			pageRights = append(pageRights, auth.Schedule, auth.Sell)
		}
		return child, gateway.Config{
			PageToken: l.page, PageRights: pageRights,
			Listen: d.bind, Shared: shared, Security: l.booking, Internal: control, InternalSecurity: l.control,
			Admin: m.control(), AdminSecurity: l.control.Client(),
			Host: s.Host, Zone: s.Zone, Mail: mail, Catalog: catalog.Config{Cluster: m.cluster},
		}
	}
	panic("unknown kind of server: " + s.Kind)
}

// renewTokens returns a gateway's supervisor.Spec.Renew, which gives it the last good tokens and certificate.
func renewTokens(cfg any) func() []byte {
	g, ok := cfg.(gateway.Config)
	if !ok {
		return nil
	}
	return func() []byte {
		g := g
		g.Security = g.Security.Current()
		input, _ := json.Marshal(g) // as has been done once already
		return input
	}
}

func (m *machine) runsSeveralGateways() bool {
	return slices.ContainsFunc(m.topology.On(m.self), func(s topology.Server) bool { return s.Kind == topology.Gateway && s.Place > 0 })
}

func (m *machine) configureShard(s topology.Server) shard.Config {
	cfg := shard.Config{
		Cluster: m.cluster, Instance: m.instance, Origin: m.origin, Admin: m.control(), Host: s.Host,
		Number: s.Number, URL: m.pooledURL(s.Number, len(m.topology.Servers[topology.Store])), Stores: len(m.Stores),
		Listen: m.ports.bind(s.Address), Security: m.links.store, Control: m.ports.bind(s.Control), ControlSecurity: m.links.control,
		Latency: m.StoreLatency, SlowSpells: m.StoreSpells, SlowTogether: m.StoreTogether, SerialWrites: m.StoreSerial,
	}
	if storeKind(cfg.URL) == "disk" {
		cfg.Dir = filepath.Join(m.Data, s.ID())
	}
	return cfg
}

// Serve runs one server, whose Config it reads from input, until ctx is done.
// It is what `up` starts each of its children to do.
func Serve(ctx context.Context, kind topology.Kind, input io.Reader, endpoints []gateway.Endpoint) error {
	if kind != topology.Launcher {
		go collector.ReleaseWhenIdle(ctx)
	}
	switch kind {
	case topology.Store:
		return serve(ctx, input, runShard)
	case topology.Mailbox:
		return serve(ctx, input, mailserver.Run)
	case topology.Launcher:
		return serve(ctx, input, runLauncher)
	case topology.Keeper:
		return serve(ctx, input, runKeeper)
	case topology.Gateway:
		return serve(ctx, input, func(ctx context.Context, cfg gateway.Config) error { return runGateway(ctx, endpoints, cfg) })
	}
	return fmt.Errorf("unknown kind of server %q", kind)
}

func runLauncher(ctx context.Context, cfg launcher.Config) error {
	cfg.StandIn = timecheck.StandIn
	return launcher.Run(ctx, cfg)
}

// A shardConfig lacks the shard's share of a PostgreSQL server's connections, since a machine that joins must restart no shard.
type shardConfig struct {
	shard.Config
	URLs []string `json:"urls"` // over which the shards are dealt
}

func runShard(ctx context.Context, given shardConfig) error {
	cfg := given.Config
	if storeKind(cfg.URL) == "postgres" {
		feed, site, err := openSiteFeed(ctx, cfg.Admin, cfg.ControlSecurity.Client())
		if err != nil || ctx.Err() != nil {
			return err
		}
		var url atomic.Pointer[string]
		stores := Settings{Stores: given.URLs}
		share := func(s keeperserver.Site) { url.Store(new(stores.pooledURL(given.Number, len(s.Shards)))) }
		share(site)
		go feed.follow(ctx, share)
		cfg.URL, cfg.LatestURL = *url.Load(), func() string { return *url.Load() }
	}
	up, err := httpjson.NewClient(cfg.ControlSecurity.Client())
	if err != nil {
		return err
	}
	defer up.Close()
	cfg.Audit = func(partition string) shard.Audit {
		if audit := records.NewAudit(partition); audit != nil {
			return audit
		}
		return nil
	}
	cfg.Memory = supervisor.Memory()
	return shard.Run(ctx, cfg, witness.Gate(cfg, up))
}

func runGateway(ctx context.Context, endpoints []gateway.Endpoint, cfg gateway.Config) error {
	feed, site, err := openSiteFeed(ctx, cfg.Admin, cfg.AdminSecurity)
	if err != nil || ctx.Err() != nil {
		return err
	}
	cfg.Mail.Servers, cfg.FollowMail = site.Mailboxes, func(ctx context.Context, take func([]natsbox.Server)) {
		feed.follow(ctx, func(s keeperserver.Site) { take(s.Mailboxes) })
	}
	return gateway.Run(ctx, endpoints, cfg)
}

type keeperConfig struct {
	keeperserver.Config
	Lambda bool   `json:"lambda,omitempty"` // the launchers are functions
	Sites  string `json:"sites"`            // the control port of its `up`
}

func runKeeper(ctx context.Context, cfg keeperConfig) error {
	feed, site, err := openSiteFeed(ctx, cfg.Sites, cfg.LauncherSecurity)
	if err != nil || ctx.Err() != nil {
		return err
	}
	cfg.Config = cfg.At(site)
	cfg.Follow = feed.follow
	if !cfg.Lambda {
		return keeperserver.Run(ctx, cfg.Config)
	}
	invoker, err := lambda.NewPlatform(ctx)
	if err != nil {
		return err
	}
	return keeperserver.RunOn(ctx, cfg.Config, invoker)
}

func serve[Config any](ctx context.Context, input io.Reader, run func(context.Context, Config) error) error {
	var cfg Config
	if err := json.NewDecoder(input).Decode(&cfg); err != nil {
		return fmt.Errorf("read the configuration: %w", err)
	}
	return run(ctx, cfg)
}

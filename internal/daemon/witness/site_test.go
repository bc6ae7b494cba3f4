package witness

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ferrybook/mayfly/internal/base/auth"
	"github.com/ferrybook/mayfly/internal/base/datagram"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/rollback"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/memstore"
)

// This file has what the stories of accidents_test.go are played on: real mirrors, with folders and
// ports, and shards that count when they are told to. Every route needs every shard.

var (
	withShard    = topology.Roles{Shards: 1}
	withKeeper   = topology.Roles{Keepers: 1}
	withGateway  = topology.Roles{Gateways: 1}
	withLauncher = topology.Roles{Launchers: 1}
	withAll      = topology.Roles{Shards: 1, Keepers: 1, Gateways: 1}
)

// fiveAnd returns the roles of five seeds, of which the first has a keeper and a gateway, and of some more machines.
func fiveAnd(more ...topology.Roles) []topology.Roles {
	return append([]topology.Roles{withAll, withShard, withShard, withShard, withShard}, more...)
}

type machine struct {
	t       *testing.T
	cfg     Config
	dir     string
	list    *atomic.Pointer[topology.Topology] // which the site shares
	address string
	shard   shard.Config // its first, if it has any

	mirror   atomic.Pointer[Mirror] // nil while it is off
	cutOff   atomic.Bool            // nobody can call it, but for its own shard
	joining  atomic.Bool
	frozen   atomic.Bool
	deaf     atomic.Bool            // its datagrams are dropped
	messages atomic.Int64           // the calls and datagrams that have come
	hold     atomic.Pointer[func()] // is called before each answer
	// successor is a host at whose address it has found another `up`.
	successor atomic.Pointer[string]
}

// newSite starts machines m0, m1 and so on, with empty folders.
func newSite(t *testing.T, roles ...topology.Roles) (site []*machine) {
	client := golden.Must(httpjson.NewClient(auth.Security{}))
	t.Cleanup(client.Close)
	var listed []topology.Machine
	all := new(atomic.Pointer[topology.Topology])
	for i, r := range roles {
		m := &machine{t: t, dir: t.TempDir(), list: all}
		m.cfg = Config{Self: fmt.Sprint("m", i), Control: client, Folder: golden.Must(datadir.Lock(m.dir)), Topology: func() topology.Topology { return *all.Load() }}
		m.cfg.wire = func() wire { return &promptWire{site: &site} }
		m.cfg.IsReplaced = func(host, _ string) bool { h := m.successor.Load(); return h != nil && *h == host }
		t.Cleanup(m.cfg.Folder.Unlock)
		m.address = listen(t, m, m.respond)
		listed, site = append(listed, topology.Machine{Host: m.cfg.Self, Roles: r, Control: m.address}), append(site, m)
	}
	all.Store(new(topology.New(listed)))
	for _, m := range site {
		if own := all.Load().ShardsOn(m.cfg.Self); len(own) > 0 {
			m.shard = shard.Config{Number: own[0], Admin: m.address}
		}
	}
	powerOn(site...)
	return site
}

// listen serves calls and datagrams at one port.
func listen(t *testing.T, calls http.Handler, respond func([]byte, func([]byte)) []byte) (address string) {
	for {
		server := httptest.NewServer(calls)
		t.Cleanup(server.Close)
		address = server.Listener.Addr().String()
		if datagrams, err := datagram.Listen(address, auth.Security{}); err == nil {
			go datagrams.ServeAskers(t.Context(), func(question []byte, from datagram.Asker) []byte { return respond(question, from.Answer) })
			return address
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatal(err)
		}
	}
}

// respond has a datagram meet what a call would.
func (m *machine) respond(question []byte, later func([]byte)) []byte {
	if m.deaf.Load() {
		return nil
	}
	m.messages.Add(1)
	if hold := m.hold.Load(); hold != nil {
		defer func() { recover() }()
		(*hold)()
	}
	if mirror := m.mirror.Load(); mirror != nil && !m.cutOff.Load() && !m.joining.Load() {
		return mirror.serveDatagram(question, later)
	}
	return nil
}

func (m *machine) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m.messages.Add(1)
	if hold := m.hold.Load(); hold != nil {
		(*hold)()
	}
	mirror := m.mirror.Load()
	switch {
	case mirror == nil, m.cutOff.Load() && (slices.Contains([]string{recallPath, mirrorPath, directPath, askPath, tablePath, objectPath}, r.URL.Path) || r.Method == http.MethodGet && !strings.HasPrefix(r.URL.Path, shard.RedundancyPath)):
		panic(http.ErrAbortHandler)
	case m.joining.Load():
		httpjson.Refuse(w, http.StatusServiceUnavailable, "not_joined", "")
	case strings.HasPrefix(r.URL.Path, shard.RedundancyPath):
		httpjson.Answer(w, shard.Redundancy{Needed: "a route needs it"})
	default:
		mux := http.NewServeMux()
		mirror.Handle(mux)
		mux.ServeHTTP(w, r)
	}
}

func powerOn(machines ...*machine) {
	for _, m := range machines {
		m.mirror.Store(NewMirror(m.cfg, recalled(m.dir)))
	}
}

// powerOff stops machines, after their last save.
func powerOff(machines ...*machine) {
	for _, m := range machines {
		if mirror := m.mirror.Swap(nil); mirror != nil {
			mirror.Save()
		}
	}
}

func cutOff(is bool, machines ...*machine) {
	for _, m := range machines {
		m.cutOff.Store(is)
	}
}

// snapshot copies some data folders. revert stops their machines, and puts the copies back.
func snapshot(machines ...*machine) (revert func()) {
	var copies [][]byte
	for _, m := range machines {
		m.mirror.Load().Save()
		copies = append(copies, golden.Must(os.ReadFile(filepath.Join(m.dir, datadir.ProgressFile))))
	}
	return func() {
		powerOff(machines...)
		for i, m := range machines {
			if err := m.cfg.Folder.Write(datadir.ProgressFile, copies[i]); err != nil {
				m.t.Fatal(err)
			}
		}
	}
}

// route has the one record that a volume may hold.
var route = group.Group{Name: "route", ID: 1, Shards: []int{0}}

// A volume is a store whose contents can change under its boot.
type volume struct {
	boot store.Boot
	data atomic.Pointer[memstore.Store]
	// before sees each write first, and may fail it.
	before func(store.Claim, store.Batch) error
}

func volumeOf(data *memstore.Store) *volume {
	v := &volume{boot: store.NewBoot()}
	v.data.Store(data)
	return v
}

// newVolume returns a volume with the route's record.
func newVolume(t *testing.T) *volume {
	shards := memstore.NewShards(1)
	inventories := golden.Must(records.Inspect(t.Context(), shards, route))
	if errs := golden.Must(records.Create(t.Context(), shards, inventories...)); errs[0] != nil {
		t.Fatal(errs[0])
	}
	return volumeOf(shards[0].Load())
}

// copy returns a volume with what v has now, under a new boot.
func (v *volume) copy() *volume { return volumeOf(v.data.Load().Restart()) }

func (v *volume) Close() error { return nil }

func (v *volume) Partitions(context.Context) ([]string, error) {
	return []string{route.Partition(1)}, nil
}

func (v *volume) Claim(ctx context.Context, b store.Bid) (store.Claim, error) {
	c, err := v.data.Load().Claim(ctx, b)
	c.Boot = v.boot
	return c, err
}

func (v *volume) Read(ctx context.Context, q store.Query) (store.Page, error) {
	page, err := v.data.Load().Read(ctx, q)
	page.Boot = v.boot
	return page, err
}

func (v *volume) Write(ctx context.Context, c store.Claim, b store.Batch) error {
	if v.before != nil {
		if err := v.before(c, b); err != nil {
			return err
		}
	}
	data := v.data.Load()
	c.Boot = golden.Must(data.Read(ctx, store.Counter(c.Partition))).Boot
	return data.Write(ctx, c, b)
}

// A running is a shard whose disk has been let in.
type running struct {
	*disk
	t      *testing.T
	lease  shard.Lease
	demand rollback.Demand
	grant  rollback.Grant
}

// judge starts the machine's shard on a store, as far as the gate.
func (m *machine) judge(st store.Store) (*running, error) {
	d := newDisk(st, m.shard, m.cfg.Control)
	m.t.Cleanup(d.others.Close)
	err := d.admit(m.t.Context())
	if d.lookout != nil {
		m.connect(d.lookout)
	}
	return &running{disk: d, t: m.t}, err
}

func (m *machine) connect(l *lookout) {
	l.wire = m.cfg.wire()
	m.t.Cleanup(l.close)
}

// run starts the machine's shard on a store, and has it count once.
func (m *machine) run(st store.Store) *running {
	m.t.Helper()
	r, err := m.judge(st)
	if err != nil {
		m.t.Fatalf("the shard of %s stays down: %v", m.cfg.Self, err)
	}
	r.whole.Store(r.isIntact())
	r.counts(1)
	return r
}

// staysDown checks that the machine's shard is refused a store, in words that have each of want.
func (m *machine) staysDown(st store.Store, want ...string) {
	m.t.Helper()
	_, err := m.judge(st)
	says(m.t, err, want...)
}

func says(t *testing.T, err error, want ...string) {
	t.Helper()
	if err == nil || slices.ContainsFunc(want, func(w string) bool { return !strings.Contains(err.Error(), w) }) {
		t.Fatalf("got %v, want an error that says %q", err, want)
	}
}

// step counts once, and begins with a lease that has lapsed. It returns nil if the shard answers afterwards.
func (r *running) step() error {
	r.lease = shard.Lease{}
	if err := r.count(r.t.Context(), &r.lease, nil); r.lease.Err() != nil {
		return err
	}
	return nil
}

func (r *running) counts(steps int) {
	r.t.Helper()
	for range steps {
		if err := r.step(); err != nil {
			r.t.Fatalf("the shard does not answer: %v", err)
		}
	}
}

func (r *running) isIntact() bool {
	return golden.Must(records.IsIntact(r.t.Context(), r, route.Partition(1)))
}

func (r *running) mustBeIntact() {
	r.t.Helper()
	if !r.isIntact() {
		r.t.Fatal("the newest disk's record counts as lost")
	}
}

func (r *running) mustBeLost() {
	r.t.Helper()
	if r.isIntact() {
		r.t.Fatal("an old disk's record passes for intact")
	}
}

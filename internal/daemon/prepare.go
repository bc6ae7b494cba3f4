package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/base/port"
	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/keyring"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/platform/lambda"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// prepare finds every mistake that can be found beforehand, and only then
// touches the data folder.
func (m *machine) prepare(ctx context.Context) (err error) {
	cache, err := m.survey()
	if err != nil {
		return err
	}
	// It is checked with the roles that it will ask for, and starts with those that it has.
	listed, wanted := m.topology.List, m.topology.List.Clone()
	if wanted.SetDead(m.self, false); wanted.Has(m.self) {
		if err := cache.Ask(&wanted); err != nil {
			return err
		}
	}
	m.topology = topology.Of(wanted, m.self)
	if err := m.checkRoutes(); err != nil {
		return err
	}
	if m.Data, err = filepath.Abs(m.Data); err != nil {
		return err
	}
	if err := m.findWorker(); err != nil {
		return err
	}
	m.ports = ports{self: m.self, reserved: map[string]port.Reservation{}}
	if !m.IsLone() {
		m.ports.basePort = m.BasePort
	}
	if err := patiently(m.takeFolderAndPorts); err != nil {
		return err
	}

	if err := backup.Abandon(m.Data); err != nil {
		return err
	}
	secret, isNew, err := m.findSecret()
	if err != nil {
		return err
	}
	keys := keyring.New(secret, m.TLS)
	if m.links, err = m.makeLinks(keys); err != nil {
		return err
	}
	if err := m.mail().Check(); err != nil {
		return err
	}
	if err := m.checkCard(); err != nil {
		return err
	}
	if err := m.checkMinorities(ctx); err != nil {
		return fmt.Errorf("--store: %w", err)
	}
	if err := m.awaitService(ctx, m.checkDatabases); err != nil {
		return err
	}
	if err := m.awaitService(ctx, m.recallCluster); err != nil {
		return err
	}
	if err := m.checkNewcomer(wanted, cache.Self); err != nil {
		return err
	}
	if err := m.awaitService(ctx, m.checkFunctions); err != nil {
		return fmt.Errorf("--lambda: %w", err)
	}
	if m.IsLone() && m.cluster == "" && !m.founding {
		return fmt.Errorf("%s holds no cluster. If it should, check --data and see that its volume is mounted. To found a new one, with an empty ledger, first run `mayfly init --data %[1]s`", m.Data)
	}

	if err := m.goBy(listed); err != nil {
		return err
	}

	if m.folder == nil {
		if err := os.MkdirAll(m.Data, 0o700); err != nil {
			return fmt.Errorf("--data: %w", err)
		}
		if m.folder, err = datadir.Lock(m.Data); err != nil {
			return err
		}
	}
	if err := stamp.SyncFolder(m.Data); err != nil {
		return fmt.Errorf("--data: %w", err)
	}
	m.cache = membership.NewStore(m.folder, cache)
	if isNew {
		if err := m.folder.Write(datadir.SecretFile, secret); err != nil {
			return err
		}
	}
	caFile := filepath.Join(m.Data, datadir.CAFile)
	if !m.TLS {
		os.Remove(caFile) // from an earlier run, if at all
		return nil
	}
	if written, _ := os.ReadFile(caFile); string(written) == keys.CA() {
		return nil // so that a full disk does not stop a restart
	}
	return m.folder.Write(datadir.CAFile, []byte(keys.CA()))
}

func (m *machine) findWorker() (err error) {
	if m.program, err = os.Executable(); err != nil {
		return err
	}
	hint := "--worker"
	if m.Worker == "" {
		m.Worker = beside(os.Args[0], m.program, "mayfly-worker")
		hint = "there is no worker program (run `make build`, or name one with --worker)"
	}
	if m.Worker, err = filepath.Abs(m.Worker); err == nil {
		_, err = exec.LookPath(m.Worker)
	}
	if err != nil && m.given().Launchers > 0 { // one that it may be given as a seed says so itself
		return fmt.Errorf("%s: %w", hint, err)
	}
	return nil
}

// beside returns the path of a file in a program's folder. It keeps the links by which the program was
// invoked, such as current/ for a release's folder, so that it leads to whichever release is installed.
func beside(invoked, program, name string) string {
	path := filepath.Join(filepath.Dir(program), name)
	file, _ := os.Stat(path)
	invoked, err := exec.LookPath(invoked)
	for hops := 0; err == nil && hops < 40; hops++ { // the program itself may be a link from elsewhere
		dir, _ := filepath.Split(invoked)
		if there, _ := os.Stat(filepath.Join(dir, name)); os.SameFile(there, file) {
			return filepath.Join(dir, name)
		}
		if invoked, err = os.Readlink(invoked); !filepath.IsAbs(invoked) {
			invoked = dir + invoked
		}
	}
	return path
}

// patiently allows the processes of a cluster that has just been killed a
// moment to let go of their folder and ports.
func patiently(take func() error) error {
	for deadline := time.Now().Add(time.Second); ; time.Sleep(50 * time.Millisecond) {
		err := take()
		if !errors.Is(err, datadir.ErrInUse) && !errors.Is(err, port.ErrInUse) || time.Now().After(deadline) {
			return err
		}
	}
}

func (m *machine) takeFolderAndPorts() (err error) {
	if m.folder == nil {
		if m.folder, err = datadir.Lock(m.Data); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("--data %w", err)
		}
	}
	if m.admin, err = m.ports.open("--admin", m.Admin, EnvAdminToken); err != nil {
		return err
	}
	return m.takePorts()
}

// takePorts reserves the ports of the servers that the topology gives this machine.
func (m *machine) takePorts() (err error) {
	if m.runs(topology.Gateway) {
		if m.booking, err = m.ports.open("--listen", m.Listen, EnvToken); err != nil {
			return err
		}
	}
	if m.IsLone() && m.ports.kept == nil && m.runsSeveralGateways() {
		last, _ := datadir.ReadCard(m.Data) // checkCard reports a failure
		m.ports.keep(last.Gateways)
	}
	return m.ports.locate(m.topology)
}

func (m *machine) findSecret() (secret []byte, isNew bool, err error) {
	if m.SecretFile != "" {
		secret, err = keyring.ReadSecret(m.SecretFile)
		return secret, false, err
	}
	secret, err = keyring.ReadSecret(filepath.Join(m.Data, datadir.SecretFile))
	if errors.Is(err, fs.ErrNotExist) {
		return keyring.NewSecret(), true, nil
	}
	return secret, false, err
}

func (m *machine) card() datadir.Card {
	card := datadir.Card{
		Cluster: m.cluster, Founding: m.founding, Origin: m.origin, AwaitsCatalog: m.awaitsCatalog, Restored: m.restored, OriginRetention: m.originRetention,
		Supplanted: m.supplanted, LastInstance: m.lastInstance, Path: m.Data, Birth: datadir.BirthOf(m.Data), Listen: m.booking.address, Admin: m.admin.address,
		Mail: m.mail(), Store: m.store(0), NodesPerWorker: m.packedAs(), Replicas: m.Replicas,
		ShardHosts: m.topology.Hosts(topology.Store), ShardZones: m.topology.Zones(topology.Store), Alone: len(m.topology.List.Machines) == 1,
	}
	card.BasePort, card.Trial = m.ports.basePort, m.order.Trial
	if m.IsLone() {
		card.Retention = m.Retention
	}
	if card.Alone {
		card.Landmarks = datadir.Landmarks(m.Data)
	}
	card.SecretFile, _ = filepath.Abs(cmp.Or(m.SecretFile, filepath.Join(m.Data, datadir.SecretFile)))
	for n, s := range m.topology.Servers[topology.Store] {
		card.ShardControls = append(card.ShardControls, s.Control)
		name := storeKind(m.storeURL(n))
		if place := n % max(len(m.Stores), 1); place > 0 {
			name += fmt.Sprintf(" (--store number %d)", place+1)
		}
		card.Stores = append(card.Stores, name)
	}
	if m.IsLone() && m.runsSeveralGateways() {
		for _, g := range m.topology.Servers[topology.Gateway] {
			card.Gateways = append(card.Gateways, g.Address)
		}
	}
	return card.ForGuests()
}

// storeKind returns the part of a store's URL that is safe to show.
func storeKind(url string) string {
	scheme, _, _ := strings.Cut(url, ":")
	return strings.Replace(scheme, "postgresql", "postgres", 1)
}

// checkCard refuses to look for records where they are not. It remembers no host names: the
// stamps say whose a disk is, and the seeds which machine runs a shard.
func (m *machine) checkCard() error {
	last, err := datadir.ReadCard(m.Data)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	next := m.card()
	if had, has := len(last.Stores), len(next.Stores); m.IsLone() && has < had {
		return fmt.Errorf("there were %d store shards and there would be %d: routes keep their records on all of them", had, has)
	}
	for n, kind := range last.Stores[:min(len(last.Stores), len(next.Stores))] {
		if next.Stores[n] != kind {
			return fmt.Errorf("%s has had %s in %s, and the records would not follow it to %.40s", m.Data, topology.ID(topology.Store, n), kind, next.Stores[n])
		}
	}
	return nil
}

// checkFunctions tries the Lambda functions that this machine's keepers invoke.
func (m *machine) checkFunctions(ctx context.Context) error {
	if len(m.Functions) == 0 || !m.runs(topology.Keeper) && !(m.StandIn && m.runs(topology.Store)) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	invoker, err := lambda.NewPlatform(ctx)
	if err != nil {
		return err
	}
	for _, name := range m.Functions {
		if err := invoker.Check(ctx, name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return m.identifyTable(ctx)
}

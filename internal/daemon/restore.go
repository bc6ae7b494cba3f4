package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/backup"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/instance"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/daemon/witness"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
	"github.com/ferrybook/mayfly/store/remote"
)

// A restore takes a machine's folder and stores out of their cluster, and leaves them with an origin
// in its place. The cluster that is founded on them has a new ID, so nothing of the old one reaches it.

// RestoreOptions are the operator's word on what a restore cannot find out.
type RestoreOptions struct {
	Misdated   bool // the backup was taken by a clock that was ahead
	OneInstant bool // the stores are copies as of one instant
	// EarlierRoutes has a restore in place go by the list that a disk of another history had: see catalog.TakeBack.
	EarlierRoutes bool
	// Founding is kept for a lone machine's next `up`. Several machines are given it by `mayfly init`.
	Founding instance.Order `json:"-"`

	// A waiting `up` restores into the folder that it holds, and only from the backup that was meant.
	into   *datadir.Folder
	origin stamp.Origin
}

// A Restored is the outcome of a restore from a backup.
type Restored struct {
	backup.Manifest
	// Unloaded says that the backup has dumps of this machine's databases, and that some were not given an empty one to go into.
	Unloaded bool
}

// Restore makes this machine's data folder from the backup in a folder or at a URL.
func Restore(ctx context.Context, s Settings, dir string, o RestoreOptions) (r Restored, err error) {
	if r.Manifest, err = backup.ReadManifest(ctx, dir); err != nil {
		return r, err
	}
	b := r.Manifest
	if o.into != nil && b.Origin() != o.origin {
		return r, fmt.Errorf("here %s is another backup", dir)
	}
	if err := b.CheckClock(time.Now()); err != nil && !o.Misdated {
		return r, err
	}
	if s.ClusterID != "" && s.ClusterID != b.Cluster {
		return r, fmt.Errorf("--cluster-id: the backup is of cluster %s", b.Cluster)
	}
	m, hosts, err := surveyRestored(s, b)
	if err != nil {
		return r, err
	}
	if gone := b.LeaveOutDead(hosts); len(gone) > 0 {
		if m, hosts, err = surveyRestored(s, b); err == nil {
			err = m.checkTablesDoWithout(ctx, gone)
		}
		if err != nil {
			return r, err
		}
	}
	target := backup.Target{Data: s.Data, Held: o.into, Self: m.self, ShardHosts: hosts, BasePort: s.BasePort, NoCopies: !o.OneInstant && !b.TakesAnyCopies()}
	target.Trial, target.Replaces = o.Founding.Trial, o.Founding.Replaces
	var lost []string
	if b.Outside() != "" || b.HasDatabases() {
		empty, err := m.emptyDatabases(ctx, b)
		if err != nil {
			return r, err
		}
		if len(empty) > 0 && o.OneInstant {
			return r, errors.New("--one-instant is for copies, and a --store is an empty database")
		}
		// The stamps of a database that is being filled are checked too: a cluster may have been founded on it.
		stores := m.storesToRestore(ctx)
		if err := m.checkCopies(ctx, stores, target.NoCopies); err != nil && !(len(empty) > 0 && errors.Is(err, errNoStore)) {
			return r, err
		}
		copies := slices.DeleteFunc(stores, func(cfg shard.Config) bool { return empty[cfg.URL] })
		r.Unloaded = slices.ContainsFunc(m.ownShards(), func(s topology.Server) bool { return b.HasDatabase(s.Number) && !empty[m.configureShard(s).URL] })
		target.Load = m.loader(empty)
		target.TakeStores = func(ctx context.Context) (err error) {
			lost, err = m.takeStores(ctx, copies)
			return err
		}
	}
	err = backup.Restore(ctx, dir, b, target)
	return r, cmp.Or(err, partial(lost))
}

// surveyRestored returns this machine as it is after a restore, and the machine of each shard, if there are several.
func surveyRestored(s Settings, b backup.Manifest) (m *machine, shardHosts []string, err error) {
	s.Roles.Shards, s.cached = len(b.Shards), membership.Cache{}
	for _, shard := range b.Shards {
		s.restoredHosts, s.restoredZones = append(s.restoredHosts, shard.Host), append(s.restoredZones, shard.Zone)
	}
	m = &machine{Settings: s, origin: b.Origin()}
	if _, err = m.survey(); err == nil && len(m.topology.Machines) > 1 {
		shardHosts = m.topology.Hosts(topology.Store)
	}
	return m, shardHosts, err
}

// RestoreInPlace restores this machine from its own stores, and returns the cluster that they were of, and the
// folders of its disks that are empty. It keeps what the machine has witnessed, so a disk that is behind stays so.
func RestoreInPlace(ctx context.Context, s Settings, o RestoreOptions) (from string, empty []string, err error) {
	m := &machine{Settings: s}
	if _, err = m.survey(); err != nil {
		return "", nil, err
	}
	if m.Data, err = filepath.Abs(m.Data); err != nil {
		return "", nil, err
	}
	if m.folder, err = datadir.Lock(m.Data); err != nil {
		return "", nil, fmt.Errorf("--data: %w", err)
	}
	defer m.folder.Unlock()
	card, err := datadir.ReadCard(m.Data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", nil, err
	}
	m.origin.Cluster = cmp.Or(m.ClusterID, card.Cluster, card.Origin.Cluster)
	if m.mustJoinAgain(card) {
		empty, err = m.restoreToJoin(ctx)
		return m.origin.Cluster, empty, err
	}
	stores := append(m.storesToRestore(ctx), m.ownDisks()...)
	if err := m.checkInPlace(ctx, card, stores); err != nil {
		return "", nil, err
	}

	// The folder may be a copy of one that runs. If it is not, its port no longer matters. With no card, the other machines know where the origin was.
	isCopy := m.isCopy(card) && (m.IsLone() || card.Path != "")
	card.NoteOrigin(card.ShardHosts, card.BasePort, m.BasePort)
	card.OriginUnplaced, card.OriginLandmarks = card.OriginUnplaced && isCopy, cmp.Or(card.Landmarks, card.OriginLandmarks)

	card.OriginRetention = cmp.Or(m.rememberedRetention(), card.OriginRetention) // in case no folder has the list of machines

	// The card comes first, so that the machine never runs in the old cluster with half of its stores.
	card.Cluster, card.LastInstance, card.Store = "", "", remote.Config{}
	card.Origin, card.Founding, card.Trial, card.Replaces = m.origin, m.IsLone(), o.Founding.Trial, o.Founding.Replaces
	if err := m.folder.WriteCard(card); err != nil {
		return "", nil, err
	}
	empty = emptyAmong(m.ownDisks())
	lost, err := m.takeStores(ctx, stores)
	for _, s := range m.ownShards() {
		if cfg := m.configureShard(s); err == nil && o.EarlierRoutes {
			if err = shard.Amend(ctx, cfg, catalog.TakeBack); err != nil {
				err = inStore(cfg, err)
			}
		}
	}
	return m.origin.Cluster, empty, cmp.Or(err, partial(lost))
}

func emptyAmong(disks []shard.Config) (empty []string) {
	for _, disk := range disks {
		if found, _ := stamp.ReadFolder(disk.Dir); found == (stamp.Stamp{}) { // the checks have read it too
			empty = append(empty, disk.Dir)
		}
	}
	return empty
}

// mustJoinAgain reports whether a machine with no cluster file has no card, and none of the disks that it would have
// by itself. It can then go on only as one that has joined, and `up --join` learns the rest.
func (m *machine) mustJoinAgain(card datadir.Card) bool {
	folders := m.shardFolders()
	exists := func(disk shard.Config) bool { return slices.Contains(folders, disk.Dir) }
	return m.IsLone() && m.ClusterID != "" && card.Cluster == "" && len(m.outsideStores()) == 0 && !slices.ContainsFunc(m.ownDisks(), exists)
}

// restoreToJoin restores such a machine, with whichever disks are mounted in its folder, and returns those that are empty.
func (m *machine) restoreToJoin(ctx context.Context) (empty []string, _ error) {
	var disks []shard.Config
	for _, dir := range m.shardFolders() {
		n, _ := strconv.Atoi(strings.TrimPrefix(filepath.Base(dir), string(topology.Store)+"-"))
		disks = append(disks, m.configureShard(topology.Server{Kind: topology.Store, Number: n, Host: m.self}))
	}
	if err := eachStore(ctx, disks, func(ctx context.Context, disk shard.Config) error {
		_, err := shard.CheckRestore(ctx, disk)
		return err
	}); err != nil {
		return nil, err
	}
	if empty = emptyAmong(disks); len(disks) == 0 {
		empty = []string{m.Data}
	}
	if err := m.folder.WriteCard(datadir.Card{Origin: m.origin}); err != nil {
		return nil, err
	}
	return empty, eachStore(ctx, disks, shard.Restore)
}

func (m *machine) awaitsFoundingInPlace() bool {
	return m.cluster == "" && m.origin.Cluster != "" && m.origin.Backup == ""
}

// checkInPlace returns an error unless a folder with this card may be restored from some stores.
func (m *machine) checkInPlace(ctx context.Context, card datadir.Card, stores []shard.Config) error {
	switch {
	case m.origin.Cluster == "":
		return fmt.Errorf("%s holds no cluster: see that its volume is mounted. If it is lost, name the cluster with --cluster-id", m.Data)
	case card.Cluster == "" && card.Origin.Backup != "":
		return fmt.Errorf("%s has just been %v", m.Data, card.Origin)
	case card.Path == m.Data && isRunning(ctx, card.Store):
		return fmt.Errorf("cluster %s is running: stop `up` on every machine first", card.Cluster)
	//guard:no-restore-in-place-during-a-founding false
	case card.AwaitsCatalog && card.Cluster != "" && m.ClusterID == "":
		return fmt.Errorf("%s has been %v already, and the founding of cluster %s goes on when it is started, with no further `mayfly init`. "+
			"Restore only the machines that were left out. If every machine with a shard has joined that cluster, and it is to be replaced too, give --cluster-id %[3]s",
			m.Data, card.Origin, card.Cluster)
	}
	if err := cmp.Or(m.checkCard(), m.checkNoDiskIsLeft()); err != nil {
		return err
	}
	err := m.checkRestore(ctx, stores, m.isCopy(card))
	if errors.Is(err, stamp.ErrWrong) && m.ClusterID == "" {
		return fmt.Errorf("%w. To go on from another cluster's stores, put only those in place, and name it with --cluster-id on every machine", err)
	} else if err != nil {
		return err
	}
	return m.checkNoTableIsBehind(ctx, stores)
}

// isRunning reports whether three of a cluster's shards answer.
func isRunning(ctx context.Context, shards remote.Config) bool {
	if len(shards.Shards) == 0 {
		return false
	}
	_, err := remote.RunningInstance(ctx, shards)
	return err == nil
}

// storesToRestore returns the outside stores that a restore must take. A cluster can have been founded on them without this machine, unless it is a seed.
func (m *machine) storesToRestore(ctx context.Context) []shard.Config {
	if m.IsLone() || slices.ContainsFunc(m.topology.Seeds(), func(seed topology.Machine) bool { return seed.Host == m.self }) {
		return m.outsideStores()
	}
	return m.unfoundedStores(ctx)
}

func (m *machine) unfoundedStores(ctx context.Context) []shard.Config {
	brief, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	return slices.DeleteFunc(m.outsideStores(), func(cfg shard.Config) bool {
		found, _, _ := shard.Inspect(brief, cfg) // checkRestore reports a failure
		return m.mayBeFounded(found.Stamp)
	})
}

// finishRestore takes the outside stores of a restored folder, in case `mayfly restore` was not given them.
func (m *machine) finishRestore(ctx context.Context, card datadir.Card) error {
	stores := m.unfoundedStores(ctx)
	if err := m.checkCopies(ctx, stores, card.NoCopies); err != nil {
		return err
	}
	lost, err := m.takeStores(ctx, stores)
	if len(lost) > 0 {
		slog.Error("some routes will wait for `mayfly accept-loss`", "cause", partial(lost))
	}
	return err
}

// takeStores takes some stores out of their cluster. The stamps come last, so no cluster is founded on a table that has yet to be mended.
// It returns the routes that the tables do not bring back.
func (m *machine) takeStores(ctx context.Context, stores []shard.Config) (lost []string, _ error) {
	mended, broken := map[string]bool{}, brokenRecords{}
	for _, cfg := range stores {
		//guard:restored-table-gives-each-record-its-whole-prefix cfg.IsTable() => false
		if cfg.IsTable() && !mended[cfg.URL] {
			mended[cfg.URL] = true
			shards := map[int]bool{}
			for _, other := range stores {
				shards[other.Number] = other.URL == cfg.URL
			}
			if err := mendTable(ctx, cfg, shards, broken); err != nil {
				return nil, inStore(cfg, err)
			}
		}
	}
	for _, records := range broken { // no one machine need restore most of a route's tables
		g := records[0]
		for _, n := range g.Nodes() {
			if url := m.storeURL(g.Shard(n)); storeKind(url) == "dynamodb" && !mended[url] && isBeyondMending(ctx, url, g, n) {
				broken[g.ID] = append(broken[g.ID], g)
			}
		}
	}
	return broken.lost(), eachStore(ctx, stores, shard.Restore)
}

// mayBeFounded reports whether a restored machine shares a store with others that may have founded its cluster
// already. The stamp is checked once the seeds have said.
func (m *machine) mayBeFounded(found stamp.Stamp) bool {
	return len(m.topology.Machines) > 1 && found.Stores > 0 && found.Cluster != "" && found.Cluster != m.origin.Cluster
}

// outsideStores returns every shard of each database or table that this machine uses. A
// database is taken whole, so that it is never left with shards of two clusters.
func (m *machine) outsideStores() (stores []shard.Config) {
	own := m.ownShards()
	for _, s := range m.topology.Servers[topology.Store] {
		shares := func(other topology.Server) bool { return m.storeURL(other.Number) == m.storeURL(s.Number) }
		if storeKind(m.storeURL(s.Number)) != "disk" && slices.ContainsFunc(own, shares) {
			stores = append(stores, m.configureShard(s))
		}
	}
	return stores
}

func (m *machine) ownDisks() (disks []shard.Config) {
	for _, s := range m.ownShards() {
		if cfg := m.configureShard(s); cfg.Dir != "" {
			disks = append(disks, cfg)
		}
	}
	return disks
}

// checkRestore returns an error unless all of some stores may be taken, and changes none. With
// wantCopy, a database must be a copy unless --cluster-id says otherwise. A table must always be
// one, since nothing can fence the functions that go to the original.
func (m *machine) checkRestore(ctx context.Context, stores []shard.Config, wantCopy bool) error {
	var used atomic.Bool
	err := eachStore(ctx, stores, func(ctx context.Context, cfg shard.Config) error {
		found, err := shard.CheckRestore(ctx, cfg)
		if err != nil || found == (stamp.Stamp{}) {
			return err
		}
		if used.Store(true); cfg.Dir != "" || found.Origin == m.origin {
			return nil
		}
		err = checkUnused(ctx, cfg, cfg.IsTable() || wantCopy && m.ClusterID == "")
		switch {
		case !errors.Is(err, witness.ErrOriginal):
			return err
		case cfg.IsTable():
			return fmt.Errorf("%w. Restore the table under a new name, and give that as --store", err)
		}
		return m.errNeedsCopy(err, m.origin.Cluster)
	})
	if isAll := len(stores) == len(m.topology.Servers[topology.Store]); err == nil && isAll && !used.Load() {
		return errNoStoreOf(m.origin.Cluster)
	}
	return err
}

// checkUnused is [witness.CheckIdle] for a shard's outside store.
func checkUnused(ctx context.Context, cfg shard.Config, wantCopy bool) error {
	st, err := shard.View(ctx, cfg)
	if err != nil {
		return err
	}
	defer st.Close()
	return witness.CheckIdle(ctx, st, cfg, nil, wantCopy)
}

// eachStore takes a step on some shards' stores at once, and returns the error of the first that fails.
func eachStore(ctx context.Context, stores []shard.Config, step func(context.Context, shard.Config) error) error {
	const atOnce = 16
	var steps errgroup.Group
	steps.SetLimit(atOnce)
	errs := make([]error, len(stores))
	for i, cfg := range stores {
		steps.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, storePatience)
			defer cancel()
			if err := step(ctx, cfg); err != nil {
				errs[i] = inStore(cfg, err)
			}
			return nil
		})
	}
	steps.Wait()
	return cmp.Or(errs...)
}

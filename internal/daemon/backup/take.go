package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/protocol"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/datadir"
	"github.com/ferrybook/mayfly/internal/daemon/keyring"
	"github.com/ferrybook/mayfly/internal/daemon/membership"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/members"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/mailbox/natsbox"
	"github.com/ferrybook/mayfly/store/remote"
)

const (
	// openTimeout is how long a shard may take to begin its dump, and stallTimeout
	// how long it may then send nothing.
	openTimeout  = 10 * time.Second
	stallTimeout = time.Minute
	// catalogTimeout is time enough for the catalog to elect a leader. A backup can do without it.
	catalogTimeout = 5 * time.Second
	// cardPoll is how often a backup that is beginning looks whether the cluster has restarted.
	cardPoll = 250 * time.Millisecond
	// chunk is the most that is read from a shard in one turn at the rate limit.
	chunk = 64 << 10
)

// Options say how to take a backup.
type Options struct {
	BytesPerSecond float64 // to read from all the shards together; 0 for no limit
	Partial        bool    // go on although some routes have lost most of their records
	Incremental    bool    // make a series of a folder that is empty or missing

	Every, Keep time.Duration // see Repeat and Prune
}

func (o Options) limiter() *rate.Limiter {
	return rate.NewLimiter(cmp.Or(rate.Limit(o.BytesPerSecond), rate.Inf), chunk)
}

// Take backs up the cluster that runs in the data folder of one of its machines, into a series, or
// a folder or a bucket's prefix that is empty or missing. If it fails, it leaves no files.
func Take(ctx context.Context, data, where string, o Options) (m Manifest, _ error) {
	err := visit(ctx, where, func(ctx context.Context, into place) (err error) {
		inSeries := o.Incremental || into.isSeries()
		card, err := readCard(data, into, inSeries)
		if err != nil {
			return err
		}
		defer func() {
			if err == nil {
				m.announce(ctx, card, 0)
			}
		}()
		if inSeries {
			unlock, err := lockSeries(ctx, into)
			if err != nil {
				return err
			}
			defer unlock()
			m, err = add(ctx, card, into, o)
			return err
		}
		unlock, err := into.vault.lockEmpty(into.path)
		if err != nil {
			return err
		}
		defer unlock()
		m = newManifest(card)
		return m.take(ctx, card, into, o, nil)
	})
	return m, err
}

// readCard returns a data folder's card, if its cluster can be backed up into a folder.
func readCard(data string, into place, inSeries bool) (datadir.Card, error) {
	card, err := datadir.ReadCard(data)
	switch isOutside := func(s Shard) bool { return !s.Down && !s.isOnDisk() && !s.isInBucket() }; {
	case errors.Is(err, fs.ErrNotExist):
		return card, fmt.Errorf("no cluster has run in %s: name its data folder with --data", data)
	case err != nil:
		return card, err
	case card.LastInstance == "":
		return card, fmt.Errorf("the machine of %s has never joined its cluster", data)
	case inSeries && slices.ContainsFunc(newManifest(card).Shards, isOutside):
		return card, errors.New("a series is for shards on their own disks, or in a bucket: take a plain `mayfly backup`")
	}
	card.Path = data // as this process knows it
	if err := checkOutside(into, data); err != nil {
		return card, err
	}
	keys, err := keyring.Read(card.SecretFile, card.HasTLS())
	if err != nil {
		return card, err
	}
	return card.ForInsiders(keys.Link), nil
}

var errRestarted = errors.New("the cluster has restarted as the backup began: try again")

// watchCard fails a backup once its machine has joined another instance of the cluster, until stop is called.
// Every call under the old one's name would wait out its timeout.
func watchCard(ctx context.Context, card datadir.Card, fail func(error)) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for clock.Sleep(ctx, cardPoll) {
			if now, err := datadir.ReadCard(card.Path); err == nil && now.Store.Instance != "" && now.Store.Instance != card.Store.Instance {
				fail(errRestarted)
			}
		}
	}()
	return stop
}

func newManifest(card datadir.Card) Manifest {
	m := Manifest{Cluster: card.Cluster, Began: time.Now().UTC(), Replicas: card.Replicas, NodesPerWorker: card.NodesPerWorker, Restored: card.Restored, BasePort: card.BasePort, Landmarks: card.Landmarks}
	for n, host := range card.ShardHosts {
		m.Shards = append(m.Shards, Shard{Host: host, Store: card.Stores[n], Down: host == ""})
		if n < len(card.ShardZones) {
			m.Shards[n].Zone = card.ShardZones[n]
		}
	}
	return m
}

// errFalseStart means that a shard has stopped or restarted as the dumps began. Nothing has been stored, and they can begin again.
var errFalseStart = errors.New("try again")

// take fills an empty folder, and completes the manifest.
func (m *Manifest) take(ctx context.Context, card datadir.Card, into place, o Options, bases map[int]base) (err error) {
	defer func() {
		if err != nil {
			m.discard(into)
		}
	}()
	const tries = 3
	for try, shards := 1, m.Shards; ; try++ {
		m.Shards, m.Lost = slices.Clone(shards), nil
		err := m.download(ctx, card, into, o, bases)
		if err == nil {
			break
		} else if !errors.Is(err, errFalseStart) || try == tries {
			return err
		}
	}
	return m.finish(ctx, into)
}

// finish reads the dumps back, and only then stores the manifest.
func (m Manifest) finish(ctx context.Context, into place) error {
	if err := m.readBack(ctx, into, m.allShards()); err != nil {
		return err
	}
	file, err := m.encode()
	if err != nil {
		return err
	}
	return into.join(ManifestFile).put(file)
}

// discard removes a backup that has failed, as far as it can. Its manifest may have been stored all the same, and goes first.
func (m Manifest) discard(dir place) {
	err := dir.join(ManifestFile).remove()
	for n := 0; err == nil && n < len(m.Shards); n++ {
		err = dir.dump(n).remove()
	}
}

// announce tells the shards of a backup that is whole, so that the cluster's metrics show it. One that misses this does no harm.
func (m Manifest) announce(ctx context.Context, card datadir.Card, every time.Duration) {
	control, err := dialControl(card)
	if err != nil {
		return
	}
	defer control.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for _, n := range m.allShards() {
		if m.Incomplete() == nil {
			calls.Go(func() {
				control.Do(ctx, http.MethodPut, card.ShardControls[n], shard.BackupPath, shard.Backup{Began: m.Began, Every: every}, nil)
			})
		}
	}
	calls.Wait()
}

func dialControl(card datadir.Card) (*httpjson.Client, error) {
	keys, err := keyring.Read(card.SecretFile, card.HasTLS())
	if err != nil {
		return nil, err
	}
	return httpjson.NewFleetClient(keys.Link("control").Client())
}

// download stores the dumps of the shards on disk, and notes them in the manifest.
func (m *Manifest) download(ctx context.Context, card datadir.Card, into place, o Options, bases map[int]base) (err error) {
	limit := o.limiter()
	control, err := dialControl(card)
	if err != nil {
		return err
	}
	defer control.Close()
	ctx, hangUp := context.WithCancelCause(ctx)
	defer func() {
		if err != nil && context.Cause(ctx) == errRestarted {
			err = errRestarted
		}
		hangUp(nil)
	}()
	begun := watchCard(ctx, card, hangUp)

	if err := m.checkStores(ctx, card, control); err != nil {
		return err
	}
	var sources []*source
	for n, s := range m.Shards {
		if s.isDumped() && !s.Down {
			sources = append(sources, &source{shard: n, label: label{m.Cluster, m.Name, n, bases[n].name}, base: bases[n]})
		}
	}
	// each takes a step with all the sources at once. The first failure ends them all.
	each := func(step func(*source) error) error {
		var steps sync.WaitGroup
		for _, s := range sources {
			steps.Go(func() {
				if err := step(s); err != nil {
					hangUp(fmt.Errorf("%s on %s: %w", topology.ID(topology.Store, s.shard), m.Shards[s.shard].Host, err))
				}
			})
		}
		steps.Wait()
		return context.Cause(ctx)
	}

	shards, err := remote.Dial(card.Store)
	if err != nil {
		return err
	}
	defer shards.Close()
	var mismatch atomic.Pointer[protocol.MismatchError]
	open := func(s *source) error {
		if s.body != nil { // of an earlier try
			s.body.Close()
		}
		err := s.open(ctx, control, card.ShardControls[s.shard])
		if other, ok := errors.AsType[*protocol.MismatchError](err); ok {
			mismatch.Store(other)
		}
		m.Shards[s.shard].Down = err != nil
		return nil
	}
	down := func(s *source) bool { return m.Shards[s.shard].Down }
	if len(sources) > 0 {
		updateCopies(ctx, card, shards)
		// Forks are not kept waiting for a shard that hangs.
		each(func(s *source) error {
			if s.answers(ctx, shards) {
				return nil
			}
			return open(s)
		})
		sources = slices.DeleteFunc(sources, down)
		sure, err := withoutForks(ctx, card, shards, func() error {
			for { // the routes are listed next, and the dumps must not be older than that by a wait for a shard
				if err := each(open); err != nil || !slices.ContainsFunc(sources, down) {
					return err
				}
				sources = slices.DeleteFunc(sources, down)
			}
		})
		if err != nil {
			return err
		}
		m.ForksUnpaused = !sure
	}
	if other := mismatch.Load(); len(sources) == 0 && other != nil {
		return other
	}
	if len(sources) == 0 && len(m.Down()) > 0 {
		return errors.New("no shard answers: a backup is taken while the cluster runs")
	}
	var groups []group.Group
	var entries []catalog.Entry
	if len(sources) > 0 {
		//guard:backup-asks-the-catalog-itself askCatalog(ctx, card) => nil
		groups, entries, err = m.findLosses(ctx, card.Store, askCatalog(ctx, card))
		if err != nil {
			return err
		}
	}
	if err := m.refuseLosses(o); err != nil {
		return err
	}
	if err := each(func(s *source) error { return s.confirm(ctx, shards) }); err != nil {
		return err
	}
	begun()
	dumps := make([]dumpRecords, len(m.Shards))
	err = each(func(s *source) error {
		dumps[s.shard] = dumpRecords{}
		described := m.Shards[s.shard]
		if err := s.save(ctx, into, limit, dumps[s.shard], &described); !s.broken {
			m.Shards[s.shard] = described
			return err
		}
		m.Shards[s.shard].Down, dumps[s.shard] = true, nil
		return into.dump(s.shard).remove()
	})
	if err != nil {
		return err
	}
	if len(sources) > 0 && len(m.allShards()) == 0 {
		return errors.New("every shard has stopped answering")
	}
	m.noteUnfinished(entries)
	m.noteStopped(groups, dumps)
	if m.Name != "" { // nobody checks each of these, and a route may have been deleted between two of the dumps
		m.noteStopped(liveGroups(m.listedIn(dumps)), dumps)
	}
	cache, _ := membership.Read(card.Path) // without which a dead shard is only left out
	m.Retention = cmp.Or(card.Retention, cache.List.Settings[members.LogRetention].Value)
	m.retireHealed(cache.List.Shards(), groups, dumps)
	return m.refuseLosses(o)
}

// checkStores fails if a shard that this machine takes to be on an outside store says that it is on its own disk.
func (m *Manifest) checkStores(ctx context.Context, card datadir.Card, control *httpjson.Client) error {
	ctx, cancel := context.WithTimeout(ctx, pauseTimeout)
	defer cancel()
	var calls errgroup.Group
	for n, s := range m.Shards {
		calls.Go(func() error {
			var said shard.Counters
			if s.isOnDisk() || s.Down || control.Get(ctx, card.ShardControls[n], shard.CountersPath, &said) != nil || said.FreeBytes == nil {
				return nil
			}
			return fmt.Errorf("%s keeps its records on %s's disk, and this machine's --store is %s, so no backup would have them: drain it", topology.ID(topology.Store, n), s.Host, s.Store)
		})
	}
	return calls.Wait()
}

func (m *Manifest) refuseLosses(o Options) error {
	if len(m.Lost) == 0 || o.Partial {
		return nil
	}
	return fmt.Errorf("%w. Bring the shards back with their disks, or give --partial for a backup of what is left. "+
		"If such a route was just then being created, deleted or repaired, try again", m.Incomplete())
}

// findLosses returns all the live groups and the entries, and adds to m.Lost the groups of which a majority of the records are
// lost, or on shards that are left out. That spares a long copy. The dumps have the last word.
//
// It fails if a route has a record beyond the shards that are being copied. A machine's
// list of machines may be behind those of the others.
func (m *Manifest) findLosses(ctx context.Context, where remote.Config, listed []catalog.Entry) ([]group.Group, []catalog.Entry, error) {
	where.Shards = slices.Clone(where.Shards)
	for n, s := range m.Shards {
		if s.Down { // a route that was created during a wait for it would be in no dump
			where.Shards[n] = ""
		}
	}
	shards, err := remote.Dial(where)
	if err != nil {
		return nil, nil, err
	}
	defer shards.Close()
	entries, err := m.listRoutes(ctx, shards)
	if err != nil {
		return nil, nil, err
	}
	copied := catalog.NewClient(nil, catalog.Config{Cluster: m.Cluster, Shards: shards})
	if err := copied.Recall(ctx); err != nil {
		return nil, nil, err
	}
	groups := liveGroups(copied.Group(), entries)
	for _, g := range catalog.Groups(listed, catalog.Live) {
		if !slices.ContainsFunc(groups, func(known group.Group) bool { return known.ID == g.ID }) {
			groups = append(groups, g)
		}
	}
	for _, g := range groups {
		if last := slices.Max(g.Shards); last >= shards.Count() {
			return nil, nil, fmt.Errorf("%s has a record on %s, of which this machine has yet to hear", g.Name, topology.ID(topology.Store, last))
		}
	}
	inventories, err := records.Inspect(ctx, shards, groups...)
	for _, inv := range inventories {
		for i, shard := range inv.Group.Shards {
			if m.Shards[shard].Down { // even if it is back by now
				inv.Records[i].Condition = records.Empty
			}
		}
		switch {
		case inv.Stopped():
			m.Lost = append(m.Lost, inv.Group.Name)
		case inv.Count(records.Intact) < inv.Group.Quorum():
			return nil, nil, fmt.Errorf("too few of the records of %s could be read: %w", inv.Group.Name, errFalseStart)
		}
	}
	entries = slices.Concat(entries, listed)
	m.noteUnfinished(entries)
	return groups, entries, err
}

// askCatalog returns the catalog's own list, or nothing if it does not answer. The copies lag, and a
// route that they lack may be in the last of the dumps, with no records in the first.
func askCatalog(ctx context.Context, card datadir.Card) (entries []catalog.Entry) {
	withCatalog(ctx, card, func(ctx context.Context, c *catalog.Client) {
		c.Refresh(ctx)
		entries = c.Entries()
	})
	return entries
}

// updateCopies gives the shards' copies all that the catalog has, if it answers. They lag, and a restore reads only them. Any one will do.
func updateCopies(ctx context.Context, card datadir.Card, shards catalog.Shards) {
	withCatalog(ctx, card, func(brief context.Context, c *catalog.Client) {
		if snapshot, err := c.Snapshot(brief); err == nil {
			catalog.NewCopies(shards).Update(ctx, snapshot)
		}
	})
}

func withCatalog(ctx context.Context, card datadir.Card, use func(context.Context, *catalog.Client)) {
	post, err := natsbox.Dial(card.Mail.In(card.Store.Instance))
	if err != nil {
		return
	}
	defer post.Close()
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	use(ctx, catalog.NewClient(groupclient.NewClient(ctx, post), catalog.Config{Cluster: card.Cluster}))
}

// listRoutes reads the copy of the catalog on every shard that is being copied. A route that
// was passed over here would be in the backup, and never be judged.
func (m *Manifest) listRoutes(ctx context.Context, shards catalog.Shards) ([]catalog.Entry, error) {
	entries, silent, err := catalog.NewCopies(shards).LoadAll(ctx, 0)
	for _, n := range silent {
		if s := m.Shards[n]; s.isDumped() && !s.Down {
			return nil, fmt.Errorf("%s did not give its list of routes: %w", topology.ID(topology.Store, n), errFalseStart)
		}
	}
	return entries, err
}

// isDumped reports whether a shard's records are Mayfly's to copy.
func (s Shard) isDumped() bool {
	return s.isOnDisk() || s.isInBucket() || strings.HasPrefix(s.Store, "postgres")
}

func (s Shard) isInBucket() bool { return strings.HasPrefix(s.Store, "s3") }

func (s Shard) isOnDisk() bool { return strings.HasPrefix(s.Store, "disk") }

// checkOutside returns an error if a backup would be inside the data folder, whose parts
// the runbook empties and moves.
func checkOutside(into place, data string) error {
	if _, isLocal := into.vault.(fileSystem); !isLocal {
		return nil
	}
	outer, err := os.Stat(data)
	if err != nil {
		return err
	}
	dir, err := filepath.Abs(into.path)
	for ; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if found, missing := os.Stat(dir); missing == nil && os.SameFile(found, outer) {
			return fmt.Errorf("%s is inside the data folder, and would be lost with it: name another place", into)
		}
	}
	return err
}

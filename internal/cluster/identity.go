package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/cluster/datadir"
	"github.com/ferrybook/mayfly/internal/cluster/instance"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// recallCluster finds out which cluster the folder belongs to, if it says, and
// checks that the shards' stores belong there too.
func (m *machine) recallCluster(ctx context.Context) error {
	card, err := datadir.ReadCard(m.Data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	m.cluster, m.lineage, m.left = cmp.Or(card.Cluster, m.ClusterID), card.Lineage, card.Left
	if len(card.Lineage) > 0 {
		m.confirmed = card.ShardHosts
	}
	if m.ClusterID != "" && m.ClusterID != m.cluster {
		return fmt.Errorf("--cluster-id: %s belongs to cluster %s", m.Data, m.cluster)
	}
	if err := m.checkStamps(ctx); err != nil {
		return err
	}
	return m.checkOutside(ctx, card.Cluster != "" && card.Path != m.Data)
}

// checkOutside refuses to start on an outside store on which the cluster is already
// running. A folder that has been restored, copied or moved is also refused the store that
// the cluster last ran on, which it would take from the original. One shard of each store
// is enough to try.
func (m *machine) checkOutside(ctx context.Context, copied bool) error {
	tried := map[string]bool{}
	checks, ctx := errgroup.WithContext(ctx)
	for _, s := range m.ownShards() {
		cfg := m.configureShard(s)
		if m.cluster == "" || cfg.Dir != "" || tried[cfg.URL] {
			continue
		}
		tried[cfg.URL] = true
		checks.Go(func() error {
			err := shard.CheckLease(ctx, cfg, copied && m.ClusterID == "")
			if errors.Is(err, shard.ErrOriginal) {
				err = fmt.Errorf("%w, while %s has been restored, copied or moved. A trial needs a copy of the store. To take the store over for good, give --cluster-id %s once", err, m.Data, m.cluster)
			}
			if err != nil {
				return fmt.Errorf("the --store of %s: %w", s.ID(), err)
			}
			return nil
		})
	}
	return checks.Wait()
}

// holder names the lock on the data folder: the kernel that keeps it, and the folder's
// inode. Whoever had that name before has ended, so a restart need not wait for it.
func (m *machine) holder() string {
	kernel, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var dir syscall.Stat_t
	syscall.Stat(m.Data, &dir) // a folder that is missing has held no lease
	return fmt.Sprintf("%s/%s/%d/%d", m.self, bytes.TrimSpace(kernel), dir.Dev, dir.Ino)
}

// checkStamps refuses stores that are not those of this machine's shards. Each
// shard checks its own again when it starts, but by then others would be running.
func (m *machine) checkStamps(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	own := map[string]bool{} // the folders and URLs that have been checked
	for _, s := range m.ownShards() {
		cfg := m.configureShard(s)
		place := cmp.Or(cfg.Dir, cfg.URL)
		if own[place] {
			continue
		}
		own[place] = true
		if err := m.checkStamp(ctx, cfg); err != nil {
			return fmt.Errorf("%s: %w", cmp.Or(cfg.Dir, "the --store of "+s.ID()), err)
		}
	}
	return m.checkNoDiskIsLeft()
}

// checkNoDiskIsLeft returns an error if a shard's folder would go unused, which means
// that the shape is wrong.
func (m *machine) checkNoDiskIsLeft() error {
	own := map[string]bool{}
	for _, s := range m.ownShards() {
		own[m.configureShard(s).Dir] = true
	}
	dirs, _ := filepath.Glob(filepath.Join(m.Data, string(topology.Store)+"-*"))
	for _, dir := range dirs {
		if own[dir] || !topology.IsID(topology.Store, filepath.Base(dir)) {
			continue
		}
		found, err := stamp.ReadFolder(dir)
		if err != nil {
			return fmt.Errorf("%s: %w", dir, err)
		}
		if found != (stamp.Stamp{}) {
			return fmt.Errorf("%s is %v, and this machine would not run it: check --shards, --store or --machine", dir, found)
		}
	}
	return nil
}

func (m *machine) checkStamp(ctx context.Context, cfg shard.Config) error {
	found, wanted, err := shard.Inspect(ctx, cfg)
	switch {
	case cfg.Dir != "" && err != nil && !errors.Is(err, stamp.ErrOlder):
		return nil // a broken disk stops its own shard, and not the machine
	case err != nil || found.Stamp == stamp.Stamp{}:
		return err
	case m.cluster == "" && len(m.topology.Machines) == 1:
		return fmt.Errorf("it is %v, and %s has no %s to say that it is that cluster's folder. If the cluster is stopped and this is meant, give --cluster-id %s and the flags that it ran with",
			found.Stamp, m.Data, datadir.CardFile, found.Cluster)
	case m.cluster == "": // the other machines will say
		m.stamped = true
		wanted.Cluster = found.Cluster
	}
	if err := wanted.Admit(found.Stamp); err != nil || cfg.Dir == "" {
		return err
	}
	return shard.CheckFolder(cfg)
}

// identifyTable finds the boot of the DynamoDB table that this machine's keepers
// vouch for. A function may go to a table directly, by a URL of its own.
func (m *machine) identifyTable(ctx context.Context) error {
	if len(m.Stores) > 1 || storeKind(m.storeURL(0)) != "dynamodb" {
		return nil
	}
	found, _, err := shard.Inspect(ctx, shard.Config{URL: m.storeURL(0)})
	m.table = found.Boot
	return err
}

// newMember returns this machine's part in agreeing on the cluster and its instance.
func (m *machine) newMember(control *httpjson.Client) *instance.Member {
	return instance.New(instance.Config{
		Self: m.self, Topology: m.topology, Control: control, Unconfirmed: m.hasNewShards(),
		Admit: func(ctx context.Context, instance string) error { return m.checkFolderPast(ctx, control, instance) },
		State: instance.State{Cluster: m.cluster, Stamped: m.stamped, NodesPerWorker: m.NodesPerWorker},
		Remember: func(ctx context.Context, cluster string) error {
			m.cluster = cluster
			if err := m.checkStamps(ctx); err != nil {
				return err
			}
			return m.writeWaitingCard()
		},
	})
}

// hasNewShards reports whether the cluster file gives this machine a shard that it has not run.
func (m *machine) hasNewShards() bool {
	return slices.ContainsFunc(m.topology.ShardsOn(m.self), func(n int) bool { return n >= len(m.confirmed) || m.confirmed[n] != m.self })
}

// writeWaitingCard writes the card of a machine that is in no instance. The seeds may yet
// refuse its cluster file, so the card keeps the shards that it had.
func (m *machine) writeWaitingCard() error {
	card := m.card()
	if !card.Alone {
		last, err := datadir.ReadCard(m.Data)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		card.ShardHosts, card.Stores = last.ShardHosts, last.Stores
	}
	return m.folder.WriteCard(card)
}

// join waits until the machine is in an instance of its cluster. Meanwhile the log
// and the admin port say what it is waiting for.
func (m *machine) join(ctx context.Context, member *instance.Member, control *httpjson.Client) error {
	const (
		complainAfter = 3 * time.Second
		complainEvery = 30 * time.Second
	)
	// The card may be a copy of another machine's, or name an instance that has ended.
	m.instance = ""
	if m.cluster != "" {
		if err := m.writeWaitingCard(); err != nil {
			return err
		}
	}

	var cause atomic.Value
	explain := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		detail := "this machine has not joined its cluster"
		if httpjson.Authorized(m.links.admin, r) {
			detail += ": " + cause.Load().(string)
		}
		httpjson.Refuse(w, http.StatusServiceUnavailable, "not_joined", detail)
	})
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	complain := time.Now().Add(complainAfter)
	state, err := member.Join(ctx, func(why error) {
		if earlier := cause.Swap(why.Error()); earlier == nil {
			serving.Go(func() { httpjson.ServeUnguarded(ctx, m.admin.bind, m.links.admin, explain) })
		}
		if time.Now().After(complain) {
			slog.Warn("this machine has not joined its cluster, and runs nothing", "cause", why)
			complain = time.Now().Add(complainEvery)
		}
	})
	if err != nil {
		return err
	}
	m.instance, m.links.control.Instance = state.Instance, state.Instance
	if err := m.extendLineage(ctx, control); err != nil {
		return err
	}
	return stamp.BeginUse(m.Data, m.instance)
}

func (m *machine) ownShards() []topology.Server {
	return slices.DeleteFunc(m.topology.On(m.self), func(s topology.Server) bool { return s.Kind != topology.Store })
}

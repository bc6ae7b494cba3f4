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

	"github.com/ferrybook/mayfly/internal/cloud/shard"
	"github.com/ferrybook/mayfly/internal/cluster/instance"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/folder"
	"github.com/ferrybook/mayfly/internal/link/httplink"
	"github.com/ferrybook/mayfly/internal/stamp"
)

// recallCluster finds out which cluster the folder belongs to, if it says, and
// checks that the shards' stores belong there too.
func (m *machine) recallCluster(ctx context.Context) error {
	card, err := folder.ReadCard(m.Data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	m.cluster, m.lineage = cmp.Or(card.Cluster, m.ClusterID), card.Lineage
	if m.ClusterID != "" && m.ClusterID != m.cluster {
		return fmt.Errorf("--cluster-id: %s belongs to cluster %s", m.Data, m.cluster)
	}
	if err := m.checkStamps(ctx); err != nil {
		return err
	}
	return m.checkLease(ctx)
}

// checkLease refuses to start on an outside store on which the cluster is already
// running. One shard is enough to try: each looks again when it starts.
func (m *machine) checkLease(ctx context.Context) error {
	if m.cluster == "" {
		return nil
	}
	for _, s := range m.ownShards() {
		if storeKind(m.storeURL(s.Number)) == "disk" {
			continue
		}
		if err := shard.CheckLease(ctx, m.configureShard(s)); err != nil {
			return fmt.Errorf("the --store of %s: %w", s.ID(), err)
		}
		break
	}
	return nil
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

	// A shard's folder that would go unused means that the shape is wrong.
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
			found.Stamp, m.Data, folder.CardFile, found.Cluster)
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
func (m *machine) newMember(control *httplink.Client) *instance.Member {
	return instance.New(instance.Config{
		Self: m.self, Topology: m.topology, Control: control,
		State: instance.State{Cluster: m.cluster, Stamped: m.stamped, NodesPerWorker: m.NodesPerWorker},
		Remember: func(ctx context.Context, cluster string) error {
			m.cluster = cluster
			if err := m.checkStamps(ctx); err != nil {
				return err
			}
			return m.folder.WriteCard(m.card())
		},
	})
}

// join waits until the machine is in an instance of its cluster. Meanwhile the log
// and the admin port say what it is waiting for.
func (m *machine) join(ctx context.Context, member *instance.Member, control *httplink.Client) error {
	const (
		complainAfter = 3 * time.Second
		complainEvery = 30 * time.Second
	)
	// The card may be a copy of another machine's, or name an instance that has ended.
	m.instance = ""
	if m.cluster != "" {
		if err := m.folder.WriteCard(m.card()); err != nil {
			return err
		}
	}

	var cause atomic.Value
	explain := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		detail := "this machine has not joined its cluster"
		if httplink.Authorized(m.links.admin, r) {
			detail += ": " + cause.Load().(string)
		}
		httplink.Refuse(w, http.StatusServiceUnavailable, "not_joined", detail)
	})
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	complain := time.Now().Add(complainAfter)
	state, err := member.Join(ctx, func(why error) {
		if earlier := cause.Swap(why.Error()); earlier == nil {
			serving.Go(func() { httplink.ServeUnguarded(ctx, m.admin.bind, m.links.admin, explain) })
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
	return m.extendLineage(ctx, control)
}

// maxLineage bounds the card. A shard from before so many stops of the whole cluster
// is refused, and must be emptied.
const maxLineage = 1000

// extendLineage adds the machine's instance to those that its shards may have been in.
// The card has it before any shard starts. A new or restored folder has no past to
// judge by, and takes over that of its shards. It takes the seeds' too, since its
// shards' real disks may be mounted only later.
func (m *machine) extendLineage(ctx context.Context, control *httplink.Client) error {
	lineage := slices.Clone(m.lineage)
	add := func(instance string) {
		if instance != "" && !slices.Contains(lineage, instance) {
			lineage = append(lineage, instance)
		}
	}
	if len(lineage) == 0 {
		for _, instance := range m.seedsLineage(ctx, control) {
			add(instance)
		}
		for _, s := range m.ownShards() {
			last, err := shard.LastInstance(ctx, m.configureShard(s))
			if err != nil {
				return fmt.Errorf("%s: %w", s.ID(), err)
			}
			add(last)
		}
	}
	add(m.instance)
	m.lineage = lineage[max(0, len(lineage)-maxLineage):]
	return nil
}

const lineagePath = "/v1/lineage"

// serveLineage answers with the lineage in a data folder's card.
func serveLineage(dir string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		card, _ := folder.ReadCard(dir) // a new folder has none
		httplink.Answer(w, card.Lineage)
	}
}

// seedsLineage returns the instances in the lineages of the seeds that answer.
func (m *machine) seedsLineage(ctx context.Context, control *httplink.Client) []string {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	seeds := m.topology.Seeds()
	lineages := make([][]string, len(seeds))
	var asking sync.WaitGroup
	for i, seed := range seeds {
		if seed.Host != m.self {
			asking.Go(func() { control.Get(ctx, seed.Control, lineagePath, &lineages[i]) })
		}
	}
	asking.Wait()
	return slices.Concat(lineages...)
}

func (m *machine) ownShards() []topology.Server {
	return slices.DeleteFunc(m.topology.On(m.self), func(s topology.Server) bool { return s.Kind != topology.Store })
}

package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/cluster/datadir"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/internal/shard/stamp"
)

// A plain copy of a cluster has the original's ID, so only their pasts tell their disks
// apart. Each data folder lists the instances that it has been in, and its shards refuse
// any disk that has run elsewhere. The seeds' lists do the same for a whole folder.

const (
	// maxLineage bounds the card. A shard from before so many stops of the whole cluster
	// is refused, and must be emptied.
	maxLineage = 1000
	// leavingSlack allows for a machine's processes noting their use at different moments.
	leavingSlack = 2 * stamp.NoteEvery
)

// extendLineage adds the machine's instance to those that its shards may have been in,
// and notes when it left the others. The card has all that before any shard starts.
//
// A new or restored folder takes over the seeds' past, since its shards' real disks may
// be mounted only later. It takes over that of an outside store too, which checkOutside
// has let through, but that of a disk only with --cluster-id.
func (m *machine) extendLineage(ctx context.Context, control *httpjson.Client) error {
	lineage := slices.Clone(m.lineage)
	add := func(instance string) {
		if instance != "" && !slices.Contains(lineage, instance) {
			lineage = append(lineage, instance)
		}
	}
	isNew := len(lineage) == 0
	if isNew && len(m.ownShards()) > 0 {
		for _, p := range m.clustersPast(ctx, control) {
			for _, instance := range p.Lineage {
				add(instance)
			}
		}
	}
	own := stamp.LastUse(m.Data)
	latest := map[string]int64{own.Instance: own.Latest}
	for _, s := range m.ownShards() {
		cfg := m.configureShard(s)
		last, err := m.lastUse(ctx, cfg, isNew)
		if err != nil {
			return fmt.Errorf("%s: %w", s.ID(), err)
		}
		latest[last.Instance] = max(latest[last.Instance], last.Latest)
		if isNew && (cfg.Dir == "" || m.ClusterID != "") {
			add(last.Instance)
		}
	}
	add(m.instance)
	m.lineage = lineage[max(0, len(lineage)-maxLineage):]
	m.left = leavingTimes(m.lineage, m.instance, m.left, latest)
	return nil
}

// lastUse returns the last use of a shard. A folder that has a past can do without
// that of an outside store, and must not be stopped by its outage.
func (m *machine) lastUse(ctx context.Context, cfg shard.Config, needed bool) (stamp.Use, error) {
	if needed {
		return shard.LastUse(ctx, cfg)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	last, _ := shard.LastUse(ctx, cfg)
	return last, nil
}

// leavingTimes returns when a machine left each instance but the present one. It keeps
// the times that are known. Otherwise it takes the latest use that the machine has found
// of that instance, or failing that the present.
func leavingTimes(lineage []string, present string, known, latest map[string]int64) map[string]int64 {
	left := map[string]int64{}
	for _, instance := range lineage {
		switch {
		case instance == present:
		case known[instance] > 0:
			left[instance] = known[instance]
		case latest[instance] > 0:
			left[instance] = latest[instance] + leavingSlack.Milliseconds()
		default:
			left[instance] = time.Now().Add(leavingSlack).UnixMilli()
		}
	}
	return left
}

const pastPath = "/v1/past"

// A past is what a machine tells the others of its card.
type past struct {
	Cluster    string   `json:"cluster"`
	Lineage    []string `json:"lineage"`
	ShardHosts []string `json:"shard_hosts"`
}

func servePast(dir string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		card, _ := datadir.ReadCard(dir) // a new folder has none
		httpjson.Answer(w, past{card.Cluster, card.Lineage, card.ShardHosts})
	}
}

// clustersPast returns the pasts of the seeds in this machine's cluster. If they are all
// new too, it asks the other machines.
func (m *machine) clustersPast(ctx context.Context, control *httpjson.Client) []past {
	isForeign := func(p past) bool { return p.Cluster != m.cluster }
	isOld := func(p past) bool { return p.Lineage[0] != m.instance }
	pasts := slices.DeleteFunc(m.askSeeds(ctx, control), isForeign)
	if slices.ContainsFunc(pasts, isOld) {
		return pasts
	}
	others := slices.DeleteFunc(slices.Clone(m.topology.Machines), func(other topology.Machine) bool {
		return other.Host == m.self || other.Shards+other.Keepers == 0
	})
	return slices.DeleteFunc(askPasts(ctx, control, others), isForeign)
}

func (m *machine) askSeeds(ctx context.Context, control *httpjson.Client) []past {
	return askPasts(ctx, control, m.otherSeeds())
}

// askPasts returns the pasts of those of the machines that answer, and have one.
func askPasts(ctx context.Context, control *httpjson.Client, machines []topology.Machine) []past {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	pasts := make([]past, len(machines))
	var asking sync.WaitGroup
	for i, other := range machines {
		asking.Go(func() { control.Get(ctx, other.Control, pastPath, &pasts[i]) })
	}
	asking.Wait()
	return slices.DeleteFunc(pasts, func(p past) bool { return len(p.Lineage) == 0 })
}

func (m *machine) otherSeeds() []topology.Machine {
	return slices.DeleteFunc(m.topology.Seeds(), func(seed topology.Machine) bool { return seed.Host == m.self })
}

// isSeedMajority reports whether so many seeds are a majority.
func (m *machine) isSeedMajority(n int) bool { return n > len(m.topology.Seeds())/2 }

// settle notes the machine's instance in its folder, once every seed has that in its
// lineage. From then on, a majority of the seeds that lacks it is not this folder's cluster.
func (m *machine) settle(ctx context.Context, control *httpjson.Client) error {
	others := len(m.otherSeeds())
	for wait := 100 * time.Millisecond; others > 0; wait = min(2*wait, 5*time.Second) {
		pasts := m.askSeeds(ctx, control)
		lacksIt := func(p past) bool { return !slices.Contains(p.Lineage, m.instance) }
		if len(pasts) == others && !slices.ContainsFunc(pasts, lacksIt) {
			return m.folder.MarkSettled(m.instance)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(wait):
		}
	}
	return nil
}

var errForeignFolder = errors.New("this machine's data folder was last used by another copy of the cluster, whose history is not that of most of the seeds")

// checkFolderPast returns an error if the whole data folder has run in another copy of
// the cluster. Instance is the one that the machine is about to join.
func (m *machine) checkFolderPast(ctx context.Context, control *httpjson.Client, instance string) error {
	settled := m.folder.Settled()
	if settled == "" || settled == instance {
		return nil
	}
	pasts := m.askSeeds(ctx, control)
	strangers := slices.DeleteFunc(pasts, func(p past) bool { return p.Cluster != m.cluster || slices.Contains(p.Lineage, settled) })
	if m.isSeedMajority(len(strangers)) {
		return errForeignFolder
	}
	return nil
}

// seedsAgreeOnShards reports whether a majority of the seeds has taken up the shards
// as this machine's cluster file lists them.
func (m *machine) seedsAgreeOnShards(ctx context.Context) bool {
	control, err := httpjson.NewClient(m.links.control)
	if err != nil {
		return false
	}
	defer control.Close()
	hosts := m.topology.Hosts(topology.Store)
	agreeing := slices.DeleteFunc(m.askSeeds(ctx, control), func(p past) bool { return !slices.Equal(p.ShardHosts, hosts) })
	return m.isSeedMajority(len(agreeing))
}

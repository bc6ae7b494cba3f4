package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/cluster/admin"
	"github.com/ferrybook/mayfly/internal/cluster/datadir"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
	"github.com/ferrybook/mayfly/store/diskstore"
)

// Groups know their shards by number, and the numbers follow from the order of the cluster
// file. So a file may neither drop a shard that has records, nor give its number to another shard.

const (
	keepTheOrder = "keep the machines with shards in their order and at their counts. If one is gone for good, put a new one in its place"
	// askPatience is how long other machines have to say what they know of a change.
	askPatience = 3 * time.Second
)

// checkNoRecordIsLeft refuses such a change to a running cluster. A shard may go to a machine that had
// none, which replaces its own, or to one that already runs it, which mends a mistake in this file.
func (r *running) checkNoRecordIsLeft(ctx context.Context, next topology.Topology) error {
	was, now := r.topology.Hosts(topology.Store), next.Hosts(topology.Store)
	var left []int
	for n, host := range was {
		if n >= len(now) || now[n] != host && slices.Contains(was, now[n]) && !runsShard(ctx, r.api.Control, next, now[n], n) {
			left = append(left, n)
		}
	}
	if left == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	entries, err := r.api.Entries(ctx)
	if err != nil {
		return fmt.Errorf("it drops or moves %s, and the catalog does not say whether that has records", topology.ID(topology.Store, left[0]))
	}
	return checkUnused(entries, was, left...)
}

// checkShardList refuses such a change since the machine last ran. Stopped machines may all have new
// names, so a shard counts as moved only if it still runs where it did. One whose disk is here is
// checkNoDiskIsLeft's.
func (m *machine) checkShardList(ctx context.Context) error {
	last, err := datadir.ReadCard(m.Data)
	if err != nil || m.File == "" {
		return nil // a new folder, or checkCard's case
	}
	control, err := httpjson.NewFleetClient(m.links.control)
	if err != nil {
		return err
	}
	defer control.Close()
	var dropped []int
	now := m.topology.Hosts(topology.Store)
	for n, host := range last.ShardHosts {
		if n >= len(now) {
			dropped = append(dropped, n)
		} else if now[n] != host && runsShard(ctx, control, m.topology, host, n) {
			return fmt.Errorf("%s gives %s to %s, and it is running on %s: %s", m.File, topology.ID(topology.Store, n), now[n], host, keepTheOrder)
		}
	}
	if dropped == nil {
		return nil
	}
	if err := checkUnused(m.recallEntries(ctx, control), last.ShardHosts, dropped...); err != nil {
		return fmt.Errorf("%s: %w", m.File, err)
	}
	return nil
}

// recallEntries returns the list of groups before anything runs here: from a running seed, or else
// from the copy on a shard of this machine. With neither it has none, and `mayfly status` must tell.
func (m *machine) recallEntries(ctx context.Context, control *httpjson.Client) (entries []catalog.Entry) {
	for _, seed := range m.topology.Seeds() {
		if askBriefly(ctx, control, seed, catalog.GroupsPath+"?since=0", &entries) {
			return entries
		}
	}
	read := func(st store.Store) { entries, _ = catalog.ReadCopy(ctx, st) }
	for _, s := range m.ownShards() { // one that cannot be read stops only its own shard
		if cfg := m.configureShard(s); cfg.Dir != "" {
			diskstore.View(cfg.Dir, read)
		} else if !m.stamped {
			break // to open it would stamp it
		} else if st, err := shard.Open(ctx, cfg); err == nil {
			read(st)
			st.Close()
		}
		if entries != nil {
			break
		}
	}
	return entries
}

// runsShard reports whether a machine says that it runs a shard.
func runsShard(ctx context.Context, control *httpjson.Client, t topology.Topology, host string, number int) bool {
	var running admin.Processes
	machine, listed := t.Machine(host)
	return listed && askBriefly(ctx, control, machine, "/v1/processes", &running) &&
		slices.ContainsFunc(running.Processes, func(p admin.Process) bool { return p.ID == topology.ID(topology.Store, number) })
}

func askBriefly(ctx context.Context, control *httpjson.Client, m topology.Machine, path string, answer any) bool {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	return control.Get(ctx, m.Control, path, answer) == nil
}

// checkUnused returns an error if any of some shards has a record. hosts are the shards' machines.
func checkUnused(entries []catalog.Entry, hosts []string, shards ...int) error {
	wanted := slices.DeleteFunc(slices.Clone(entries), func(e catalog.Entry) bool { return e.Stage > catalog.Live })
	groups := append(catalog.WithRecords(wanted), group.Catalog)
	for _, n := range shards {
		for _, g := range groups {
			if slices.Contains(g.Shards, n) {
				return fmt.Errorf("it drops or moves %s, which is on %s and has records, such as one of %s: %s", topology.ID(topology.Store, n), hosts[n], g.Name, keepTheOrder)
			}
		}
	}
	return nil
}

package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/httpjson"
	"github.com/ferrybook/mayfly/internal/base/rollcall"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	keeperserver "github.com/ferrybook/mayfly/internal/keeper/server"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/shard"
	"github.com/ferrybook/mayfly/store"
)

// A node votes as soon as its log is sound, and does not read its tables. Only the shard knows
// whether its disk holds those. Whoever sees every node well may take another disk away, so what
// operators are shown joins the shards' word to the keepers'. That word does not start afresh with
// each worker, as a node's would. No node acts on any of this, and a keeper only wakes damaged sleepers.

// doubts are what the shards cannot vouch for.
type doubts struct {
	unchecked, damaged map[shardPartition]bool
	silent             []string
	boots              map[string]store.Boot // of the others; 0 on an outside store
}

type shardPartition struct{ shard, partition string }

func placeOf(g group.Group, n group.Node) shardPartition {
	return shardPartition{topology.ID(topology.Store, g.Shard(n)), g.Partition(n)}
}

func (s *Server) askDoubts(ctx context.Context, roll *rollcall.Roll) doubts {
	replies, silent := askAll(ctx, roll, s.servers(topology.Store), call[shard.Doubts](s.Control, http.MethodGet, shard.DoubtsPath, nil))
	d := doubts{map[shardPartition]bool{}, map[shardPartition]bool{}, silent, map[string]store.Boot{}}
	for _, r := range replies {
		d.boots[r.from] = r.value.Boot
		for _, partition := range r.value.Unchecked {
			d.unchecked[shardPartition{r.from, partition}] = true
		}
		for _, partition := range r.value.Damaged {
			d.damaged[shardPartition{r.from, partition}] = true
		}
	}
	return d
}

// DamagedPath is where ServeDamaged is called, on the port between machines.
const DamagedPath = keeperserver.DamagedPath

// ServeDamaged answers a keeper with the groups that have a damaged record, in order.
func (s *Server) ServeDamaged(w http.ResponseWriter, r *http.Request) {
	ids := []group.ID{}
	for at := range s.askDoubts(r.Context(), s.roll).damaged {
		ids = append(ids, group.IDOfPartition(at.partition))
	}
	slices.Sort(ids)
	httpjson.Answer(w, slices.Compact(ids))
}

// isUnproven reports whether a node's disk may lack some of its record.
func (d doubts) isUnproven(g group.Group, n group.Node) bool {
	at := placeOf(g, n)
	return d.damaged[at] || d.unchecked[at] || slices.Contains(d.silent, at.shard)
}

// doubtsSoon starts to ask. Like askShards, it hardly waits.
func (s *Server) doubtsSoon(ctx context.Context) <-chan doubts {
	asked := make(chan doubts, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, catalogPatience)
		defer cancel()
		asked <- s.askDoubts(ctx, s.roll)
	}()
	return asked
}

// mark shows the doubts on a route's nodes. A leader keeps its role, since callers look for that.
func (d doubts) mark(r Route) {
	for i := range r.Nodes {
		n, trouble := &r.Nodes[i], ""
		switch at := (shardPartition{n.StoreShard, n.partition}); {
		case d.damaged[at]:
			trouble = at.shard + " has lost part of its record, which is not yet repaired"
		case d.unchecked[at]:
			trouble = at.shard + " has yet to read its record through since it started or found damage"
		default:
			continue
		}
		n.Trouble = cmp.Or(n.Trouble, trouble)
		if n.Role != Absent && n.Role != Asleep && n.Role != string(mail.Leader) {
			n.Role = string(mail.Recovering)
		}
	}
}

// unproven counts the nodes whose disks may lack some of their records.
type unproven struct{ ofRoutes, ofCatalog int }

func (s *Server) gatherUnproven(ctx context.Context) (u unproven) {
	d := s.askDoubts(ctx, s.roll)
	if len(d.unchecked)+len(d.damaged)+len(d.silent) == 0 {
		return u
	}
	count := func(groups ...group.Group) (nodes int) {
		for _, g := range groups {
			for _, n := range g.Nodes() {
				if d.isUnproven(g, n) {
					nodes++
				}
			}
		}
		return nodes
	}
	// Other partitions do not count: nobody mends what a deleted route has left.
	list := s.cluster.Load().catalog
	listing, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	stale := list.Refresh(listing) != nil
	if u.ofCatalog = count(list.Group()); len(d.unchecked)+len(d.damaged) > 0 {
		u.ofRoutes = count(list.Known(catalog.Live)...)
	} else { // a shard may be silent for long, and then a group's shards say all
		for c, groups := range list.Listed().Cohorts(catalog.Live) {
			u.ofRoutes += groups * count(group.Group{Shards: c.Shards()})
		}
	}
	if stale {
		u.ofRoutes = max(u.ofRoutes, 1)
	}
	return u
}

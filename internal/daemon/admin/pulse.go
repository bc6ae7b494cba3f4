package admin

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/ferrybook/mayfly/internal/daemon/admin/live"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
)

// gatherPulse boils the other views down to what the live page draws.
func (s *Server) gatherPulse(ctx context.Context) live.Pulse {
	p := live.Pulse{
		At: time.Now().UnixMilli(), StandIn: len(s.servers(topology.Launcher)) > 0, Demo: s.Gateway.Demo, Sleepy: s.sleepy.Load(),
		Routes: []live.Route{}, Gateways: map[string]map[string][]live.Bucket{},
	}
	var (
		wg     sync.WaitGroup
		silent []string
		disks  map[string][]live.Disk
	)
	wg.Go(func() { disks = s.disks(ctx) })
	wg.Go(func() {
		if err := s.Ready(context.WithoutCancel(ctx)); err != nil {
			p.Unready = err.Error()
		}
	})
	wg.Go(func() {
		routes, _ := s.routes.get(context.WithoutCancel(ctx))
		c := routes.Counts
		p.Total, p.Down, p.Asleep, p.Troubled = c.Routes, c.Routes-c.Serving, c.Asleep, c.Troubled
		p.StreamsDown = len(routes.StreamGroups) - countServing(routes.StreamGroups)
		p.Trouble, p.Moving, p.Notes = routes.Trouble, routes.Moves.Moving, slices.Concat(routes.ShardTroubles, routes.notes())
		for _, r := range routes.Head(live.MostRoutes).Routes {
			p.Routes = append(p.Routes, glance(r))
		}
	})
	wg.Go(func() {
		totals, _ := s.totals.get(context.WithoutCancel(ctx))
		silent = totals.Unreachable
		p.Workers, p.Counters = totals.Kinds[KindWorker].Processes, totals.Counters
	})
	gateways, _ := askAll(ctx, s.roll, s.servers(topology.Gateway), s.scrape)
	for _, g := range gateways {
		p.Gateways[g.from] = durations(g.value["mayfly_gateway_request_duration_seconds"])
	}
	wg.Wait()
	for _, m := range s.Topology().List.Machines {
		if !m.Gone {
			p.Machines = append(p.Machines, live.Machine{Host: m.Host, Zone: m.Zone, State: stateOf(m, silent), Disks: disks[m.Host]})
		}
	}
	return p
}

// disks returns each machine's shards.
func (s *Server) disks(ctx context.Context) map[string][]live.Disk {
	counters, records, disks := s.shardCounters(ctx, s.roll), s.records(), map[string][]live.Disk{}
	for n, shard := range s.Topology().List.Shards() {
		if c, answers := counters[n]; !shard.Gone {
			disk := live.Disk{ID: topology.ID(topology.Store, n), Records: records[n], Free: c.FreeBytes, Silent: !answers, Draining: shard.Draining}
			disks[shard.Host] = append(disks[shard.Host], disk)
		}
	}
	return disks
}

func glance(r Route) live.Route {
	g := live.Route{Name: r.Route, Serving: r.Serving, Trouble: r.troubleLine()}
	for _, n := range r.Nodes {
		if g.Commit = max(g.Commit, n.Commit); n.Overdue {
			g.Roles += "o"
		} else {
			g.Roles += n.Role[:min(1, len(n.Role))]
		}
	}
	return g
}

// durations returns a family's histograms by kind of call. No call takes
// over 10 s, which stands in for the last bound: JSON has no infinity.
func durations(family *dto.MetricFamily) map[string][]live.Bucket {
	byKind := map[string][]live.Bucket{}
	for _, m := range family.GetMetric() {
		i := slices.IndexFunc(m.Label, func(l *dto.LabelPair) bool { return l.GetName() == "kind" })
		if i < 0 {
			continue
		}
		kind := m.Label[i].GetValue()
		for _, b := range m.GetHistogram().GetBucket() {
			byKind[kind] = append(byKind[kind], live.Bucket{MS: math.Min(b.GetUpperBound(), 10) * 1000, Calls: b.GetCumulativeCount()})
		}
	}
	return byKind
}

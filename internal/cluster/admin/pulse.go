package admin

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/ferrybook/mayfly/internal/cluster/admin/live"
	"github.com/ferrybook/mayfly/internal/cluster/topology"
)

// gatherPulse boils the other views down to what the live page draws.
func (s *Server) gatherPulse(ctx context.Context) live.Pulse {
	p := live.Pulse{
		At: time.Now().UnixMilli(), StandIn: len(s.servers(topology.Launcher)) > 0,
		Routes: []live.Route{}, Gateways: map[string]map[string][]live.Bucket{},
	}
	var wg sync.WaitGroup
	wg.Go(func() {
		routes, _ := s.routes.get(context.WithoutCancel(ctx))
		p.Trouble = routes.Trouble
		for _, r := range routes.Routes {
			p.Routes = append(p.Routes, glance(r))
		}
	})
	wg.Go(func() {
		totals, _ := s.totals.get(context.WithoutCancel(ctx))
		p.Workers, p.Counters = totals.Kinds[KindWorker].Processes, totals.Counters
	})
	gateways, _ := askAll(ctx, s.roll, s.servers(topology.Gateway), s.scrape)
	for _, g := range gateways {
		p.Gateways[g.from] = durations(g.value["mayfly_gateway_request_duration_seconds"])
	}
	wg.Wait()
	return p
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

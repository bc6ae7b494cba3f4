package gateway

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"
)

// TrafficPath is where a gateway's control port answers with its [Gateway.Traffic].
const TrafficPath = "/v1/traffic"

const (
	// A route's calls are counted over the present period and the one before.
	usagePeriod = 10 * time.Second
	// reported is how many of its busiest routes a gateway reports, and of its slowest.
	reported = 50
)

// RouteTraffic sums up a route's writes and reads over the last 10 to 20 s.
type RouteTraffic struct {
	Route     string  `json:"route"`
	PerSecond float64 `json:"calls_per_second"`
	MeanMS    float64 `json:"mean_ms"`
	WorstMS   float64 `json:"worst_ms"`
}

// Busiest returns the n routes with the most calls. It reorders routes.
func Busiest(routes []RouteTraffic, n int) []RouteTraffic {
	return top(routes, n, func(r RouteTraffic) float64 { return r.PerSecond })
}

// Slowest returns the n routes whose calls take longest on average. It reorders routes.
func Slowest(routes []RouteTraffic, n int) []RouteTraffic {
	return top(routes, n, func(r RouteTraffic) float64 { return r.MeanMS })
}

func top(routes []RouteTraffic, n int, by func(RouteTraffic) float64) []RouteTraffic {
	slices.SortFunc(routes, func(a, b RouteTraffic) int {
		return cmp.Or(cmp.Compare(by(b), by(a)), strings.Compare(a.Route, b.Route))
	})
	return append([]RouteTraffic{}, routes[:min(n, len(routes))]...)
}

// Traffic returns the gateway's busiest routes and its slowest, once each.
func (g *Gateway) Traffic() []RouteTraffic {
	var all []RouteTraffic
	now := time.Since(g.began)
	for _, r := range g.routes.all() {
		if t := r.usage.sum(now); t.PerSecond > 0 {
			t.Route = r.Name
			all = append(all, t)
		}
	}
	busiest := Busiest(all, reported)
	return append(busiest, Slowest(all[len(busiest):], reported)...)
}

// usage is one route's recent calls. Its times are since the gateway began.
type usage struct {
	mu      sync.Mutex
	periods [2]tally
}

type tally struct {
	period, calls int64
	spent, worst  time.Duration
}

func (u *usage) add(now, took time.Duration) {
	period := int64(now / usagePeriod)
	u.mu.Lock()
	defer u.mu.Unlock()
	t := &u.periods[period&1]
	if t.period < period {
		*t = tally{period: period}
	}
	t.calls, t.spent, t.worst = t.calls+1, t.spent+took, max(t.worst, took)
}

func (u *usage) sum(now time.Duration) RouteTraffic {
	all := tally{period: max(int64(now/usagePeriod)-1, 0)}
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, t := range u.periods {
		if t.period >= all.period {
			all.calls, all.spent, all.worst = all.calls+t.calls, all.spent+t.spent, max(all.worst, t.worst)
		}
	}
	span, calls := max(now-time.Duration(all.period)*usagePeriod, time.Second), float64(all.calls)
	return RouteTraffic{PerSecond: calls / span.Seconds(), MeanMS: 1000 * all.spent.Seconds() / max(calls, 1), WorstMS: 1000 * all.worst.Seconds()}
}

package sim

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// TestSeeds has no zones. Here workers follow their shards' zones, under all the same faults and checks.
func TestSeedsWithZones(t *testing.T) {
	opt := options()
	opt.Zones = 3
	Sweep(t.Context(), Range{1, *seeds / 10}, runtime.GOMAXPROCS(0), opt, func(seed uint64, r Result) {
		if f := r.Failure; f != nil {
			t.Errorf("seed %d: %s", seed, verdict(f))
		}
	})
}

// Each of three zones has a keeper, six launchers and at most two of the route's shards.
func TestARouteOutlastsItsZone(t *testing.T) {
	const zones, launchers, seeds = 3, 18, 40
	late, longest := 0, time.Duration(0)
	for seed := range uint64(seeds) {
		w := newWorld(newDice(seed), plan{
			sizes: []int{5}, nodesPerWorker: 1, keepers: zones, scale: 1, retention: time.Hour, lifetime: 10 * time.Minute,
			coldStart: 200 * ms, storeDelay: delay.Latency{P50: 10 * ms, P99: 80 * ms}, mailDelay: ms,
		}, options())
		for len(w.launchers) < launchers {
			h := w.newHost("host%d", len(w.launchers))
			w.launchers = append(w.launchers, &process{w: w, name: h.name, host: h})
		}
		zoneOf, shardZones := map[*host]string{}, make([]string, len(w.shards))
		for i, j := range w.Perm(launchers) {
			zoneOf[w.launchers[j].host] = fmt.Sprint(i % zones)
		}
		for i, j := range w.Perm(len(w.shards)) {
			shardZones[j] = fmt.Sprint(i % zones)
			zoneOf[w.shards[j].host] = shardZones[j]
		}
		for i := range w.keepers {
			p := w.spawn(fmt.Sprintf("keeper%d", i+1), w.newHost("keeper%d", i+1))
			w.keepers[i], zoneOf[p.host] = p, fmt.Sprint(i)
			p.post(func() {
				opt := keeper.Options{
					Name: p.name, ColdStart: w.plan.coldStart, Retention: w.plan.retention, ShardZones: shardZones,
					Loop: p.loop, Shards: p, Multi: p, Platform: fakePlatform{p}, Mail: p, Listen: p.listen, Logger: p.log, Registry: w.registryOf(p),
				}
				k := keeper.Start(opt)
				p.deliver = k.Deliver
				for _, l := range w.launchers {
					k.AddLaunchers(keeper.Launcher{Name: l.name, Host: l.host.name, Zone: zoneOf[l.host]})
				}
				k.SetGroups([]group.Group{w.routes[0].Group})
			})
		}
		s := &service{w, t, w.routes[0]}
		s.r.opened++
		s.call(open, 2*recovery)
		w.runFor(2*time.Second+w.upto(time.Second), nil)

		var lost places
		zone := fmt.Sprint(w.IntN(zones))
		for _, h := range w.hosts {
			if zoneOf[h] == zone {
				lost |= h.place
			}
		}
		w.cuts = append(w.cuts, &cut{lost, ^lost}, &cut{^lost, lost})
		wait := s.keepCalling(hold, 30*time.Second, 2*recovery)
		if longest = max(longest, wait); wait > recovery {
			late++
		}
		if f := w.finish().Failure; f != nil {
			t.Fatalf("seed %d: %s", seed, verdict(f))
		}
	}
	t.Logf("the longest wait was %v", longest.Round(ms))
	if late > 0 {
		t.Errorf("a write waited over %v in %d seeds of %d", recovery, late, seeds)
	}
}

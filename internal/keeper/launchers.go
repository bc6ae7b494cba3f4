package keeper

import (
	"maps"
	"slices"

	"github.com/ferrybook/mayfly/internal/health"
)

// SetLaunchers has the keeper use these launchers and no others. It hears the workers of one that has left for as long as they last.
func (k *Keeper) SetLaunchers(launchers []Launcher) {
	f := &k.fleet
	k.AddLaunchers(launchers...)
	listed, hosts := map[string]Launcher{}, map[string]bool{}
	for _, l := range launchers {
		listed[l.Name], hosts[l.Host] = l, true
	}
	for _, name := range slices.Sorted(maps.Keys(f.byName)) {
		s := f.byName[name]
		if l, ok := listed[name]; ok {
			s.Launcher = l
		} else {
			if s.failing {
				f.failing--
			}
			s.Draining, s.left, s.failing = true, true, false
			delete(f.byName, name)
		}
		k.reconsider(s)
	}
	maps.DeleteFunc(f.hosts, func(host string, _ *hostState) bool { return !hosts[host] })
}

// SetShardZones replaces Options.ShardZones.
func (k *Keeper) SetShardZones(zones []string) { k.opt.ShardZones = zones }

// draining reports whether the worker's machine is about to leave. It then retires early.
func (w *worker) draining() bool { return w.launcher != nil && w.launcher.Draining }

// Survey has a keeper that has just started ask some launchers for their workers, so that a dead one is overdue by its first
// launch. After a power cut it would otherwise find that one only by a launch, which a route then waits for.
func (k *Keeper) Survey() {
	if len(k.fleet.hosts) > 1 {
		k.fleet.tried = k.loop.Now() - health.Tick
		k.loop.After(health.Doubt, k.tryLaunchers)
	}
}

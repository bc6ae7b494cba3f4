package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/daemon/topology"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// Pack has the catalog pack the routes onto workers as this machine's settings say. It does so once for each topology, since
// the default depends on the launchers. After an error, call it again.
func (s *Server) Pack(ctx context.Context) error {
	c := s.cluster.Load()
	c.packing.Lock()
	defer c.packing.Unlock()
	if c.packed {
		return nil
	}
	moved, err := c.catalog.RepackFunc(ctx, func(stored catalog.Packing) catalog.Packing { return s.Packing(c.Topology, stored) })
	if errors.Is(err, catalog.ErrFull) {
		if s.lacksLaunchers.Load() && c.refusals < launcherTries {
			c.refusals++ // they may only be starting, and routes can be created meanwhile
			return nil
		}
		slog.Error("the routes stay on their workers: raise --nodes-per-worker, or see --max-workers", "err", err)
		err = nil
	}
	if moved > 0 {
		slog.Warn("routes move to other workers, to suit --nodes-per-worker and the launchers", "routes", moved)
		s.catalogChanged()
	}
	if c.packed = err == nil; c.packed && s.Packed != nil {
		s.Packed()
	}
	return err
}

// launcherTries is how often Pack looks again, a second apart or more, for room that silent launchers may have.
const launcherTries = 30

// room returns how many workers the launchers that answer can run, beside the successors of some.
func (s *Server) room(ctx context.Context) int {
	launchers, capacity := s.askServers(ctx, newRoll(), topology.Launcher)[topology.Launcher], 0
	if len(launchers) == 0 {
		return math.MaxInt // functions do not say
	}
	s.lacksLaunchers.Store(false)
	for _, l := range launchers {
		if l.working {
			capacity += l.capacity
		} else {
			s.lacksLaunchers.Store(true)
		}
	}
	return capacity * group.MaxNodes / (group.MaxNodes + 1)
}

// places is [catalog.Config.Places]. Only launchers that answer count. Where those are not enough, a silent one is
// given the time to start. Sleepers need no places.
func (s *Server) places(ctx context.Context, wanted int) (int, error) {
	if isLone := s.Door == ""; isLone || s.sleepy.Load() {
		return 0, nil
	}
	for roll, began := s.roll, time.Now(); ; roll = newRoll() {
		silent, capacity := "", 0
		for _, l := range s.askServers(ctx, roll, topology.Launcher)[topology.Launcher] {
			switch {
			case l.Draining:
			case l.answered:
				capacity += l.capacity
			default:
				silent = l.Host
			}
		}
		if silent == "" || capacity >= wanted {
			return capacity, nil
		}
		if time.Since(began) > startGrace || !clock.Sleep(ctx, freshFor) {
			return 0, fmt.Errorf("the launchers that answer have no room for more routes, and one on %s is silent", silent)
		}
	}
}

// KeepPacked calls Pack until ctx is done.
func (s *Server) KeepPacked(ctx context.Context) {
	for clock.Sleep(ctx, time.Second) {
		s.Pack(ctx) // a catalog that does not answer is reported elsewhere
	}
}

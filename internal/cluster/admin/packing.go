package admin

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/catalog"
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
	stored, err := c.catalog.Packing(ctx)
	if err != nil {
		return err
	}
	moved, err := c.catalog.Repack(ctx, s.Packing(c.Topology, stored))
	if errors.Is(err, catalog.ErrFull) {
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

// KeepPacked calls Pack until ctx is done.
func (s *Server) KeepPacked(ctx context.Context) {
	for clock.Sleep(ctx, time.Second) {
		s.Pack(ctx) // a catalog that does not answer is reported elsewhere
	}
}

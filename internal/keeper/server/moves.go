package server

import (
	"context"
	"log/slog"

	"github.com/ferrybook/mayfly/internal/catalog"
)

// A keeper that hears of a move ends the old workers at once. If the catalog then stopped, the gateways
// and the other keepers would go by copies that still name the old crew, and the route would be down for as
// long as the catalog was. So each keeper gives the copies the moves that it acts on, with no further word from the catalog.

// noteMoves is told of each list that the core is given.
func (j *catalogJobs) noteMoves(entries []catalog.Entry) {
	var moved catalog.Revision
	for _, e := range entries {
		if e.Moves > 0 {
			moved = max(moved, e.Revision)
		}
	}
	j.moved.Store(uint64(moved))
	j.spreadNow.send()
}

// spreadMoves goes on trying until every shard has them.
func (j *catalogJobs) spreadMoves(ctx context.Context) error {
	moved := j.moved.Load()
	if moved == j.spread.Load() {
		return nil
	}
	if err := j.copies.Spread(ctx, j.catalog); err != nil {
		slog.Debug("a shard's copy of the catalog may lack a move", "err", err)
		return nil // a shard that is down is reported elsewhere
	}
	j.spread.Store(moved)
	return nil
}

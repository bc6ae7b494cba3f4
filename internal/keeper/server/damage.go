package server

import (
	"context"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/keeper"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// DamagedPath is where a machine's `up` tells its keepers the groups of whose records a shard has lost some part.
const DamagedPath = "/v1/damaged"

// watchDamage passes those on to a keeper that has sleepers, until ctx is done.
func (p *process) watchDamage(ctx context.Context, cfg Config) {
	ask := func() {
		var damaged []group.ID
		if cfg.askUp(ctx, DamagedPath, &damaged) == nil {
			p.runner.Post(func() { p.keeper.Mend(damaged) })
		}
	}
	for clock.Sleep(ctx, keeper.MendEvery) {
		p.runner.Post(func() {
			if p.keeper.Staffs(group.DynamicCrews) {
				go ask()
			}
		})
	}
}

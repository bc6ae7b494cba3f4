package instance

import (
	"context"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/daemon/circle"
	"github.com/ferrybook/mayfly/internal/rollback"
)

// After a power cut no shard serves until every machine that is up has joined, and those that have waited longest ask the seeds
// least often. So they are told when to ask. Nothing here bears on safety: a machine still joins only by the seeds' answers.

// callsAllAtStart reports whether the machine calls every other as soon as it starts, to find those that are dead.
// A seed and a shard each would later, and give them a second again. A thousand shards' machines do not add to that.
func (m *Member) callsAllAtStart(v view) bool {
	own, _ := v.List.Machine(m.cfg.Self)
	return circle.IsSmall(v.Topology) || v.List.IsSeed(own) || len(v.ShardsOn(m.cfg.Self)) > 0 && len(v.Machines) <= 2*rollback.MostMachines
}

// tellAll is for the seed that has started the cluster. Its question shows each machine that there is an instance.
func (m *Member) tellAll(ctx context.Context) {
	_, v := m.snapshot()
	for _, machine := range v.Machines {
		go m.ask(context.WithoutCancel(ctx), machine, v)
	}
}

func (m *Member) hearOfStart() {
	select {
	case m.began <- struct{}{}:
	default:
	}
}

// pause is the wait between two tries to join. It ends early if the machine is called by one that has.
func (m *Member) pause(ctx context.Context, wait time.Duration) {
	const least = joinEvery / 4 // a machine that is refused may be called all the time
	over := time.After(wait)
	clock.Sleep(ctx, least)
	select {
	case <-ctx.Done():
	case <-over:
	case <-m.began:
	}
}

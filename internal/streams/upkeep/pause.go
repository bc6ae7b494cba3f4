package upkeep

import (
	"context"
	"math/rand/v2"

	"github.com/ferrybook/mayfly/internal/streams"
)

// Pause has a group's streams take no new fork, for half a minute at most. resume ends that, and reports whether it has held until then.
func (g *Groups) Pause(ctx context.Context, n int) (resume func(context.Context) bool) {
	named := streams.Origin{Token: rand.Uint64()}
	_, err := g.do(ctx, n, streams.Op{Verb: streams.Pause, Origin: named})
	began := err == nil // if not, it may yet, and so is ended all the same
	return func(ctx context.Context) bool {
		r, _ := g.do(ctx, n, streams.Op{Verb: streams.Resume, Origin: named})
		return began && r.Verdict == streams.Done
	}
}

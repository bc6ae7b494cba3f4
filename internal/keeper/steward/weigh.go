package steward

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper/planner"
	"github.com/ferrybook/mayfly/internal/keeper/provision"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A group is weighed from one of its records: its size is that of the snapshot, and its load how fast the log grows.
// So the keeper that plans needs nothing from the other keepers, or from any worker.

const (
	// loadMemory is about how long a group's Load is averaged over. A sale is over before it has moved a record.
	loadMemory = 30 * time.Minute
	// weighsAtOnce bounds the reads under way.
	weighsAtOnce = 64
)

// weighEvery is how often the groups are weighed while nothing moves.
func (s *Steward) weighEvery() time.Duration {
	return max(time.Minute, time.Duration(s.Catalog.Listed().Count(catalog.Live))*50*time.Millisecond)
}

type weighing struct {
	planner.Weight
	provision.Extent
	first, at time.Duration
}

func (s *Steward) weigh(ctx context.Context) {
	shards, weights := s.answering(), map[group.ID]weighing{}
	task.Each(ctx, weighsAtOnce, slices.Collect(s.live), func(ctx context.Context, _ int, e catalog.Entry) error {
		w := s.weights[e.ID]
		extent, err := provision.Measure(ctx, shards, e.Group, w.Extent)
		if err == nil {
			w.note(extent, s.now())
		}
		weights[e.ID] = w
		return err
	})
	s.weights, s.weighed, s.weighedBefore = weights, s.now(), s.weighed
}

func (w *weighing) note(e provision.Extent, now time.Duration) {
	if passed := now - w.at; w.at != 0 && passed > 0 {
		w.Recent = float64(e.Last-min(w.Last, e.Last)) / passed.Seconds()
		w.Load += (w.Recent - w.Load) * min(float64(passed)/float64(min(now-w.first, loadMemory)), 1)
	}
	w.Extent, w.Bytes, w.first, w.at = e, e.Size, cmp.Or(w.first, now), now
}

// weighAfresh sees to it that the last two weighings are both recent.
func (s *Steward) weighAfresh(ctx context.Context) {
	fresh := s.weighEvery() / 12
	if s.weighed == 0 || s.now()-s.weighed > 2*fresh {
		s.weigh(ctx)
	}
	if s.weighedBefore == 0 || s.now()-s.weighedBefore > 3*fresh || s.now()-s.weighed > fresh {
		task.Sleep(ctx, s.weighed+time.Second-s.now())
		s.weigh(ctx)
	}
}

package disks

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/keeper/placement"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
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
	return max(time.Minute, time.Duration(s.awake)*50*time.Millisecond)
}

type weighing struct {
	placement.Weight
	records.Extent
	first, at time.Duration
}

// weigh weighs the groups that are awake, or had a load the last time. Other sleepers keep their sizes. With all, those are read that are not known.
func (s *Steward) weigh(ctx context.Context, all bool) {
	var awake []group.Group
	sleeps := false
	if s.Awake != nil {
		awake, sleeps = s.Awake()
	}
	due := append(s.loaded, group.Catalog.Number)
	for _, g := range awake {
		due = append(due, g.Number)
	}
	if s.awake = len(awake); !sleeps || all {
		kept := map[group.ID]weighing{}
		for e := range s.live(ctx) {
			if kept[e.ID] = s.weights[e.ID]; !sleeps || kept[e.ID].at == 0 {
				due = append(due, e.Number)
			}
		}
		if s.weights = kept; !sleeps {
			s.awake = len(kept)
		}
	}
	slices.Sort(due)
	list, shards := s.Catalog.Listed(), s.answering()
	s.loaded, s.unweighed = nil, sleeps && !all
	task.Each(ctx, weighsAtOnce, slices.Compact(due), func(ctx context.Context, _ int, n group.Number) error {
		e := list.Get(n)
		if n == group.Catalog.Number {
			e = s.Catalog.Own()
		}
		if e.Stage != catalog.Live {
			return nil
		}
		w := s.weights[e.ID]
		extent, err := records.Measure(ctx, shards, e.Group, w.Extent)
		if err == nil {
			w.note(extent, s.now())
		}
		if w.Recent > 0 {
			s.loaded = append(s.loaded, n)
		} else if sleeps {
			w.Load = 0
		}
		if w.Weight != s.weights[e.ID].Weight {
			s.reweighed++
		}
		s.weights[e.ID] = w
		return err
	})
	s.weighed, s.weighedBefore = s.now(), s.weighed
}

func (w *weighing) note(e records.Extent, now time.Duration) {
	if passed := now - w.at; w.at != 0 && passed > 0 {
		w.Recent = float64(e.Last-min(w.Last, e.Last)) / passed.Seconds()
		w.Load += (w.Recent - w.Load) * min(float64(passed)/float64(min(now-w.first, loadMemory)), 1)
	}
	w.Extent, w.Bytes, w.first, w.at = e, e.Size, cmp.Or(w.first, now), now
}

// weighAfresh sees to it that the last two weighings are both recent, and that the sleepers have had one.
func (s *Steward) weighAfresh(ctx context.Context) {
	fresh := s.weighEvery() / 12
	if s.weighed == 0 || s.now()-s.weighed > 2*fresh || s.unweighed {
		s.weigh(ctx, true)
	}
	if s.weighedBefore == 0 || s.now()-s.weighedBefore > 3*fresh || s.now()-s.weighed > fresh {
		task.Sleep(ctx, s.weighed+time.Second-s.now())
		s.weigh(ctx, true)
	}
}

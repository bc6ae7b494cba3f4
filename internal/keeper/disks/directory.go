package disks

import (
	"cmp"
	"context"
	"slices"

	"github.com/ferrybook/mayfly/internal/catalog"
	"github.com/ferrybook/mayfly/internal/loop/task"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// LookUp implements [keeper.Directory]. What the steward knows goes at once, so messages find their way while the catalog is down.
func (s *Steward) LookUp(q *mail.Lookup, answer func(*mail.Listing)) {
	known := catalog.Listing(q, s.Catalog.Entry)
	if len(known.Groups) > 0 {
		answer(known)
	}
	if !q.Confirm && len(known.Groups) == len(q.Names) && !slices.ContainsFunc(known.Groups, func(g mail.Listed) bool { return !g.Live }) {
		return
	}
	s.Tasks.Go(func(ctx context.Context) {
		if _, err := task.Within(ctx, store.Timeout, s.Catalog.Confirmed); err == nil {
			confirmed := catalog.Listing(q, s.Catalog.ConfirmedEntry)
			confirmed.Confirmed = true
			answer(confirmed)
		}
	})
}

// Eras implements [keeper.Directory].
func (s *Steward) Eras() state.Eras { return s.eras }

// noteSetback is told of each entry that has changed.
func (s *Steward) noteSetback(e catalog.Entry) {
	eras, setback := &s.eras, state.Setback{Group: e.Name, Era: e.Era}
	if e.Era <= eras.Since || slices.ContainsFunc(eras.Setbacks, func(o state.Setback) bool { return o.Group == e.Name && o.Era >= e.Era }) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(eras.Setbacks), func(o state.Setback) bool { return o.Group == e.Name })
	eras.Era, eras.Setbacks = max(eras.Era, e.Era), append(others, setback)
	if len(eras.Setbacks) > state.MaxSetbacks {
		eras.Since = slices.MinFunc(eras.Setbacks, func(a, b state.Setback) int { return cmp.Compare(a.Era, b.Era) }).Era
		eras.Setbacks = slices.DeleteFunc(eras.Setbacks, func(o state.Setback) bool { return o.Era <= eras.Since })
	}
}

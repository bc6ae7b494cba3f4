package gateway

import (
	"context"
	"math"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/memory"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A feedTaker is one mail.Tail of a follower. It sends short pages from the group client's loop while the follower's
// goroutine waits, since to wake that, and have it ask for the next, costs as much again. It leaves whatever is not simple to the goroutine.
type feedTaker struct {
	*follower
	ctx context.Context
	to  chan tailed // the follower has another once it has begun afresh
}

func (t *feedTaker) offer(o state.Outcome) (taken bool) {
	if len(o.Answer) > shortPage || !t.busy.TryLock() {
		return false
	}
	defer t.busy.Unlock()
	//guard:feed-takes-no-page-of-a-tail-from-before-its-reset t.to != t.tailed => false
	if t.to != t.tailed || !t.feed.hasRoom() {
		return false
	}
	changes, err := state.DecodeChanges(o.Answer)
	asksMore := func(c state.Change) bool { return c.Kind == state.ManyItems || c.Kind == state.ScopeRetired }
	if err != nil || slices.ContainsFunc(changes.List, asksMore) {
		return false
	}
	// If a line cannot be made, the goroutine gets the same page, and finds that out.
	defer func(start int) {
		if _, t.hasty = recover(), false; !taken {
			t.out.json = t.out.json[:start]
		}
	}(len(t.out.json))
	t.hasty = true
	if t.takeChanges(t.ctx, changes, math.MaxInt64) != nil {
		return false
	}
	t.setAlarm()
	return true
}

// Preload implements [memory.Chain].
func (t *feedTaker) Preload(depth int) (more bool) {
	if depth == 0 {
		memory.Preload(t)
	} else {
		memory.Preload(t.follower)
	}
	return depth == 0
}

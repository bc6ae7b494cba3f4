package shard

import (
	"time"

	"github.com/ferrybook/mayfly/internal/rollback"
)

// maxLull bounds a lull. Answers that lie unread for so long do not make a machine count as slow.
const maxLull = 8 * time.Millisecond

// Over manyHeld answers are looked at again only if the witnesses have granted something, or after backlogEvery.
const manyHeld, backlogEvery = 256, 50 * time.Millisecond

// A backlog is the answers that were still held after the last look.
type backlog struct {
	seen  int
	grant rollback.Grant // at the last look at them all
	due   time.Duration  // the next
}

// A lag is how long a shard holds even its quickest answers. While any are held its loop polls for the witnesses'
// words, and the later those come, the more of the processors that would take from them.
type lag struct {
	quickest [2]time.Duration // in this span and the last; zero if there was no answer
	ends     time.Duration    // this span
}

// answered is told how long an answer was held.
func (g *lag) answered(held time.Duration) {
	if g.quickest[0] == 0 || held < g.quickest[0] {
		g.quickest[0] = max(held, 1)
	}
}

// lull returns how long turns may be apart, given how long the oldest answer has been held. It is a small part of any call's wait.
func (g *lag) lull(now, oldest time.Duration) time.Duration {
	if now >= g.ends {
		g.quickest, g.ends = [2]time.Duration{0, g.quickest[0]}, now+quietSpan
	}
	for _, held := range g.quickest {
		if held > 0 {
			oldest = min(oldest, held)
		}
	}
	return min(oldest/16, maxLull)
}

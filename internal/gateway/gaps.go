package gateway

import (
	"slices"
	"sync"
)

const maxGaps = 16

// A gap is a stretch of a route's history of which an endpoint's log lists nothing.
type gap struct {
	endpoint   *Endpoint
	from, next uint64
}

// gaps are the latest that were too long for one call to pass. A reader that only repeats its call so gets further each time.
type gaps struct {
	mu   sync.Mutex
	list []gap
}

func (gs *gaps) add(g gap) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	gs.list = slices.DeleteFunc(gs.list, func(old gap) bool {
		joins := old.endpoint == g.endpoint && old.from <= g.next && g.from <= old.next
		if joins {
			g.from, g.next = min(g.from, old.from), max(g.next, old.next)
		}
		return joins
	})
	gs.list = append(gs.list[len(gs.list)/maxGaps:], g)
}

// pass returns the end of the gap in which an index lies, or else the index.
func (gs *gaps) pass(e *Endpoint, index uint64) uint64 {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	for _, g := range gs.list {
		if g.endpoint == e && g.from <= index {
			index = max(index, g.next)
		}
	}
	return index
}

package lsm

import "slices"

// maxPinned is how much the calls of one worker may keep in memory before only the eldest may
// fetch more. That one always ends, within maxRead, so a crowd of them does not starve.
const maxPinned = 32 << 20

// maxPaged is the same for feeds' pages. They are counted apart, so that no customer is refused for them.
// No page begins above half of it, so that those which have begun as a rule end.
const maxPaged = 24 << 20

// pins counts what the holds of a worker's calls keep, whatever its cache evicts.
type pins struct {
	calls  []*Hold       // the eldest first
	counts map[piece]int // of the calls that keep each
	size   int
}

// pinsOf returns those of the calls, or of the pages.
func (c *Cache) pinsOf(page bool) *pins {
	if page {
		return &c.paged
	}
	return &c.pins
}

func (h *Hold) pins() *pins { return h.tree.cache.pinsOf(h.page) }

func limitOfPins(page bool) int {
	if page {
		return maxPaged
	}
	return maxPinned
}

func (ps *pins) add(p piece) {
	if ps.counts == nil {
		ps.counts = map[piece]int{}
	}
	if ps.counts[p]++; ps.counts[p] == 1 {
		ps.size += p.weight()
	}
}

// hasRoom reports whether a call may fetch more.
func (x *Txn) hasRoom() bool {
	ps, awaited := x.tree.cache.pinsOf(x.page), x.backlog
	for len(ps.calls) > 0 && ps.calls[0].tree.job.Loop.Closed() {
		ps.calls[0].Release()
	}
	limit := limitOfPins(x.page)
	if x.page {
		awaited = 0
		for _, h := range ps.calls {
			awaited += h.awaited
		}
		if x.hold == nil {
			limit /= 2
		}
	}
	return ps.size+awaited < limit || len(ps.calls) == 0 || ps.calls[0] == x.hold
}

// Crowds reports whether the calls of h's worker keep so much that only the eldest may fetch.
func (h *Hold) Crowds() bool { return h.tree != nil && h.pins().size >= limitOfPins(h.page) }

func (ps *pins) remove(p piece) {
	if ps.counts[p]--; ps.counts[p] == 0 {
		delete(ps.counts, p)
		ps.size -= p.weight()
	}
}

func (ps *pins) release(h *Hold) {
	for _, p := range h.pieces {
		ps.remove(p)
	}
	ps.size -= h.pinned
	ps.calls = slices.DeleteFunc(ps.calls, func(other *Hold) bool { return other == h })
}

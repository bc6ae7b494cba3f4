package lsm

import "slices"

// maxPinned is how much the calls of one worker may keep in memory before only the eldest may
// fetch more. That one always ends, within maxRead, so a crowd of them does not starve.
const maxPinned = 32 << 20

// pins counts what the holds of a worker's calls keep, whatever its cache evicts.
type pins struct {
	calls  []*Hold       // the eldest first
	counts map[piece]int // of the calls that keep each
	size   int
}

func (ps *pins) add(p piece) {
	if ps.counts == nil {
		ps.counts = map[piece]int{}
	}
	if ps.counts[p]++; ps.counts[p] == 1 {
		ps.size += p.weight()
	}
}

// roomFor reports whether a call may fetch more, while so many bytes are on their way.
func (ps *pins) roomFor(h *Hold, awaited int) bool {
	for len(ps.calls) > 0 && ps.calls[0].tree.job.Loop.Closed() {
		ps.calls[0].Release()
	}
	return ps.size+awaited < maxPinned || len(ps.calls) == 0 || ps.calls[0] == h
}

// Crowds reports whether the calls of h's worker keep so much that only the eldest may fetch.
func (h *Hold) Crowds() bool { return h.tree != nil && h.tree.cache.pins.size >= maxPinned }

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

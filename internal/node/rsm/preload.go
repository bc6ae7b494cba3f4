package rsm

import "github.com/ferrybook/mayfly/internal/base/memory"

// Preload implements [memory.Chain], for what any call needs.
func (s *State) Preload(depth int) (more bool) {
	if depth == 0 {
		memory.Preload(s)
		return true
	}
	return s.tree.Preload(depth - 1)
}

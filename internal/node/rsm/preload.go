package rsm

import "github.com/ferrybook/mayfly/internal/base/memory"

// Preload implements [memory.Chain], for what any call needs.
func (s *State) Preload(depth int) (more bool) {
	switch depth {
	case 0:
		memory.Preload(s)
		return true
	case 1:
		memory.PreloadList(s.tx.buf)
		memory.PreloadList(s.tx.archiveBuf)
	}
	return s.tree.Preload(depth - 1)
}

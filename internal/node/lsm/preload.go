package lsm

import "github.com/ferrybook/mayfly/internal/base/memory"

// Preload implements [memory.Chain], for what any transaction needs.
func (t *Tree) Preload(depth int) (more bool) {
	switch depth {
	case 0:
		memory.Preload(t)
	case 1:
		memory.Preload(t.manifest)
		memory.Preload(t.active)
		memory.Preload(t.frozen)
		memory.PreloadList(t.filters)
		memory.PreloadList(t.living.slots)
	case 2:
		a := t.active
		memory.PreloadEnd(a.history[:max(len(a.history)-2, 0)], 3)
	}
	return depth < 2
}

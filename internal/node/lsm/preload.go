package lsm

import (
	"unsafe"

	"github.com/ferrybook/mayfly/internal/base/memory"
)

// Preload implements [memory.Chain], for what any transaction needs.
func (t *Tree) Preload(depth int) (more bool) {
	switch depth {
	case 0:
		t.preloadOwn()
	case 1:
		memory.Preload(t.manifest)
		memory.Preload(t.active)
		memory.Preload(t.frozen)
		memory.PreloadList(t.filters)
		memory.PreloadList(t.living.slots)
		memory.PreloadList(t.living.rows)
		memory.PreloadList(t.living.chunk)
	case 2:
		a := t.active
		memory.PreloadEnd(a.notes.chunk, 256)
		memory.PreloadEnd(a.chunk, 128)
		memory.PreloadEnd(a.rows, 2)
		memory.PreloadEnd(a.order, 2)
		memory.PreloadEnd(a.history[:max(len(a.history)-2, 0)], 3)
	}
	return depth < 2
}

func (t *Tree) preloadOwn() {
	if t != nil {
		memory.PreloadStart(t, unsafe.Offsetof(t.jobRoom))
		t.jobRoom.Preload()
	}
}

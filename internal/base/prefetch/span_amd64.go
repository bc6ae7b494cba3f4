package prefetch

import "unsafe"

//go:noescape
func span(p unsafe.Pointer, size uintptr)

// Package hugepages makes a busy process's heap cheaper to touch.
//
// The servers do a little work on each of thousands of groups or connections, all over their heaps. In a virtual
// machine, translating such an address can take longer than the work does. Most kernels give huge pages only to
// those who ask, and Go's runtime does not. See journal/the-peak.md.
package hugepages

import (
	"runtime/debug"
	"unsafe"
)

// A Range is addresses of the heap. The runtime uses the lowest first.
type Range struct {
	start uintptr
	size  int
}

// Ask asks for huge pages for the next so many bytes of the heap. That takes no memory until they are used.
// It collects the garbage, so it is best called early.
func Ask(bytes int) Range {
	r := ask(bytes)
	debug.FreeOSMemory() // the advice stays with the addresses, which the runtime now hands out again
	return r
}

//go:noinline
func ask(bytes int) Range {
	return advise(make([]byte, bytes))
}

func rangeOf(b []byte) Range { return Range{uintptr(unsafe.Pointer(unsafe.SliceData(b))), len(b)} }

// Prepare has the kernel back the first so many bytes, and changes none of them. A virtual machine can take
// 5 ms over a page that it has never used, which whoever touched it first would otherwise wait for.
func (r Range) Prepare(bytes int) { populate(r.start, min(bytes, r.size)) }

// Package prefetch brings memory into the processor's cache before it is needed.
//
// Most groups are used a few times a second, so all that a process has of one is cold. Code that
// follows it waits for one cache miss after another. Fetches that are asked for together overlap.
// See journal/the-peak.md.
package prefetch

import "unsafe"

// All fetches what p points to. Like the rest it is only a hint, so p may be nil.
func All[T any](p *T) {
	var value T
	span(unsafe.Pointer(p), unsafe.Sizeof(value))
}

// End fetches the last element of s, and the room for the next.
func End[T any](s []T) {
	var element T
	if first := max(len(s)-1, 0); cap(s) > 0 {
		span(unsafe.Pointer(&s[:cap(s)][first]), unsafe.Sizeof(element)*uintptr(len(s)+1-first))
	}
}

// Start fetches the first element of s, or the room for it.
func Start[T any](s []T) { All(unsafe.SliceData(s)) }

// String fetches the bytes of s.
func String(s string) { span(unsafe.Pointer(unsafe.StringData(s)), uintptr(len(s))) }

// Package memory keeps together what is used together.
//
// Most groups are used a few times a second, so all that a worker has of one is cold. To follow a pointer
// into another page then takes about 250 ns, and within a page a quarter of that. See journal/decisions/cold-nodes.md.
package memory

import "unsafe"

// Append adds v to a list that is short as a rule. An empty list begins in room, which is part of its owner.
func Append[T any](list *[]T, room []T, v T) {
	old := *list
	if len(old) == 0 {
		old = room[:0]
	}
	if *list = append(old, v); len(old) == cap(old) && &old[len(old)-1] == &room[len(room)-1] {
		clear(room) // so that it keeps nothing alive
	}
}

// String returns s, as a copy in room if it fits. room must never change again.
func String(room []byte, s string) string {
	if len(s) > len(room) {
		return s
	}
	return unsafe.String(unsafe.SliceData(room), copy(room, s))
}

// View returns b as a string, with no copy. b must not change while that is in use.
func View(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// A Slab hands out values that lie end to end, for what is soon garbage. Any one keeps a few others alive.
type Slab[T any] struct{ free []T }

// New returns a zero value.
func (s *Slab[T]) New() (v *T) {
	if len(s.free) == 0 {
		s.free = make([]T, 16)
	}
	v, s.free = &s.free[0], s.free[1:]
	return v
}

// Chunks hands out short runs of bytes that lie end to end. The collector frees a chunk when none of its runs is in use.
type Chunks struct{ last []byte }

// Take returns an empty slice with room for just size bytes. Chunks begin small, and grow up to limit.
func (c *Chunks) Take(size, limit int) []byte {
	if c == nil || size > limit/4 {
		return make([]byte, 0, size)
	}
	if cap(c.last)-len(c.last) < size {
		c.last = make([]byte, 0, min(2*max(cap(c.last), size), limit))
	}
	start := len(c.last)
	c.last = c.last[:start+size]
	return c.last[start : start : start+size]
}

// Reset hands out the last chunk again. None of its runs may be in use.
func (c *Chunks) Reset() { c.last = c.last[:0] }

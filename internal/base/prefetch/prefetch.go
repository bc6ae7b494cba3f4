// Package prefetch brings memory into the processor's cache before it is needed.
//
// Most groups are used a few times a second, so all that a process has of one is cold. Code that follows
// it waits for one cache miss after another, of 150 to 230 ns each. Those that are asked for together
// take 40. See journal/turns.md.
package prefetch

import "unsafe"

// A Set is some places in memory that are used together. It is only a hint: it keeps
// nothing alive, may be out of date, and leaves out what it has no room for. The zero Set is empty.
type Set struct {
	size  int
	spans [23]uint64 // each is the number of a cache line, and in its low byte how many lines
}

const line = 64 // bytes

func (s *Set) add(p unsafe.Pointer, size uintptr) {
	if first := uint64(uintptr(p) / line); p != nil && s.size < len(s.spans) {
		s.spans[s.size] = first<<8 | min(uint64((uintptr(p)+size-1)/line)+1-first, 255)
		s.size++
	}
}

// Add adds what some pointers point to.
func Add[T any](s *Set, pointers ...*T) {
	for _, p := range pointers {
		s.add(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// AddFirst adds a list's first element, or the room for it.
func AddFirst[T any](s *Set, list []T) { Add(s, unsafe.SliceData(list)) }

// AddEnd adds a list's last element, and the room for the next few.
func AddEnd[T any](s *Set, list []T) {
	if len(list) > 0 {
		s.add(unsafe.Pointer(&list[len(list)-1]), 3*line)
	}
}

// Fetch asks for all of the set, and does not wait. s may be nil.
func (s *Set) Fetch() {
	if s != nil {
		fetch(s.spans[:s.size])
	}
}

package listener

import (
	"cmp"
	"container/heap"
	"container/list"
	"net/netip"
	"slices"
)

// A Queue holds strangers in the order in which to hang up on them: the oldest
// of the sources that have the most goes first. The zero value is empty. It is
// not safe for concurrent use.
type Queue[T comparable] struct {
	places  map[T]*list.Element
	sources map[netip.Addr]*source[T]
	order   sourceHeap[T]
	pushed  uint64
}

// A source is an IPv4 address, or an IPv6 network of the size that one host is given.
type source[T any] struct {
	addr     netip.Addr
	arrivals list.List // of arrival[T], oldest first; never empty
	index    int       // in the heap
}

type arrival[T any] struct {
	stranger T
	source   *source[T]
	serial   uint64
}

func (s *source[T]) oldest() arrival[T] { return s.arrivals.Front().Value.(arrival[T]) }
func (s *source[T]) newest() arrival[T] { return s.arrivals.Back().Value.(arrival[T]) }

// Len returns the number of strangers.
func (q *Queue[T]) Len() int { return len(q.places) }

// First returns the stranger to hang up on next. There must be one.
func (q *Queue[T]) First() T { return q.order[0].oldest().stranger }

// Most returns how many the source of First has. There must be one.
func (q *Queue[T]) Most() int { return q.order[0].arrivals.Len() }

// OfFewest returns the oldest stranger of the sources that have the fewest, or else their newest. There must be one.
func (q *Queue[T]) OfFewest(newest bool) T {
	end, direction := (*source[T]).oldest, 1
	if newest {
		end, direction = (*source[T]).newest, -1
	}
	return end(slices.MinFunc(q.order, func(a, b *source[T]) int {
		return cmp.Or(a.arrivals.Len()-b.arrivals.Len(), direction*cmp.Compare(end(a).serial, end(b).serial))
	})).stranger
}

// Push adds a stranger that is newer than all the others.
func (q *Queue[T]) Push(stranger T, from netip.Addr) {
	if q.places == nil {
		q.places, q.sources = map[T]*list.Element{}, map[netip.Addr]*source[T]{}
	}
	from = from.Unmap()
	if from.Is6() {
		from = netip.PrefixFrom(from, 64).Masked().Addr()
	}
	s, known := q.sources[from]
	if !known {
		s = &source[T]{addr: from}
		q.sources[from] = s
	}
	q.pushed++
	q.places[stranger] = s.arrivals.PushBack(arrival[T]{stranger, s, q.pushed})
	if known {
		heap.Fix(&q.order, s.index)
	} else {
		heap.Push(&q.order, s)
	}
}

// Remove takes a stranger out, and reports whether it was in.
func (q *Queue[T]) Remove(stranger T) bool {
	e := q.places[stranger]
	if e == nil {
		return false
	}
	delete(q.places, stranger)
	s := e.Value.(arrival[T]).source
	if s.arrivals.Len() == 1 {
		heap.Remove(&q.order, s.index)
		delete(q.sources, s.addr)
		return true
	}
	s.arrivals.Remove(e)
	heap.Fix(&q.order, s.index)
	return true
}

type sourceHeap[T any] []*source[T]

func (h sourceHeap[T]) Len() int { return len(h) }

func (h sourceHeap[T]) Less(i, j int) bool {
	if a, b := h[i].arrivals.Len(), h[j].arrivals.Len(); a != b {
		return a > b
	}
	return h[i].oldest().serial < h[j].oldest().serial
}

func (h sourceHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *sourceHeap[T]) Push(x any) {
	s := x.(*source[T])
	s.index = len(*h)
	*h = append(*h, s)
}

func (h *sourceHeap[T]) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

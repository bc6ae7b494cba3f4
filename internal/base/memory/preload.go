package memory

import "unsafe"

// Preload asks for what p points to, and does not wait. It is only a hint, and p may be nil.
func Preload[T any](p *T) {
	if p != nil {
		prefetch(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// PreloadList is Preload for a list's elements, or the first kilobyte of them.
func PreloadList[T any](list []T) {
	if len(list) > 0 {
		prefetch(unsafe.Pointer(&list[0]), min(uintptr(len(list))*unsafe.Sizeof(list[0]), 1<<10))
	}
}

// PreloadEnd is Preload for the room that the next few elements of a list will take.
func PreloadEnd[T any](list []T, few int) { PreloadList(list[len(list):min(len(list)+few, cap(list))]) }

// Preload asks for the memory that Take will hand out next.
func (c *Chunks) Preload(size int) {
	if c != nil {
		PreloadEnd(c.last, size)
	}
}

// A Chain is memory of which each part shows where the next ones are.
type Chain interface {
	// Preload asks for the parts that are so many pointers away, and reports whether there are further ones.
	Preload(depth int) (more bool)
}

// A Batch fetches chains side by side, which takes little longer than one of them would. The zero Batch is empty.
type Batch struct{ chains []Chain }

// batchLimit keeps a batch within the processor's own cache.
const batchLimit = 64

// Add adds a chain, if there is room.
func (b *Batch) Add(c Chain) {
	if c != nil && len(b.chains) < batchLimit {
		b.chains = append(b.chains, c)
	}
}

// Preload asks for all of the chains, and empties the batch.
func (b *Batch) Preload() {
	for depth, left := 0, b.chains; len(left) > 0; depth++ {
		longer := left[:0]
		for _, c := range left {
			if c.Preload(depth) {
				longer = append(longer, c)
			}
		}
		left = longer
	}
	clear(b.chains)
	b.chains = b.chains[:0]
}

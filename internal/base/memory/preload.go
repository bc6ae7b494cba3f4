package memory

import "unsafe"

// Preload asks for what p points to, and does not wait. It is only a hint, and p may be nil.
func Preload[T any](p *T) {
	if p != nil {
		prefetch(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// PreloadFunc is Preload for the start of a closure. F must be a type of function.
func PreloadFunc[F any](f F) { Preload(*(**byte)(unsafe.Pointer(&f))) }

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
	// The memory may have changed since the last call.
	Preload(depth int) (more bool)
}

// A Pipeline preloads the chains of jobs that are done in a row. Each goes one pointer further
// with each job before its own, so its memory travels while those are done. The zero Pipeline is empty.
type Pipeline struct {
	jobs []job
	next int // to be done
	lead int // the longest of theirs
}

type job struct {
	chain Chain // nil once it has ended
	lead  int
}

// Reset empties the pipeline.
func (p *Pipeline) Reset() {
	clear(p.jobs)
	*p = Pipeline{jobs: p.jobs[:0]}
}

// Add adds a job, before the first is done. Its chain, which may be nil, is followed to a depth.
func (p *Pipeline) Add(c Chain, depth int) {
	p.jobs, p.lead = append(p.jobs, job{c, depth}), max(p.lead, depth)
	p.next = -p.lead
}

// Step comes before each job.
func (p *Pipeline) Step() {
	for p.advance(); p.next <= 0; {
		p.advance()
	}
}

func (p *Pipeline) advance() {
	for i := max(p.next, 0); i <= p.next+p.lead && i < len(p.jobs); i++ {
		j := &p.jobs[i]
		if depth := p.next + j.lead - i; j.chain != nil && depth >= 0 && !j.chain.Preload(depth) {
			j.chain = nil
		}
	}
	p.next++
}

package groupclient

import "github.com/ferrybook/mayfly/internal/proto/state"

// maxSpares is about how many calls one turn takes.
const maxSpares = 256

// spares are records that have been used, for the next calls. Each keeps the callback that is bound to it.
type spares[T any] []*T

// take returns nil if there is none.
func (s *spares[T]) take() (spare *T) {
	if last := len(*s) - 1; last >= 0 {
		spare, (*s)[last], *s = (*s)[last], nil, (*s)[:last]
	}
	return spare
}

func (s *spares[T]) put(spare *T) {
	if len(*s) < maxSpares {
		*s = append(*s, spare)
	}
}

// newCall returns a call that has only its timer.
func (c *Core) newCall() *call {
	if k := c.spareCalls.take(); k != nil {
		return k
	}
	k := new(call)
	k.timer = *c.loop.NewTimer(func() { c.retry(k) })
	return k
}

// recycle takes a call that has been dropped, and to which nothing points. Whoever outlives a call knows it by its serial.
func (c *Core) recycle(k *call) {
	*k = call{timer: k.timer}
	c.spareCalls.put(k)
}

// newRead returns a read with no query and no callers.
func (c *Core) newRead() *sharedRead {
	if s := c.spareReads.take(); s != nil {
		return s
	}
	s := new(sharedRead)
	s.finish = func(o state.Outcome, err error) {
		for _, done := range s.callers {
			done(o, err)
		}
		*s = sharedRead{finish: s.finish, use: s.use + 1}
		c.spareReads.put(s)
	}
	return s
}

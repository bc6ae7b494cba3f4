package lsm

import "github.com/ferrybook/mayfly/internal/proto/state"

// A Cache holds pieces of tables for all the nodes of one worker. Like a loop, it is
// not safe for concurrent use.
//
// It is a segmented LRU cache. A block starts on probation, and is protected once a
// second call has used it. Those on probation are dropped first, so a flood of calls
// on the distant past does not push out what the present needs. Indexes have a segment
// of their own, which no block can push them out of, since every write consults them.
// Blocks of history never leave probation: a command can run without them.
type Cache struct {
	limit                         int
	entries                       map[pieceID]*entry
	probation, protected, indexes segment
	pins, paged                   pins
	txn                           Txn // only one is open at a time, and its memory stays warm if the trees share it
}

// A segment is a list of entries in order of use.
type segment struct {
	ring entry // next is the most recently used
	size int
}

type entry struct {
	id         pieceID
	piece      piece
	weight     int
	segment    *segment
	prev, next *entry
}

const entryOverhead = 160

// NewCache returns a cache of at most about limit bytes.
func NewCache(limit int) *Cache {
	c := &Cache{limit: limit, entries: map[pieceID]*entry{}}
	for _, s := range []*segment{&c.probation, &c.protected, &c.indexes} {
		s.ring.prev, s.ring.next = &s.ring, &s.ring
	}
	return c
}

// Grow raises the cache's limit.
func (c *Cache) Grow(limit int) { c.limit = max(c.limit, limit) }

func (s *segment) link(e *entry) {
	e.segment, e.prev, e.next = s, &s.ring, s.ring.next
	e.prev.next, e.next.prev = e, e
	s.size += e.weight
}

func (e *entry) unlink() {
	e.prev.next, e.next.prev = e.next, e.prev
	e.segment.size -= e.weight
}

// get returns a piece, or nil, and counts that as a use.
func (c *Cache) get(id pieceID) piece {
	e := c.entries[id]
	if e == nil {
		return nil
	}
	e.unlink()
	c.protect(e)
	return e.piece
}

// refresh is get for a block that stays on probation, however often it is used.
func (c *Cache) refresh(id pieceID) piece {
	e := c.entries[id]
	if e == nil {
		return nil
	}
	e.unlink()
	c.probation.link(e)
	return e.piece
}

// protects reports whether a block is here, and not on probation.
func (c *Cache) protects(id pieceID) bool {
	e := c.entries[id]
	return e != nil && e.segment == &c.protected
}

// protect links an entry where it is safe, and makes room there. Indexes take at most
// half of the cache, and an eighth is always left for probation.
func (c *Cache) protect(e *entry) {
	if _, ok := e.piece.(*index); ok {
		c.indexes.link(e)
	} else {
		c.protected.link(e)
	}
	c.demote(&c.indexes, c.limit/2)
	c.demote(&c.protected, c.limit/8*7-c.indexes.size)
}

// demote puts a segment's oldest entries on probation, until it is within a size.
func (c *Cache) demote(s *segment, size int) {
	for s.size > max(size, 0) {
		oldest := s.ring.prev
		oldest.unlink()
		c.probation.link(oldest)
	}
}

// peek is get without the use.
func (c *Cache) peek(id pieceID) piece {
	if e := c.entries[id]; e != nil {
		return e.piece
	}
	return nil
}

func (c *Cache) put(id pieceID, p piece) {
	c.remove(id)
	e := &entry{id: id, piece: p, weight: entryOverhead + p.weight()}
	c.entries[id] = e
	if _, ok := p.(*index); ok {
		c.protect(e)
	} else {
		c.probation.link(e)
	}
	for c.probation.size+c.protected.size+c.indexes.size > c.limit {
		c.remove(c.probation.ring.prev.id)
	}
}

func (c *Cache) remove(id pieceID) {
	if e := c.entries[id]; e != nil {
		e.unlink()
		delete(c.entries, id)
	}
}

// admit puts in a table that has just been made.
func (c *Cache) admit(d *draft) {
	for i, b := range d.blocks {
		if b != nil {
			c.put(pieceID{d.id, 1 + i}, b)
		}
	}
	c.put(pieceID{d.id, 0}, d.index)
}

func (c *Cache) evict(id state.TableID) {
	for n := range int(id.Pieces) {
		c.remove(pieceID{id, n})
	}
}

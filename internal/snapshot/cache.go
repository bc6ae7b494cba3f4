package snapshot

// A Cache holds pieces of tables for all the nodes of one worker, and drops the
// least recently used. Like a loop, it is not safe for concurrent use.
type Cache struct {
	limit, size int
	entries     map[pieceID]*entry
	ring        entry // next is the most recently used
}

type entry struct {
	id         pieceID
	piece      piece
	prev, next *entry
}

const entryOverhead = 160

// NewCache returns a cache of at most about limit bytes.
func NewCache(limit int) *Cache {
	c := &Cache{limit: limit, entries: map[pieceID]*entry{}}
	c.ring.prev, c.ring.next = &c.ring, &c.ring
	return c
}

func (c *Cache) link(e *entry) {
	e.prev, e.next = &c.ring, c.ring.next
	e.prev.next, e.next.prev = e, e
}

func (e *entry) unlink() { e.prev.next, e.next.prev = e.next, e.prev }

// get returns a piece, or nil, and counts that as a use.
func (c *Cache) get(id pieceID) piece {
	e := c.entries[id]
	if e == nil {
		return nil
	}
	e.unlink()
	c.link(e)
	return e.piece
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
	e := &entry{id: id, piece: p}
	c.entries[id] = e
	c.link(e)
	c.size += entryOverhead + p.weight()
	for c.size > c.limit && len(c.entries) > 0 {
		c.remove(c.ring.prev.id)
	}
}

func (c *Cache) remove(id pieceID) {
	if e := c.entries[id]; e != nil {
		e.unlink()
		delete(c.entries, id)
		c.size -= entryOverhead + e.piece.weight()
	}
}

func (c *Cache) admit(d *draft) {
	for i, b := range d.blocks {
		if b != nil {
			c.put(pieceID{d.id, 1 + i}, b)
		}
	}
	c.put(pieceID{d.id, 0}, d.index)
}

func (c *Cache) evict(id TableID) {
	for n := range int(id.Pieces) {
		c.remove(pieceID{id, n})
	}
}

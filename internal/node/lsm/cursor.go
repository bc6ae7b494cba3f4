package lsm

import "bytes"

// A source returns piece n of a table, or starts to fetch it and returns nil.
type source func(tb *table, n int) piece

// A cursor walks the rows of a series of tables. It can stop for want of a
// piece, and carry on later.
type cursor struct {
	tables []table
	from   []byte
	family []byte // if set, tables that lack it are passed over

	index *index
	n     int // the block's piece number
	block *block
	i     int

	passed int // tables that it has walked to their ends
	walked int // about how many bytes of blocks it has loaded

	row  row // the present one, after a load that succeeded
	done bool
}

func newCursor(r *run, from, family []byte) *cursor {
	if bytes.Compare(from, r.floor) < 0 {
		from = r.floor
	}
	return &cursor{tables: r.from(from), from: from, family: family}
}

// load sets row or done. It returns false if that needs a piece that src lacks.
func (c *cursor) load(src source) bool {
	for {
		switch {
		case c.block != nil && c.i < len(c.block.starts):
			c.row = c.block.rowAt(c.block.starts[c.i])
			to, hidden := c.tables[0].cuts.over(c.row.key)
			if !hidden {
				return true
			}
			c.skip([]byte(to))
		case c.block != nil:
			c.block, c.n = nil, c.n+1
		case len(c.tables) == 0, c.family != nil && bytes.Compare(familyOf(c.tables[0].first), c.family) > 0:
			c.done = true
			return true
		case c.index == nil && len(c.tables[0].cuts) > 0 && c.skipUnread():
		case c.index == nil:
			if c.index, _ = src(&c.tables[0], 0).(*index); c.index == nil {
				return false
			}
			c.n = 1 + c.index.find(c.from)
		case c.n > len(c.index.lasts), c.family != nil && c.index.share(c.family) == 0:
			c.tables, c.index, c.n, c.passed = c.tables[1:], nil, 0, c.passed+1
		default:
			if c.block, _ = src(&c.tables[0], c.n).(*block); c.block == nil {
				return false
			}
			c.i, _ = c.block.find(c.from)
			c.walked += c.tables[0].whole().each
		}
	}
}

// skip moves the cursor on to a key that is after its row. It must then be loaded.
func (c *cursor) skip(to []byte) {
	c.from = to
	if rest := (&run{tables: c.tables}).from(to); len(rest) < len(c.tables) {
		c.tables, c.index, c.block, c.n = rest, nil, nil, 0
	} else if c.index != nil {
		if n := 1 + c.index.find(to); n != c.n || c.block == nil {
			c.n, c.block = n, nil
		} else {
			c.i, _ = c.block.find(to)
		}
	}
}

// skipUnread skips a cut that lies where the cursor would begin its next table, and reports whether there is one.
func (c *cursor) skipUnread() bool {
	begin := c.tables[0].first
	if bytes.Compare(begin, c.from) < 0 {
		begin = c.from
	}
	to, hidden := c.tables[0].cuts.over(begin)
	if hidden {
		c.skip([]byte(to))
	}
	return hidden
}

func (c *cursor) piece() pieceID { return pieceID{c.tables[0].id, c.n} }

// cursors walk several runs as one. They are listed newest first.
type cursors []*cursor

// load loads them all, so that their fetches overlap.
func (cs cursors) load(src source) bool {
	ok := true
	for _, c := range cs {
		ok = c.load(src) && ok
	}
	return ok
}

// least returns the loaded cursor with the newest row of the least key, or nil.
func (cs cursors) least() (least *cursor) {
	for _, c := range cs {
		if !c.done && (least == nil || compareRow(c.row, least.row.key) < 0) {
			least = c
		}
	}
	return least
}

// pass moves loaded cursors past key, and loads them again.
func (cs cursors) pass(key []byte, src source) bool {
	ok := true
	for _, c := range cs {
		if !c.done && bytes.Equal(c.row.key, key) {
			c.i++
			ok = c.load(src) && ok
		}
	}
	return ok
}

// skip moves loaded cursors on to a key without reading what lies before it, and loads them again.
func (cs cursors) skip(to []byte, src source) bool {
	for _, c := range cs {
		if !c.done && compareRow(c.row, to) < 0 {
			c.skip(to)
		}
	}
	return cs.load(src)
}

// seek moves the cursors on to the first row at or after key, and loads them.
func (cs cursors) seek(key []byte, src source) bool {
	ok := true
	for _, c := range cs {
		loaded := c.load(src)
		for loaded && !c.done && compareRow(c.row, key) < 0 {
			c.i++
			loaded = c.load(src)
		}
		ok = ok && loaded
	}
	return ok
}

// longWalk is the bytes after which a cursor has come far.
const longWalk = 256 << 10

// runAhead follows a miss. Each cursor that has come far asks for twice as much as it has passed.
// A call begins again after each miss, so with steps of one size its work would grow with the square of the walk.
func (cs cursors) runAhead(src source) {
	for _, c := range cs {
		if c.done || c.walked < longWalk {
			continue
		}
		left, n := 2*c.walked, c.n
		for i := 0; i < len(c.tables) && left > 0; i, n = i+1, 0 {
			tb := &c.tables[i]
			if i > 0 && !bytes.HasPrefix(tb.first, c.family) {
				break
			}
			for ; n < int(tb.id.Pieces) && left > 0 && !tb.void(); n, left = n+1, left-tb.whole().each {
				src(tb, n)
			}
		}
	}
}

// anticipate follows a miss. In each run it asks for the start of as many further tables as all the cursors have
// passed. So a long walk does not wait for each table in turn, and a short one fetches nothing in vain.
func (cs cursors) anticipate(src source) {
	passed := 0
	for _, c := range cs {
		passed += c.passed
	}
	for _, c := range cs {
		for i := 1; i <= min(passed, readAhead) && i < len(c.tables); i++ {
			if tb := &c.tables[i]; bytes.HasPrefix(tb.first, c.family) && !tb.void() {
				src(tb, 0)
			}
		}
	}
}

package lsm

// maxRead bounds the keys and values that a client's call reads, since it may have to keep them all in memory.
const maxRead = 32 << 20

// A Cost is what one try of a page has taken.
type Cost struct {
	Rows, Bytes int // that it has read, each time
	Pinned      int // bytes of the pieces that those lie in, or that it has asked for
}

// Spent returns a page's cost so far. A first try that misses nothing pins nothing.
func (x *Txn) Spent() Cost {
	c := x.spent
	if x.hold == nil && !x.missed {
		c.Pinned = 0
	}
	return c
}

func (x *Txn) touch(tb *table, n int) {
	if id := (pieceID{tb.id, n}); !x.touched[id] {
		if x.touched == nil {
			x.touched = map[pieceID]bool{}
		}
		x.touched[id] = true
		x.spent.Pinned += tb.span(n, n+1).size()
	}
}

// A tally adds up the rows that a transaction has read, each key once. It
// looks for repeats only once they matter, which for most calls is never.
type tally struct {
	size int
	rows []tallied       // until then
	seen map[uint64]bool // from then on, by the hashes of their keys
}

type tallied struct {
	hash uint64
	size int
}

// add reports whether the rows are still within maxRead.
func (t *tally) add(hash uint64, size int) bool {
	switch {
	case t.seen == nil:
		t.rows, t.size = append(t.rows, tallied{hash, size}), t.size+size
		if rows := t.rows; t.size > maxRead {
			*t = tally{seen: map[uint64]bool{}}
			for _, r := range rows {
				t.add(r.hash, r.size)
			}
		}
	case !t.seen[hash]:
		t.seen[hash], t.size = true, t.size+size
	}
	return t.size <= maxRead
}

// emptied returns an empty tally, with t's memory if that is little.
func (t *tally) emptied() tally {
	if cap(t.rows) > 1024 {
		return tally{}
	}
	return tally{rows: t.rows[:0]}
}

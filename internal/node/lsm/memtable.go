package lsm

import (
	"bytes"
	"slices"
)

// A memtable holds rows that are in no table yet. Only scans and flushes need
// them in order, so they are sorted on demand.
//
// A worker has hundreds, each used a few times a second, so their memory is cold and their cost is
// cache misses. Hence a hash table of its own, in three flat parts: see journal/decisions/state-speed.md.
type memtable struct {
	slots  []slot // open addressing, at most half full
	rows   []memRow
	order  []uint32 // the rows that no cut covers
	sorted int      // how many of those, from the first, are in order
	cuts   cuts     // its own rows are newer than these
	size   int      // about how many bytes of memory it takes
	arena
}

// A slot has the low half of a key's hash, and its place in rows plus one.
type slot struct{ hash, row uint32 }

type memRow struct {
	row
	listed bool // in order
}

// rowOverhead is what a row counts for beyond its key and value. The limit on a command's writes depends on it.
const rowOverhead = 32

// find returns a key's slot, or the empty one where it belongs.
func (m *memtable) find(key []byte, hash uint32) *slot {
	for i, mask := hash, uint32(len(m.slots)-1); ; i++ {
		if s := &m.slots[i&mask]; s.row == 0 || s.hash == hash && bytes.Equal(m.rows[s.row-1].key, key) {
			return s
		}
	}
}

// get returns a value that holds until the key is next put.
func (m *memtable) get(key []byte, hash uint64) (value []byte, ok bool) {
	if len(m.rows) == 0 {
		return nil, false
	}
	if s := m.find(key, uint32(hash)); s.row != 0 {
		return m.rows[s.row-1].value, true
	}
	return nil, false
}

// put copies a row in. A large value that is given away is kept as it is.
func (m *memtable) put(key, value []byte, given bool) {
	if 2*len(m.rows) >= len(m.slots) {
		m.rehash(max(2*len(m.slots), 16))
	}
	hash := uint32(hashKey(key))
	s := m.find(key, hash)
	if s.row == 0 {
		m.rows = append(m.rows, memRow{row: row{key: m.copy(key, 0)}})
		*s = slot{hash, uint32(len(m.rows))}
		m.size += len(key) + rowOverhead
	}
	r := &m.rows[s.row-1]
	if !r.listed {
		r.listed, m.order = true, append(m.order, s.row-1)
	}
	m.size += len(value) - len(r.value)
	switch {
	//guard:state-keeps-copy-of-value true
	case value == nil || given && len(value) > maxInArena:
		r.value = value
	case r.value == nil:
		r.value = m.copy(value, 0)
	case len(value) <= cap(r.value) && cap(r.value) <= maxInArena:
		r.value = append(r.value[:0], value...)
	default:
		r.value = m.copy(value, len(value)/4) // it may well grow again
	}
}

// expect makes room for so many rows in an empty memtable.
func (m *memtable) expect(rows int) {
	m.rows, m.order = make([]memRow, 0, rows), make([]uint32, 0, rows)
	slots := 16
	for slots <= 2*rows {
		slots *= 2
	}
	m.rehash(slots)
}

func (m *memtable) rehash(size int) {
	old := m.slots
	m.slots = make([]slot, size)
	for _, s := range old {
		if s.row == 0 {
			continue
		}
		i := int(s.hash) & (size - 1)
		for m.slots[i].row != 0 {
			i = (i + 1) & (size - 1)
		}
		m.slots[i] = s
	}
}

// cut deletes a range: its own rows there, and those of all that is older.
func (m *memtable) cut(c cut) {
	order := m.sort()
	i, j := m.place(order, []byte(c.from)), m.place(order, []byte(c.to))
	for _, n := range order[i:j] {
		r := &m.rows[n]
		m.size -= len(r.value)
		r.value, r.listed = nil, false
	}
	m.order = slices.Delete(order, i, j)
	m.sorted, m.cuts = len(m.order), m.cuts.with(c)
	m.size += len(c.from) + len(c.to) + cutOverhead
}

// reset empties the memtable for use again. Nothing that it has returned holds any longer.
func (m *memtable) reset() {
	switch {
	case len(m.slots) > 256:
		*m = memtable{}
	case m.size > 0:
		clear(m.slots)
		clear(m.rows)
		*m = memtable{slots: m.slots, rows: m.rows[:0], order: m.order[:0], arena: arena{m.chunk[:0]}}
	}
}

// sort sorts the new rows, and merges them into the rest from the end.
func (m *memtable) sort() []uint32 {
	fresh := m.order[m.sorted:]
	slices.SortFunc(fresh, func(a, b uint32) int { return bytes.Compare(m.rows[a].key, m.rows[b].key) })
	if end := m.sorted; end > 0 {
		for before, n := range slices.Backward(slices.Clone(fresh)) {
			i := m.place(m.order[:end], m.rows[n].key)
			copy(m.order[i+before+1:], m.order[i:end])
			m.order[i+before], end = n, i
		}
	}
	m.sorted = len(m.order)
	return m.order
}

// place returns where a key is, or belongs, among rows that are in order.
func (m *memtable) place(order []uint32, key []byte) int {
	i, _ := slices.BinarySearchFunc(order, key, func(n uint32, key []byte) int { return bytes.Compare(m.rows[n].key, key) })
	return i
}

// seek returns the first row at or after key.
func (m *memtable) seek(key []byte) (r row, ok bool) {
	order := m.sort()
	if i := m.place(order, key); i < len(order) {
		return m.rows[order[i]].row, true
	}
	return row{}, false
}

// An arena packs short strings of bytes into chunks, which the collector frees as usual.
type arena struct{ chunk []byte }

const (
	maxInArena = 2 << 10
	maxChunk   = 16 << 10
)

// copy returns a copy of b, which is not nil. If it is short, it has room for so many bytes more.
func (a *arena) copy(b []byte, spare int) []byte {
	if len(b) > maxInArena {
		return bytes.Clone(b)
	}
	size := min(len(b)+spare, maxInArena)
	if cap(a.chunk)-len(a.chunk) <= size {
		a.chunk = make([]byte, 0, min(max(2*cap(a.chunk), 2*size, 512), maxChunk))
	}
	start := len(a.chunk)
	a.chunk = a.chunk[:start+size]
	return append(a.chunk[start:start:start+size], b...)
}

package lsm

import "slices"

// A memtable holds rows that are in no table yet. Only scans and flushes need
// them in order, so they are sorted on demand.
type memtable struct {
	values map[string][]byte
	keys   []string
	cuts   cuts // its own rows are newer than these
	sorted int  // how many keys, from the first, are in order
	size   int  // about how many bytes of memory it takes
}

// rowOverhead is about what a row takes in memory beyond its key and value.
const rowOverhead = 32

func (m *memtable) put(key string, value []byte) {
	if m.values == nil {
		m.values = map[string][]byte{}
	}
	old, replaced := m.values[key]
	m.values[key] = value
	m.size += len(value) - len(old)
	if !replaced {
		m.keys = append(m.keys, key)
		m.size += len(key) + rowOverhead
	}
}

// cut deletes a range: its own rows there, and those of all that is older.
func (m *memtable) cut(c cut) {
	keys := m.sort()
	i, _ := slices.BinarySearch(keys, c.from)
	j, _ := slices.BinarySearch(keys, c.to)
	for _, key := range keys[i:j] {
		m.size -= len(key) + len(m.values[key]) + rowOverhead
		delete(m.values, key)
	}
	m.keys = slices.Delete(keys, i, j)
	m.sorted, m.cuts = len(m.keys), m.cuts.with(c)
	m.size += len(c.from) + len(c.to) + cutOverhead
}

func (m *memtable) reset() {
	if m.size > 0 {
		clear(m.values)
		m.keys, m.sorted, m.size, m.cuts = m.keys[:0], 0, 0, nil
	}
}

// sort sorts the new keys, and merges them into the rest from the end.
func (m *memtable) sort() []string {
	fresh := m.keys[m.sorted:]
	slices.Sort(fresh)
	if end := m.sorted; end > 0 {
		for n, key := range slices.Backward(slices.Clone(fresh)) {
			i, _ := slices.BinarySearch(m.keys[:end], key)
			copy(m.keys[i+n+1:], m.keys[i:end])
			m.keys[i+n], end = key, i
		}
	}
	m.sorted = len(m.keys)
	return m.keys
}

// seek returns the first row at or after key.
func (m *memtable) seek(key string) (r row, ok bool) {
	keys := m.sort()
	i, _ := slices.BinarySearch(keys, key)
	if i == len(keys) {
		return row{}, false
	}
	return row{[]byte(keys[i]), m.values[keys[i]]}, true
}

package lsm

import "slices"

// A memtable holds rows that are in no table yet. Only scans and flushes need
// them in order, so they are sorted on demand.
type memtable struct {
	values map[string][]byte
	keys   []string
	sorted int // how many keys, from the first, are in order
	size   int // about how many bytes of memory it takes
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

func (m *memtable) reset() {
	if len(m.keys) > 0 {
		clear(m.values)
		m.keys, m.sorted, m.size = m.keys[:0], 0, 0
	}
}

func (m *memtable) sort() []string {
	if len(m.keys)-m.sorted > 16 {
		slices.Sort(m.keys)
		m.sorted = len(m.keys)
	}
	for ; m.sorted < len(m.keys); m.sorted++ {
		key := m.keys[m.sorted]
		i, _ := slices.BinarySearch(m.keys[:m.sorted], key)
		copy(m.keys[i+1:], m.keys[i:m.sorted])
		m.keys[i] = key
	}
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

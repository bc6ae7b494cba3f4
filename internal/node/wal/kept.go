package wal

// A kept value is, or may come to be, in the store.
type kept struct {
	id
	last uint64 // recovery can need it only while the root is below this
}

// keptValues are those that are not yet deleted, oldest first. The end of a list would be cold memory. So the
// latest are only counted, for as long as each has the next sequence and one more entry.
type keptValues struct {
	older []kept
	first kept
	count uint64
}

func (k *keptValues) len() int { return len(k.older) + int(k.count) }

func (k *keptValues) counted(i uint64) kept {
	return kept{id{k.first.incarnation, k.first.sequence + i}, k.first.last + i}
}

func (k *keptValues) add(v kept) {
	if v != k.counted(k.count) {
		k.list()
		k.first = v
	}
	k.count++
}

// list returns them all, and leaves them in older.
func (k *keptValues) list() []kept {
	for i := range k.count {
		k.older = append(k.older, k.counted(i))
	}
	k.first, k.count = k.counted(k.count), 0
	return k.older
}

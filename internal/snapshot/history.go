package snapshot

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"time"
)

// A note is one item of the history that is in no volume yet.
type note struct {
	index uint64
	at    int64
	data  []byte
}

func indexKey(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }

// Note appends to the history. Indexes ascend, and times never descend.
func (t *Tree) Note(index uint64, at int64, data []byte) {
	t.active.history = append(t.active.history, note{index, at, data})
	t.active.size += len(data) + rowOverhead
	t.active.midway = true
}

// Trimmed returns the last index that the history has given up, or 0.
func (t *Tree) Trimmed() uint64 { return t.manifest.trimmed }

// History yields the history from an index on. A miss ends it early, and leaves
// what it has yielded good.
func (x *Txn) History(from uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		t := x.tree
		src := func(tb *table, n int) piece { return x.piece(tb, n, readAhead) }
		for volumes := t.manifest.from(from); len(volumes) > 0; volumes = volumes[1:] {
			for c := (cursor{tables: []table{volumes[0].table()}, from: indexKey(from)}); ; c.i++ {
				if !c.load(src) {
					return
				}
				if c.done || len(c.row.key) != 8 {
					break
				}
				if !yield(binary.BigEndian.Uint64(c.row.key), c.row.value) {
					return
				}
			}
		}
		for _, notes := range [][]note{t.frozen.history, t.active.history} {
			i, _ := slices.BinarySearchFunc(notes, from, func(n note, from uint64) int { return cmp.Compare(n.index, from) })
			for _, n := range notes[i:] {
				if !yield(n.index, n.data) {
					return
				}
			}
		}
	}
}

// Anticipate starts to fetch about size bytes of the history, from an index on.
func (x *Txn) Anticipate(from uint64, size int) {
	for _, v := range x.tree.manifest.from(from) {
		if size <= 0 {
			return
		}
		tb := v.table()
		x.piece(&tb, 0, readAhead)
		size -= tb.size
	}
}

// from returns the volumes that end at or after an index.
func (m *manifest) from(index uint64) []volume {
	i, _ := slices.BinarySearchFunc(m.volumes, index, func(v volume, index uint64) int { return cmp.Compare(v.last, index) })
	return m.volumes[i:]
}

// bind adds notes to m as new volumes, and returns their tables.
func (t *Tree) bind(m *manifest, notes []note) (parcels []parcel) {
	b := &builder{limits: t.limits}
	keys := make([]byte, 0, 8*len(notes))
	for i, n := range notes {
		keys = binary.BigEndian.AppendUint64(keys, n.index)
		b.add(row{keys[8*i:], n.data}, false)
		if b.full() || i == len(notes)-1 {
			d := b.finish(t.shelf)
			m.volumes = append(m.volumes, volume{d.id, n.index, n.at, d.size>>10 + 1})
			parcels = append(parcels, d.parcel)
			b = &builder{limits: t.limits}
		}
	}
	return parcels
}

// trim drops the volumes that ended before a time.
func (m *manifest) trim(before int64) {
	for len(m.volumes) > 0 && (m.volumes[0].at < before || len(m.volumes) > maxVolumes) {
		m.trimmed, m.volumes = m.volumes[0].last, m.volumes[1:]
	}
}

// horizon returns the logged time before which history need not be kept.
func (t *Tree) horizon() int64 {
	if t.cfg.Retention <= 0 {
		return 0
	}
	return t.now - t.cfg.Retention.Milliseconds()
}

// trimDue reports whether the history is so overgrown that a trim is worth a
// checkpoint of its own. Every other checkpoint trims in passing.
func (t *Tree) trimDue() bool {
	slack := min(t.cfg.Retention/4, time.Minute).Milliseconds()
	return t.cfg.Retention > 0 && len(t.manifest.volumes) > 0 && t.manifest.volumes[0].at < t.horizon()-slack
}

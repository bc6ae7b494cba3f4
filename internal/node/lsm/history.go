package lsm

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
)

// A note is one item of the history that is in no volume yet.
type note struct {
	index uint64
	at    int64
	data  []byte
}

func indexKey(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }

// Note appends to the history. Indexes ascend, and running times never descend. It returns its copy of data, which never changes.
func (t *Tree) Note(index uint64, at int64, data []byte) []byte {
	data = t.active.notes.copy(data, 0)
	t.active.history = append(t.active.history, note{index, at, data})
	t.active.size += len(data) + rowOverhead
	t.active.midway = true
	return data
}

// Trimmed returns the last index that the history has given up, or 0.
func (t *Tree) Trimmed() uint64 { return t.manifest.trimmed }

// Trimmed is its tree's.
func (x *Txn) Trimmed() uint64 { return x.tree.Trimmed() }

// LastStored returns the last index in the newest snapshot's history, even if that has been given up, or 0.
func (t *Tree) LastStored() uint64 { return t.manifest.lastNoted() }

func (m *manifest) lastNoted() uint64 {
	if v := m.volumes; len(v) > 0 {
		return v[len(v)-1].last
	}
	return m.trimmed
}

// Ages reports whether there are commands, in the history or the log, that will be given up in time.
func (t *Tree) Ages() bool {
	return t.cfg.Retention > 0 && (t.active.since != 0 || len(t.manifest.volumes) > 0 || t.manifest.deleted != 0)
}

// AgingDue returns the running time at which the next of them must be, or 0.
func (t *Tree) AgingDue() (due int64) {
	if !t.Ready() {
		return 0
	}
	m, oldest := t.manifest, t.active.since
	if len(m.volumes) > 0 {
		oldest = m.volumes[0].at
	}
	if t.cfg.Retention > 0 && oldest != 0 {
		due = oldest + t.cfg.Retention.Milliseconds() + t.trimSlack()
	}
	sooner := func(at int64) { due = min(cmp.Or(due, at), at) }
	if b := t.cfg.Bulk; b != nil && m.deleted != 0 && len(m.runs) > 0 {
		sooner(m.deleted + b.Erasure.Milliseconds())
	}
	//guard:sleeper-flushes-what-it-must-erase false
	if t.cfg.Bulk != nil && t.staleAt() != 0 { // an erasure's time runs only from the flush
		sooner(t.staleAt())
	}
	return due
}

// History yields the history from an index on. A miss ends it early, and leaves
// what it has yielded good.
func (x *Txn) History(from uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		t := x.tree
		src := func(tb *table, n int) piece { return x.piece(tb, n, readAhead) }
		inMemory := func(all ...[]note) {
			for _, notes := range all {
				for _, n := range notesFrom(notes, from) {
					if !yield(n.index, n.data) {
						return
					}
				}
			}
		}
		if t.recent.reach(from) {
			inMemory(t.recent.notes, t.frozen.history, t.active.history)
			return
		}
		var reached uint64
		for _, v := range x.volumesFrom(from) {
			reached = v.last
			for c := (cursor{tables: []table{v.table()}, from: indexKey(from)}); ; c.i++ {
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
		if len(t.manifest.from(max(from, reached+1))) > 0 {
			return // a bundle is not here
		}
		inMemory(t.frozen.history, t.active.history)
	}
}

// Anticipate starts to fetch the history from one index to another, or about size bytes of it.
func (x *Txn) Anticipate(from, last uint64, size int) {
	for _, v := range x.volumesFrom(from) {
		tb := v.table()
		for n := range min(int(tb.id.Pieces), readAhead) { // some may be here, and others not
			x.piece(&tb, n, readAhead-n)
		}
		if size -= tb.size; size <= 0 || v.last >= last {
			return
		}
	}
}

// from returns the volumes that end at or after an index.
func (m *manifest) from(index uint64) []volume { return endingFrom(m.volumes, index) }

func endingFrom(volumes []volume, index uint64) []volume {
	i, _ := slices.BinarySearchFunc(volumes, index, func(v volume, index uint64) int { return cmp.Compare(v.last, index) })
	return volumes[i:]
}

// notesFrom returns the notes at or after an index.
func notesFrom(notes []note, index uint64) []note {
	if len(notes) == 0 || index > notes[len(notes)-1].index {
		return nil
	}
	// Few indexes have no note, so as a rule the first of these is the one.
	notes = notes[len(notes)-1-int(min(notes[len(notes)-1].index-index, uint64(len(notes)-1))):]
	if notes[0].index >= index {
		return notes
	}
	i, _ := slices.BinarySearchFunc(notes, index, func(n note, index uint64) int { return cmp.Compare(n.index, index) })
	return notes[i:]
}

// Noted returns the history's item at an index, or nil if there is none or it has been trimmed.
func (x *Txn) Noted(at uint64) []byte {
	t := x.tree
	switch {
	case at <= t.manifest.trimmed:
		return nil
	case len(t.manifest.from(at)) == 0:
		return t.unflushedNote(at)
	}
	for before, v := range x.volumesFrom(at) {
		return x.notedIn(v, before, at)
	}
	return nil
}

func (x *Txn) notedIn(v volume, before, at uint64) []byte {
	tb, key := v.table(), indexKey(at)
	if x.tree.lookUp(&tb, 0, x.hold) == nil {
		if note, wrong := x.guess(&tb, x.likelyBlocks(v, before, at), key); !wrong {
			return note
		}
	}
	index, _ := x.piece(&tb, 0, 1).(*index)
	if index == nil {
		x.followIndex(tb, key)
		return nil
	}
	n := index.find(key)
	if n == len(index.lasts) {
		return nil
	}
	block, _ := x.piece(&tb, 1+n, 1).(*block)
	if block == nil {
		return nil
	}
	i, found := block.find(key)
	if !found {
		return nil
	}
	return block.stored(block.starts[i]).value
}

// guess looks for a key in some blocks of a table whose index is not here. That is fetched with them,
// for a wrong guess and for later calls, but nobody waits for it yet.
func (x *Txn) guess(tb *table, likely span, key []byte) (value []byte, wrong bool) {
	t, here := x.tree, 0
	for n := likely.from; n < likely.to; n++ {
		if b, _ := t.lookUp(tb, n, x.hold).(*block); b != nil {
			if i, found := b.find(key); found {
				x.blocks = append(x.blocks, tb.span(n, n+1))
				return b.stored(b.starts[i]).value, false
			}
			here++
		}
	}
	if here == likely.to-likely.from {
		return nil, true
	}
	for n := likely.from; n < likely.to; n++ {
		x.piece(tb, n, likely.to-n)
	}
	if x.refusal == nil && !t.expected(pieceID{tb.id, 0}) {
		t.fetch(tb.span(0, 1), x.priority)
	}
	x.followIndex(*tb, key)
	return nil, false
}

// followIndex has the block that holds a key fetched as soon as the table's index is
// here. A transaction that only prefetches is not tried again then.
func (x *Txn) followIndex(tb table, key []byte) {
	t, id, priority := x.tree, pieceID{tb.id, 0}, x.priority
	f := t.fetches[id]
	if f == nil || x.refusal != nil {
		return
	}
	f.then = append(f.then, func() {
		index, _ := t.cache.peek(id).(*index)
		if index == nil {
			return
		}
		n := 1 + index.find(key)
		if n <= len(index.lasts) && !t.expected(pieceID{tb.id, n}) {
			t.fetch(tb.span(n, n+1), priority)
		}
	})
}

func (t *Tree) unflushedNote(index uint64) []byte {
	for _, notes := range [...][]note{t.frozen.history, t.active.history} {
		if rest := notesFrom(notes, index); len(rest) > 0 && rest[0].index == index {
			return rest[0].data
		}
	}
	return nil
}

// likelyBlocks returns the piece of v that would hold an index if all its notes were of one size. They seldom
// are, so if there is bandwidth to spare it adds the nearer of its neighbours.
func (x *Txn) likelyBlocks(v volume, before, index uint64) span {
	t, tb := x.tree, v.table()
	each := float64(v.kilobytes<<10) / float64(v.last-before)
	block := float64(t.limits.ofHistory().block) + each/2 // a block ends after the note that fills it
	place, doubt := float64(index-before-1)*each/block, 0.0
	if x.eager() && t.job.Scheduler.Spare() {
		doubt = 0.5
	}
	piece := func(place float64) int { return min(1+int(max(place, 0)), int(v.id.Pieces)-1) }
	return tb.span(piece(place-doubt), piece(place+doubt)+1)
}

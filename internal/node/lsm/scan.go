package lsm

import (
	"bytes"
	"iter"
	"slices"
)

// Scan yields the keys of from's family, and their values, starting at from.
func (x *Txn) Scan(from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range x.Rows(from) {
			if value != nil && !yield(key, value) {
				return
			}
		}
	}
}

// Rows is Scan, but also yields, with no value, the deleted keys that it has to pass. Which those are
// depends on the merges and the scans so far, so they may only bound the caller's work.
func (x *Txn) Rows(from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range x.rows(x.memtables(), from, readAhead/2) {
			if !x.charge(hashKey(key), row{key, value}) || !yield(key, value) {
				return
			}
		}
	}
}

// rows walks some memtables, newest first, and the tables. At a miss it fetches at least so many pieces.
func (x *Txn) rows(memtables []*memtable, from []byte, ahead int) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		w := walk{txn: x, family: familyOf(from), next: bytes.Clone(from)}
		// As far as the memtables leave no key open, it needs no table.
		begin, _ := past(memtables, from)
		for {
			least := leastIn(memtables, w.next)
			if least.key == nil || compareRow(least, begin) > 0 {
				break
			}
			if !w.reach(least, nil) || !yield(least.key, least.value) {
				return
			}
			begin, _ = past(memtables, bytes.Clone(w.next))
		}
		if !bytes.HasPrefix(begin, w.family) {
			return
		}
		var cs cursors
		first := !x.missed
		for _, r := range slices.Backward(x.tree.manifest.runs) {
			cs = append(cs, newCursor(&r, begin, w.family))
		}
		src := func(tb *table, n int) piece { return x.piece(tb, n, ahead) }
		for ok := cs.load(src); ok; {
			least := leastIn(memtables, w.next)
			if c := cs.least(); c != nil && (least.key == nil || compareRow(c.row, least.key) < 0) {
				if to, hidden := past(memtables, c.row.key); hidden {
					ok = cs.skip(to, src)
					continue
				}
				if least = c.row; bytes.HasPrefix(least.key, w.family) {
					x.found(least)
				}
			}
			if !w.reach(least, cs) || !yield(least.key, least.value) {
				return
			}
			ok = cs.pass(least.key, src)
		}
		cs.runAhead(func(tb *table, n int) piece { return x.piece(tb, n, readAhead) })
		cs.anticipate(src)
		if first && x.excerpt != nil { // one scan's place is little, but a call may have thousands
			x.hold.keepPlace(cs)
		}
	}
}

// A walk is how far one scan has come.
type walk struct {
	txn    *Txn
	family []byte
	next   []byte // the least key that it has not passed

	// The tree has no living row from gap up to next, if the walk has passed any dead bytes there.
	gap  []byte
	dead int
}

// reach moves the walk past the next row, and reports whether that is of its family. The cursors have yet to pass it.
func (w *walk) reach(r row, cs cursors) bool {
	x := w.txn
	if !bytes.HasPrefix(r.key, w.family) {
		if x.excerpt != nil {
			x.excerpt.coverBeside(x.writes.cuts, string(w.next), endOf(w.family))
		}
		return false
	}
	if r.value != nil {
		w.dead = 0
	}
	if r.value == nil || x.excerpt != nil {
		// The transaction may never be committed, so what it hides is neither known nor dead.
		from, to := string(w.next), string(r.key)
		_, own := x.writes.get(r.key, hashKey(r.key))
		//guard:scan-learns-nothing-under-its-own-writes true
		if !own {
			to += "\x00"
		}
		if x.excerpt != nil && cs != nil {
			x.excerpt.coverBeside(x.writes.cuts, from, to)
		}
		//guard:scan-cuts-nothing-that-only-its-try-has-deleted len(x.writes.cuts.within(from, to)) > 0 => false
		if own || len(x.writes.cuts.within(from, to)) > 0 {
			w.dead = 0
		} else if r.value == nil {
			w.passDead(r.key, cs)
		}
	}
	w.next = append(append(w.next[:0], r.key...), 0)
	return true
}

// passDead counts the stored rows of a deleted key, and cuts a long stretch of such. That changes nothing
// that can be read. But no later scan walks there, and a sweep frees the room, which tombstones are too small to ask for.
func (w *walk) passDead(key []byte, cs cursors) {
	t := w.txn.tree
	if t.cfg.Bulk != nil || t.shared(w.family) && !bytes.Equal(w.family, t.cfg.Names) {
		return // a cut's bounds would keep deleted keys beyond their erasure
	}
	if w.dead == 0 {
		w.gap = append(w.gap[:0], key...)
	}
	for _, c := range cs {
		if !c.done && bytes.Equal(c.row.key, key) {
			w.dead += len(key) + len(c.row.value)
		}
	}
	if w.dead >= maxDead/t.limits.scale {
		t.active.cut(cut{string(w.gap), string(key) + "\x00"})
		w.dead = 0
	}
}

// leastIn returns the newest row of the least key, from one on, that the memtables show.
func leastIn(memtables []*memtable, from []byte) (least row) {
	for i, m := range memtables {
		r, ok := m.seek(from)
		for ok {
			to, hidden := past(memtables[:i], r.key)
			if !hidden {
				break
			}
			r, ok = m.seek(to)
		}
		if ok && (least.key == nil || compareRow(r, least.key) < 0) {
			least = r
		}
	}
	return least
}

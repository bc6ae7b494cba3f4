package snapshot

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
)

// A Txn is one try of one call. It sees its own writes, and the tree sees them
// only after Commit. Where it needs a piece that is not here, it starts the
// fetch, carries on as if the keys were absent, and counts as missed.
type Txn struct {
	tree    *Tree
	hold    *Hold
	missed  bool
	writes  memtable
	retired []string
	blocks  []pieceID // that it has read
}

// Begin starts a transaction, and abandons the last one. h may be nil.
func (t *Tree) Begin(h *Hold) *Txn {
	x := &t.txn
	x.hold, x.missed, x.retired, x.blocks = h, false, nil, x.blocks[:0]
	x.writes.reset()
	return x
}

// Missed reports whether anything that the transaction has read may be wrong.
func (x *Txn) Missed() bool { return x.missed }

func (x *Txn) piece(id pieceID, count int) piece {
	p := x.tree.piece(id, count, x.hold)
	x.missed = x.missed || p == nil
	if id.n > 0 {
		x.blocks = append(x.blocks, id)
	}
	return p
}

func (x *Txn) memtables() [3]*memtable {
	return [...]*memtable{&x.writes, &x.tree.active.memtable, &x.tree.frozen.memtable}
}

// smallTable is how many pieces a table may have to be fetched whole, which
// saves the round trip between its index and its block.
const smallTable = 4

// Get returns the value of a key, or nil.
func (x *Txn) Get(key []byte) []byte {
	for _, m := range x.memtables() {
		if value, ok := m.values[string(key)]; ok {
			return value
		}
	}
	hash, runs, sure := hashKey(key), x.tree.manifest.runs, true
	for i := len(runs) - 1; i >= 0; i-- {
		tables := runs[i].from(key)
		if len(tables) == 0 || bytes.Compare(key, tables[0].first) < 0 || bytes.Compare(key, runs[i].floor) < 0 {
			continue
		}
		id, count := tables[0].id, 1
		if id.Pieces <= smallTable {
			count = smallTable
		}
		index, _ := x.piece(pieceID{id, 0}, count).(*index)
		if index == nil {
			sure = false // but go on, to fetch the older indexes in the same round
			continue
		}
		if !index.mayHold(hash) {
			continue
		}
		n := index.find(key)
		if n == len(index.lasts) {
			continue
		}
		block, _ := x.piece(pieceID{id, 1 + n}, 1).(*block)
		if block == nil || !sure {
			return nil
		}
		if i, ok := block.find(key); ok {
			return block.rowAt(block.starts[i]).value
		}
	}
	return nil
}

// Put sets the value of a key, or deletes the key if value is nil. It keeps value.
func (x *Txn) Put(key, value []byte) {
	if len(key) > MaxKey || len(value) > MaxValue {
		panic(fmt.Sprintf("snapshot: a key of %d bytes with a value of %d is too large", len(key), len(value)))
	}
	x.writes.put(string(key), value)
}

// Retire gives up a family for good. Its rows linger until merges drop them, so
// the caller must ask Retired before it reads or writes any family.
func (x *Txn) Retire(family []byte) {
	delete(x.tree.living, string(family))
	x.retired = append(x.retired, string(family))
	x.Put(family, []byte{})
}

// Retired reports whether a family has been given up.
func (x *Txn) Retired(family []byte) bool {
	living := x.tree.living
	if living[string(family)] {
		return false
	}
	if x.Get(family) != nil {
		return true
	}
	if !x.missed {
		if len(living) == maxLiving {
			clear(living)
		}
		living[string(family)] = true
	}
	return false
}

const maxLiving = 1024

// Scan yields the keys of from's family, and their values, starting at from.
func (x *Txn) Scan(from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		family := familyOf(from)
		var cs cursors
		for _, r := range slices.Backward(x.tree.manifest.runs) {
			cs = append(cs, newCursor(&r, from, family))
		}
		src := func(id pieceID) piece { return x.piece(id, readAhead/2) }
		for next, ok := string(from), cs.load(src); ok; {
			var least row
			for _, m := range x.memtables() {
				if r, ok := m.seek(next); ok && (least.key == nil || compareRow(r, least.key) < 0) {
					least = r
				}
			}
			if c := cs.least(); c != nil && (least.key == nil || compareRow(c.row, least.key) < 0) {
				least = c.row
			}
			if !bytes.HasPrefix(least.key, family) || least.value != nil && !yield(least.key, least.value) {
				return
			}
			next, ok = string(least.key)+"\x00", cs.pass(least.key, src)
		}
	}
}

// Commit makes the writes of a transaction that has not missed part of the tree.
func (x *Txn) Commit() {
	if x.missed {
		panic("snapshot: commit after a miss")
	}
	active := x.tree.active
	for _, key := range x.writes.keys {
		active.put(key, x.writes.values[key])
	}
	for _, id := range x.blocks {
		if len(active.blocks) < replayBlocks && !slices.Contains(active.blocks, id) {
			active.blocks = append(active.blocks, id)
		}
	}
	active.retired = append(active.retired, x.retired...)
	active.midway = true
}

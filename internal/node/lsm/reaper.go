package lsm

import (
	"bytes"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A reaper tells a step which of its rows belong to retired families.
//
// The manifest says only how much of each table is dead. If it named the families, it
// would grow with every retirement. So the reaper walks the tombstones beside the rows,
// which come in the same order. A row is dropped only on sight of its tombstone in the
// snapshot that the step started from, and tombstones are never dropped. One with a value does not count: see Txn.RetireFrom.
type reaper struct {
	runs    []run                  // that may have the tombstones
	tainted map[state.TableID]bool // the step's tables that may have dead rows
	merge   *merge                 // over the tombstones, once one is needed

	tombstone []byte // of the family that was last judged
	dead      bool

	// See Tree.orphan.
	hold     *Hold
	fetching bool
}

// newReaper returns the reaper for a step whose inputs are runs[from:to].
func newReaper(runs []run, from, to int) reaper {
	r := reaper{runs: runs[from:], tainted: map[state.TableID]bool{}}
	if runs[from].role == input {
		// A tombstone is newer than its rows, but a merge moves it to the output first.
		r.runs = runs[from-1:]
	}
	for _, run := range runs[from:to] {
		for _, tb := range run.tables {
			if tb.dead > 0 {
				r.tainted[tb.id] = true
			}
		}
	}
	return r
}

// judge reports whether the row at a cursor is dead. If that is not yet known, it has
// started the reads that will tell.
func (r *reaper) judge(t *Tree, at *cursor) (dead, known bool) {
	family := familyOf(at.row.key)
	if !r.tainted[at.tables[0].id] || bytes.Equal(family, tombstones) {
		return false, true
	}
	if t.shared(family) {
		return t.orphan(r, at.row)
	}
	if r.tombstone != nil && bytes.Equal(r.tombstone[len(tombstones):], family) {
		return r.dead, true
	}
	tombstone := appendTombstone(nil, family)
	if r.merge == nil {
		r.merge = newMerge(nil)
		r.merge.batch = 2 // a run's tombstones often fit its first block
		for i := range r.runs {
			r.merge.cursors = append(r.merge.cursors, newCursor(&r.runs[i], tombstone, tombstones))
		}
	}
	src := func(tb *table, n int) piece { return t.feed(r.merge, tb, n) }
	if !r.merge.cursors.seek(tombstone, src) {
		return false, false
	}
	r.tombstone, r.dead = tombstone, slices.ContainsFunc(r.merge.cursors, func(c *cursor) bool {
		//guard:merge-keeps-rows-that-linger len(c.row.value) == 0 => true
		return !c.done && bytes.Equal(c.row.key, tombstone) && len(c.row.value) == 0
	})
	return r.dead, true
}

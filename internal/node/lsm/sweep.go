package lsm

import (
	"bytes"
	"slices"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/store"
)

// maxCuts is how many cuts a manifest may have before tables are swept only to be rid of them.
const maxCuts = 512

// planSweep picks a table that is at least half dead, which is worth the room. Once the history
// has given up a retirement, any dead row will do: what was retired must not be kept for good.
// Failing those, it picks the table with the most cuts, if the manifest has too many.
// The tables of a merge's inputs are about to go anyway.
func (t *Tree) planSweep() *step {
	//guard:erasure-sweeps-every-dead-row false
	overdue := t.manifest.trimmed >= t.manifest.buried
	var marked struct{ run, table, most, all int }
	for i, r := range t.manifest.runs {
		if r.role != settled {
			continue
		}
		for j := range r.tables {
			tb := &r.tables[j]
			if tb.dead > 0 && (tb.dead >= tb.size/2 || overdue) || len(tb.cuts) > 0 && t.hidden(tb) >= tb.size/2 {
				return t.sweepOf(i, j)
			}
			if marked.all += len(tb.cuts); len(tb.cuts) > marked.most {
				marked.run, marked.table, marked.most = i, j, len(tb.cuts)
			}
		}
	}
	if marked.all > maxCuts/t.limits.scale {
		return t.sweepOf(marked.run, marked.table)
	}
	return nil
}

// sweepOf returns the step that sweeps table j of run i. It takes in as many of the next as a step
// should, up to the last that has anything to lose, and drops those that follow and have nothing to keep.
func (t *Tree) sweepOf(i, j int) *step {
	tables := t.manifest.runs[i].tables
	s := &step{from: i, to: i + 1, swept: j, sweptTo: j + 1, oldest: i == 0}
	for n := j + 1; n < min(j+t.stepTables(), j+mostStepTables, len(tables)); n++ {
		if tables[n].dead > 0 || len(tables[n].cuts) > 0 {
			s.sweptTo = n + 1
		}
	}
	for s.sweptTo < len(tables) && t.spent(tables[s.sweptTo]) {
		s.sweptTo++
	}
	s.merge = newMerge([]run{{tables: slices.DeleteFunc(slices.Clone(tables[j:s.sweptTo]), t.spent)}})
	return s
}

// spent reports whether a table can be dropped unread. Only a retired family in
// its range counts as dead, so if that range has just one, and that is not shared, all its rows are.
func (t *Tree) spent(tb table) bool {
	family := familyOf(tb.first)
	//guard:shared-table-is-not-dropped-unread !t.shared(family) => true
	return tb.void() || tb.dead > 0 && bytes.HasPrefix(tb.last, family) && !t.shared(family)
}

// hidden returns about how many of a table's bytes its cuts hide. If that takes an index
// which is not here, it returns 0, and the search for a step is repeated once it is.
func (t *Tree) hidden(tb *table) int {
	if tb.void() {
		return tb.size
	}
	if tb.measured {
		return tb.hidden
	}
	if x, ok := t.cache.peek(pieceID{tb.id, 0}).(*index); ok {
		tb.measure(x)
		return tb.hidden
	}
	if !t.measuring {
		t.measuring = true
		t.fetchToMeasure(*tb)
	}
	return 0
}

func (t *Tree) fetchToMeasure(wanted table) {
	t.shelf.load(t.job, wanted.span(0, 1), record.Background, func(items []store.Item) {
		for _, it := range items {
			x, err := decodePiece(0, it, wanted.id)
			if err != nil {
				t.shelf.lose(wanted.id, err)
				return
			}
			for _, r := range t.manifest.runs {
				if tables := r.from(wanted.last); len(tables) > 0 && tables[0].id == wanted.id {
					tables[0].measure(x.(*index))
				}
			}
		}
		t.measuring, t.planned = false, nil
		t.Maintain(t.now)
	})
}

// measure takes the last key of each block for a sample of the table.
func (t *table) measure(x *index) {
	n := 0
	for _, last := range x.lasts {
		if _, hidden := t.cuts.over(last); hidden {
			n++
		}
	}
	t.hidden, t.measured = t.size*n/max(len(x.lasts), 1), true
}

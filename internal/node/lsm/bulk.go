package lsm

import (
	"bytes"
	"time"
)

// A bulk tree is one whose rows are its commands' payloads, megabytes a second of them. Each byte that it writes,
// every follower reads and writes too, so a worker's bandwidth bounds its rate. This file has what it does to write
// fewer, and to erase what it has deleted. Other trees do none of it. See journal/decisions/appends.md.

// Bulk is the configuration of such a tree.
type Bulk struct {
	// Abridge returns what a volume keeps of a note.
	Abridge func(index uint64, note []byte) []byte
	// Erasure is for how long the rows of a deleted range may stay in tables, before a merge of all runs begins.
	Erasure time.Duration
}

// movable returns the size from which a table is worth keeping as it is.
func (l limits) movable() int { return l.table / 4 }

// fanIn returns how many runs of a level make a merge due. A busy bulk tree
// gathers more of its flushes, whose blocks the cache has for those who read.
func (t *Tree) fanIn(level int, newest *run) int {
	if t.cfg.Bulk != nil && level == 0 && newest.size() >= t.limits.movable() {
		return 2 * t.limits.fanIn
	}
	return t.limits.fanIn
}

// serialSize is the length of the number with which the keys of a series end.
const serialSize = 8

// stretches splits sorted rows so that each long series has tables of its own. A series is rows whose keys differ only
// in their last number. As a rule it grows at its end, so no other table overlaps those, and no merge need rewrite them.
func (t *Tree) stretches(m *memtable, order []uint32) (all [][]uint32) {
	rest, series, size := 0, 0, 0
	for i := 0; i < len(order) && t.cfg.Bulk != nil; i++ {
		r := m.rows[order[i]]
		if size += len(r.key) + len(r.value); i+1 < len(order) && inSeries(r.key, m.rows[order[i+1]].key) {
			continue
		}
		if size >= t.limits.movable() {
			all, rest = append(all, order[rest:series], order[series:i+1]), i+1
		}
		series, size = i+1, 0
	}
	return append(all, order[rest:])
}

func inSeries(a, b []byte) bool {
	n := len(a) - serialSize
	return len(a) == len(b) && n > 0 && bytes.Equal(a[:n], b[:n])
}

// move takes as many tables as it can from the least cursor into the step's output, unread, and reports whether there were any.
func (t *Tree) move(s *step, c *cursor) (moved bool) {
	// An erasure moves none, since a table may have the keys of deleted rows.
	if t.cfg.Bulk == nil || s.swept >= 0 || s.erases || !bytes.Equal(c.row.key, c.tables[0].first) {
		return false
	}
	for len(c.tables) > 0 {
		tb := &c.tables[0]
		if tb.size < t.limits.movable() || len(tb.cuts) > 0 || tb.dead > 0 {
			break
		}
		for _, other := range s.merge.cursors {
			//guard:moved-table-overlaps-no-other-row false
			if other != c && !other.done && compareRow(other.row, tb.last) <= 0 {
				return moved
			}
		}
		s.moved, moved = append(s.moved, tb.id), true
		c.skip(append(bytes.Clone(tb.last), 0))
	}
	return moved
}

// maxRecent bounds the bytes of flushed notes that stay in memory whole, for readers near the history's end.
const maxRecent = 2 << 20

// recent is those notes. They run on into the unflushed ones.
type recent struct {
	notes []note
	size  int
}

func (r *recent) add(flushed []note, trimmed uint64, scale int) {
	for _, n := range flushed {
		r.notes, r.size = append(r.notes, n), r.size+len(n.data)+rowOverhead
	}
	for len(r.notes) > 0 && (r.size > maxRecent/scale || r.notes[0].index <= trimmed) {
		r.size -= len(r.notes[0].data) + rowOverhead
		r.notes[0], r.notes = note{}, r.notes[1:]
	}
}

func (r *recent) reach(index uint64) bool { return len(r.notes) > 0 && r.notes[0].index <= index }

// erasureDue reports whether deleted rows have been kept for long enough.
func (t *Tree) erasureDue() bool {
	b, since := t.cfg.Bulk, t.manifest.deleted
	//guard:erasure-merges-all-runs since != 0 => since < 0
	return b != nil && since != 0 && t.now-since >= b.Erasure.Milliseconds() && len(t.manifest.runs) > 0
}

// planErasure starts a merge of all runs, if that is due and no other is half done. It leaves nothing that is hidden.
func (t *Tree) planErasure() *step {
	runs := t.manifest.runs
	if !t.erasureDue() {
		return nil
	}
	for _, r := range runs {
		if r.role != settled {
			return nil
		}
	}
	s := &step{merge: newMerge(runs), to: len(runs), swept: -1, oldest: true, erases: true}
	t.merges[runs[0].level] = s.merge
	return s
}

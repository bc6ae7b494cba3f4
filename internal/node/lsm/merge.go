package lsm

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// A step makes a few tables, which a checkpoint then installs. It is either
// the next stretch of a merge, or a sweep, which rewrites neighbouring tables without their
// retired families and the rows that their cuts hide.
//
// Runs are named by their place in the manifest. That holds from planning to
// installing, since all that can come between is a flush, which appends.
type step struct {
	merge    *merge
	from, to int  // the input runs
	swept    int  // the first table's place in run from, or -1 in a merge
	sweptTo  int  // the end of the tables that it sweeps
	oldest   bool // no older run has rows for a deletion to hide
	erases   bool // it is part of a merge of all runs: see planErasure

	reaper  reaper
	retired []string // families that flushes have retired since it was planned
	cuts    cuts     // and the ranges that they have deleted
	deletes bool     // see changes

	builder builder
	waiting bool // for a piece
	began   time.Duration

	ready  bool
	drafts []*draft
	moved  []state.TableID // tables of the inputs that follow the drafts in the output, as they are
	floor  []byte          // where the next step starts; nil after the last
}

// A merge is the cursors over a step's inputs, and what they have read ahead.
// It bypasses the cache, which would otherwise lose what calls need.
type merge struct {
	cursors cursors
	ahead   map[pieceID]store.Item // with no key while on its way
	batch   int                    // how many pieces of a table it reads at once
}

const (
	// mostStepTables bounds the memory of a step.
	mostStepTables = 8
	// longestStep is after how long a merge's step begins no further table, so that a short-lived leader gets somewhere.
	longestStep = 500 * time.Millisecond
)

// stepTables returns how many tables a step should make. Its checkpoint writes the whole manifest, each
// part of which is about as large as a table. With one table a step, a large tree would write little else.
func (t *Tree) stepTables() int {
	return min(max(len(t.manifest.parts), 1), mostStepTables*t.limits.scale)
}

// plan starts the most pressing step, if any is due.
func (t *Tree) plan() {
	if s := t.planErasure(); s != nil {
		t.start(s)
	} else if s := t.planMerge(); s != nil {
		t.start(s)
	} else if s := t.planSweep(); s != nil {
		t.start(s)
	}
}

// planMerge picks the lowest level that is full or half merged.
func (t *Tree) planMerge() *step {
	runs := t.manifest.runs
	for from, to := len(runs), len(runs); from > 0; to = from {
		level := runs[to-1].level
		for from > 0 && runs[from-1].level == level {
			from--
		}
		fanIn := t.fanIn(level, &runs[to-1])
		s := &step{from: from, to: min(to, from+2*fanIn), swept: -1, oldest: from == 0}
		if runs[from].role == output {
			for s.from, s.to = from+1, from+1; s.to < to && runs[s.to].role == input; {
				s.to++
			}
			s.erases = from == 0 && t.manifest.erasing
		} else if to-from < fanIn {
			continue
		}
		if t.merges[level] == nil {
			t.merges[level] = newMerge(runs[s.from:s.to])
		}
		s.merge = t.merges[level]
		//guard:merge-sees-cuts-made-between-its-steps skip
		s.merge.renew(runs[s.from:s.to])
		return s
	}
	return nil
}

func newMerge(inputs []run) *merge {
	m := &merge{ahead: map[pieceID]store.Item{}, batch: readAhead}
	for _, r := range slices.Backward(inputs) {
		m.cursors = append(m.cursors, newCursor(&r, nil, nil))
	}
	return m
}

// renew moves the cursors to the latest manifest's entries for their tables, which may have
// more cuts. It drops what was read ahead for blocks that they have skipped.
func (m *merge) renew(inputs []run) {
	reached := map[state.TableID]int{}
	for i, c := range m.cursors {
		tables := inputs[len(inputs)-1-i].tables
		if c.tables = tables[len(tables)-len(c.tables):]; len(c.tables) > 0 {
			reached[c.tables[0].id] = c.n
		}
	}
	maps.DeleteFunc(m.ahead, func(id pieceID, _ store.Item) bool {
		n, current := reached[id.table]
		return !current || id.n < n
	})
}

func (t *Tree) start(s *step) {
	s.builder = builder{limits: t.limits, filtered: true}
	s.reaper = newReaper(t.manifest.runs, s.from, s.to)
	s.retired, s.cuts = slices.Clone(t.frozen.retired), slices.Clone(t.frozen.cuts)
	s.deletes = t.frozen.deletes
	t.step, s.began = s, t.job.Loop.Now()
	t.yield(t.work)
}

func (t *Tree) work() {
	s := t.step
	cs := s.merge.cursors
	src := func(tb *table, n int) piece { return t.feed(s.merge, tb, n) }
	var (
		last *block
		warm bool // last is protected in the cache, so its rows should stay there
		done stride
	)
	for loaded := cs.load(src); loaded; {
		c := cs.least()
		if c != nil && t.move(s, c) {
			loaded = cs.load(src)
			continue
		}
		if c == nil || len(s.moved) > 0 || s.builder.full() && t.lastTable(s) {
			t.yield(func() { t.finish(c) })
			return
		}
		if s.builder.full() {
			t.yield(func() { t.endTable(s); t.yield(t.work) })
			return
		}
		if done.full() {
			t.yield(t.work)
			return
		}
		r := c.row
		if c.block != last {
			last, warm = c.block, t.cache.protects(c.piece())
		}
		dead, known := s.reaper.judge(t, c)
		if !known {
			break
		}
		if !dead && (r.value != nil || !s.oldest) {
			s.builder.add(r, warm && !t.cfg.Rare(r.key))
		}
		done.add(r)
		loaded = cs.pass(r.key, src)
	}
	s.waiting = true
	for _, c := range cs { // all that will soon run dry wait the same round trip
		if c.block != nil {
			t.readAhead(s.merge, &c.tables[0], c.n+1)
		}
	}
}

// lastTable reports whether a step should end with the table that it has filled.
func (t *Tree) lastTable(s *step) bool {
	return s.swept < 0 && (len(s.drafts)+1 >= t.stepTables() || t.job.Loop.Now()-s.began >= longestStep)
}

func (t *Tree) endTable(s *step) {
	if !s.builder.empty() {
		s.drafts = append(s.drafts, s.builder.finish(t.shelf))
	}
	s.builder = builder{limits: t.limits, filtered: true}
}

func (t *Tree) finish(next *cursor) {
	s := t.step
	s.reaper.hold.Release()
	t.endTable(s)
	if next != nil {
		s.floor = bytes.Clone(next.row.key)
	} else if s.swept < 0 {
		t.merges[t.manifest.runs[s.from].level] = nil
	}
	s.ready = true
	t.Maintain(t.now)
}

// feed is the source of a merge's cursors.
func (t *Tree) feed(m *merge, tb *table, n int) piece {
	id := pieceID{tb.id, n}
	p := t.cache.peek(id)
	if it := m.ahead[id]; p == nil && it.Key != nil {
		var err error
		if p, err = decodePiece(id.n, it, id.table); err != nil {
			t.shelf.lose(id.table, err)
			return nil
		}
	}
	if p == nil {
		t.readAhead(m, tb, n)
		return nil
	}
	delete(m.ahead, id)
	return p
}

func (t *Tree) readAhead(m *merge, tb *table, first int) {
	sp := tb.span(first, first)
	for ; sp.to < min(first+m.batch, int(sp.table.Pieces)); sp.to++ {
		id := pieceID{sp.table, sp.to}
		if _, asked := m.ahead[id]; asked || sp.to == first && t.cache.peek(id) != nil {
			break
		}
		m.ahead[id] = store.Item{}
	}
	if sp.to <= sp.from {
		return
	}
	t.shelf.load(t.job, sp, record.Background, func(items []store.Item) {
		for i, it := range items {
			id := pieceID{sp.table, sp.from + i}
			if _, wanted := m.ahead[id]; wanted {
				m.ahead[id] = it
			}
		}
		if s := t.step; s != nil && s.waiting && (s.merge == m || s.reaper.merge == m) {
			s.waiting = false
			t.work()
		}
	})
}

// install applies the step to m, and returns the tables that it replaces.
func (s *step) install(m *manifest, l limits) (replaced []state.TableID) {
	inputs := m.runs[s.from:s.to]
	var made []table
	for _, d := range s.drafts {
		// A flush may have retired more since the step began.
		for _, name := range s.retired {
			family := []byte(name)
			d.bury(family, d.index.share(family))
		}
		//guard:step-inherits-cuts-made-while-it-ran skip
		d.mark(s.cuts)
		made = append(made, d.table)
	}
	if s.swept >= 0 {
		r := &inputs[0]
		for _, t := range r.tables[s.swept:s.sweptTo] {
			replaced = append(replaced, t.id)
		}
		if r.tables = slices.Replace(r.tables, s.swept, s.sweptTo, made...); len(r.tables) == 0 {
			m.runs = slices.Delete(m.runs, s.from, s.to)
		}
		return replaced
	}

	fresh, level := inputs[0].role == settled, inputs[0].level
	if s.erases {
		//guard:erasure-leaves-later-deletion-for-the-next fresh && s.deletes => false
		if m.erasing = s.floor != nil; fresh && s.deletes {
			m.deleted = m.runningTime()
		} else if fresh {
			m.deleted = 0
		}
	}
	moved := make([]table, len(s.moved)) // as m has them, with any cuts that were flushed meanwhile
	for i := range inputs {
		r := &inputs[i]
		var rest []table
		if s.floor != nil {
			rest = r.from(s.floor)
		}
		for _, t := range r.tables[:len(r.tables)-len(rest)] {
			if n := slices.Index(s.moved, t.id); n >= 0 {
				moved[n] = t
			} else {
				replaced = append(replaced, t.id)
			}
		}
		r.level, r.role, r.floor, r.tables = level, input, s.floor, rest
	}
	made = append(made, moved...)
	at, end := s.from-1, s.to
	if fresh {
		at, end = s.from, s.to+1
		m.runs = slices.Insert(m.runs, at, run{level: level, role: output})
	}
	out := &m.runs[at]
	if out.tables = append(out.tables, made...); s.floor != nil {
		return replaced
	}
	if out.role = settled; out.size() >= l.promotion(level) && level+1 < maxLevels {
		out.level++
	}
	if len(out.tables) > 0 {
		at++
	}
	m.runs = slices.Delete(m.runs, at, end)
	return replaced
}

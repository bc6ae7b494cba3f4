package lsm

// A flush turns frozen changes into tables: a run of their rows, and volumes of their
// notes. Like a merge, it works a stride at a time.
type flush struct {
	changes *changes
	dead    families
	order   []uint32   // the rows that are still to be added, in order
	later   [][]uint32 // further stretches of them, which begin new tables
	notes   []note     // likewise
	builder builder

	tables  []*draft
	volumes []volume
	history []*draft // one for each volume
}

// startFlush freezes the changes so far, and ends in a checkpoint.
func (t *Tree) startFlush() {
	c := t.active
	t.frozen, t.active = c, &changes{progress: c.progress, salvaged: c.salvaged}
	t.active.expect(min(len(c.rows), 1024))
	t.active.history = make([]note, 0, min(len(c.history), 1024))
	t.writing, t.nextFlush = true, t.job.Loop.Now()+t.limits.pause
	if t.step != nil {
		t.step.deletes = t.step.deletes || c.deletes
		t.step.retired = append(t.step.retired, c.retired...)
		for _, deleted := range c.cuts {
			t.step.cuts = t.step.cuts.with(deleted)
		}
	}
	t.yield(func() {
		f := &flush{changes: c, dead: setOf(c.retired), later: t.stretches(&c.memtable, c.sort()), notes: c.history}
		f.builder = builder{limits: t.limits, filtered: true}
		t.yield(func() { t.flushRows(f) })
	})
}

func (t *Tree) flushRows(f *flush) {
	b := &f.builder
	var done stride
	for len(f.order) == 0 && len(f.later) > 0 {
		f.order, f.later = f.later[0], f.later[1:]
	}
	for len(f.order) > 0 && !done.full() && !b.full() {
		r := f.changes.rows[f.order[0]].row
		f.order = f.order[1:]
		//guard:request-ids-outlive-snapshot !f.dead.covers(r.key) && KindOf(r.key) != 'a'
		if !f.dead.covers(r.key) {
			b.add(r, true)
		}
		done.add(r)
	}
	if b.full() || len(f.order) == 0 && !b.empty() {
		f.tables = append(f.tables, b.finish(t.shelf))
		*b = builder{limits: t.limits, filtered: true}
	}
	if len(f.order)+len(f.later) > 0 {
		t.yield(func() { t.flushRows(f) })
		return
	}
	*b = builder{limits: t.limits.ofHistory()}
	t.yield(func() { t.flushNotes(f) })
}

func (t *Tree) flushNotes(f *flush) {
	b := &f.builder
	var done stride
	for len(f.notes) > 0 && !done.full() {
		n := f.notes[0]
		f.notes = f.notes[1:]
		r := row{indexKey(n.index), n.data}
		if done.add(r); t.cfg.Bulk != nil {
			r.value = t.cfg.Bulk.Abridge(n.index, n.data)
		}
		b.add(r, true)
		if b.full() || len(f.notes) == 0 {
			d := b.finishAs(t.nameVolume)
			f.volumes = append(f.volumes, volume{d.id, n.index, n.at, d.size>>10 + 1})
			f.history = append(f.history, d)
			*b = builder{limits: t.limits.ofHistory()}
		}
	}
	if len(f.notes) > 0 {
		t.yield(func() { t.flushNotes(f) })
		return
	}
	t.checkpoint(f)
}

func (p *Progress) runningTime() int64 { return max(p.At-p.Timeline.Skipped, 1) }

// install applies the flush to m.
func (f *flush) install(m *manifest) {
	if m.Progress = f.changes.progress; f.changes.deletes && m.deleted == 0 {
		m.deleted = m.runningTime()
	}
	//guard:deleted-range-outlives-snapshot skip
	m.mark(f.changes.cuts)
	var r run
	for _, d := range f.tables {
		r.tables = append(r.tables, d.table)
	}
	if len(r.tables) > 0 {
		m.runs = append(m.runs, r)
	}
	m.volumes = append(m.volumes, f.volumes...)
	m.trim(f.changes.salvaged)
}

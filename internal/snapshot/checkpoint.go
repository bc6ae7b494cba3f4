package snapshot

import (
	"bytes"
	"time"
)

// upkeep is the part of a Tree that makes snapshots.
//
// One checkpoint is written at a time. It carries a flush of the changes, a
// finished merge step, or both, and the manifest that results. The next step is
// prepared meanwhile, so a flush never waits for a merge's reads, nor does a
// stream of flushes starve the merges.
type upkeep struct {
	now       int64 // the group's time, as of the last Maintain
	writing   bool
	owed      bool          // a flush is due, and waits for the entry's end
	nextFlush time.Duration // see limits.pause
	step      *step
	planned   *manifest         // the last that was searched for a step
	merges    [maxLevels]*merge // kept between steps, for what they have read ahead
}

// Advance marks the end of a log entry of so many bytes. Only such a point can
// become a snapshot.
func (t *Tree) Advance(p Progress, size int) {
	a := t.active
	a.progress, a.logged, a.midway = p, a.logged+size, false
	if t.owed {
		t.Maintain(t.now)
	}
}

// Maintain starts what upkeep is due, and carries on while more is. now is the
// group's time.
func (t *Tree) Maintain(now int64) {
	if t.now, t.owed = now, false; !t.Ready() {
		return
	}
	if t.step == nil && t.planned != t.manifest {
		t.planned = t.manifest
		t.plan()
	}
	if t.writing {
		return
	}
	flush := t.flushDue()
	if flush && t.active.midway {
		flush, t.owed = false, true
	}
	if stepped := t.step != nil && t.step.ready; flush || stepped || t.trimDue() {
		t.checkpoint(flush, stepped)
	}
}

func (t *Tree) flushDue() bool {
	a, l := t.active, t.limits
	// Every checkpoint rewrites the manifest, so a large one calls for fewer.
	due := min(max(l.flush, 3*t.manifest.stored/l.scale), 6*l.flush)
	if t.job.Loop.Now() < t.nextFlush && len(a.blocks) < replayBlocks {
		due = max(due, 4*l.flush) // a busy group's larger runs are merged once less
	}
	retention := t.cfg.Retention.Milliseconds()
	stale := len(a.history) > 0 && retention > 0 && t.now-a.history[0].at >= retention/4
	// A short command can write a long value or give a long answer.
	swollen := a.size >= due*amplification || t.Full()
	return a.logged >= due || a.logged > 0 && (stale || swollen)
}

// Full reports whether the changes that no table holds take so much memory that
// the next entry must wait for a flush.
func (t *Tree) Full() bool { return t.Unflushed() >= maxUnflushed/t.limits.scale }

// Unflushed returns about how many bytes of memory those changes take.
func (t *Tree) Unflushed() int { return t.active.size + t.frozen.size }

// Flush starts a checkpoint of all that has been applied, unless one is being
// written or an entry is half applied.
func (t *Tree) Flush() {
	if !t.writing && !t.active.midway && t.active.logged > 0 {
		t.checkpoint(true, t.step != nil && t.step.ready)
	}
}

// Busy reports whether upkeep is under way.
func (t *Tree) Busy() bool { return t.writing || t.step != nil }

func (t *Tree) checkpoint(flush, stepped bool) {
	m := t.manifest.clone()
	var drafts []*draft
	var parcels []parcel
	var replaced []TableID
	if flush {
		t.frozen, t.active = t.active, &changes{progress: t.active.progress}
		t.active.values = make(map[string][]byte, min(len(t.frozen.keys), 1024))
		t.nextFlush = t.job.Loop.Now() + t.limits.pause
		m.Progress = t.frozen.progress
		t.bury(m, t.frozen.retired)
		if t.step != nil {
			t.step.retired = append(t.step.retired, t.frozen.retired...)
		}
		drafts = t.flush(m, t.frozen)
		parcels = t.bind(m, t.frozen.history)
	}
	flushed := len(drafts)
	if stepped {
		if replaced = t.step.install(m, t.limits); t.step.draft != nil {
			drafts = append(drafts, t.step.draft)
		}
	}
	m.trim(t.horizon())
	for _, d := range drafts {
		parcels = append(parcels, d.parcel)
	}
	root := Root{m.Position, m.Term, t.shelf.name(1), m.Version}
	parcels = append(parcels, m.pack(root.Manifest, t.shelf)...)
	t.shelf.stamp(t.shelf.begin(root), root.Manifest, m)

	t.writing = true
	t.shelf.put(t.job, parcels, func() {
		t.adopt(m)
		t.frozen, t.writing = &changes{}, false
		if stepped {
			t.step = nil
		}
		for _, id := range replaced {
			t.cache.evict(id)
		}
		for i, d := range drafts {
			t.cache.admit(d, i < flushed)
		}
		if t.cfg.Checkpointed(root); !t.job.Loop.Closed() {
			t.Maintain(t.now)
		}
	})
}

// flush adds c's rows to m as a new run, and returns its tables.
func (t *Tree) flush(m *manifest, c *changes) (drafts []*draft) {
	dead := setOf(c.retired)
	b := &builder{limits: t.limits, filtered: true}
	for _, key := range c.sort() {
		if r := (row{[]byte(key), c.values[key]}); !dead.covers(r.key) {
			b.add(r, true)
		}
		if b.full() {
			drafts = append(drafts, b.finish(t.shelf))
			b = &builder{limits: t.limits, filtered: true}
		}
	}
	if !b.empty() {
		drafts = append(drafts, b.finish(t.shelf))
	}
	var r run
	for _, d := range drafts {
		r.tables = append(r.tables, d.table)
	}
	if len(r.tables) > 0 {
		m.runs = append(m.runs, r)
	}
	return drafts
}

// bury counts newly retired families against the tables that may hold them.
func (t *Tree) bury(m *manifest, families []string) {
	for _, name := range families {
		family := []byte(name)
		for _, r := range m.runs {
			tables := r.from(family)
			for i := 0; i < len(tables) && bytes.Compare(familyOf(tables[i].first), family) <= 0; i++ {
				// The command that retired the family has brought most of these
				// indexes. For any other, guess too much, not too little.
				tb := &tables[i]
				size := tb.largest
				if x, ok := t.cache.peek(pieceID{tb.id, 0}).(*index); ok {
					size = x.share(family)
				}
				tb.bury(family, size)
			}
		}
	}
}

// bury counts a retired family's bytes as dead, if it is within the table's range.
func (t *table) bury(family []byte, size int) {
	if bytes.Compare(familyOf(t.first), family) <= 0 && bytes.Compare(family, t.last) <= 0 {
		t.dead = min(t.dead+size, t.size)
	}
}

// families is a set of retired families.
type families map[string]bool

func setOf(names []string) families {
	set := make(families, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

// covers reports whether key can be dropped.
func (f families) covers(key []byte) bool { return len(f) > 0 && f[string(familyOf(key))] }

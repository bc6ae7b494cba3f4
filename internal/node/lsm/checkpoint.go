package lsm

import (
	"bytes"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// upkeep is the part of a Tree that makes snapshots.
//
// One checkpoint is written at a time. It carries a flush of the changes, a
// finished merge step, or both, and the manifest that results. The next step is
// prepared meanwhile, so a flush never waits for a merge's reads, nor does a
// stream of flushes starve the merges.
type upkeep struct {
	now       int64 // the running time, as of the last Maintain
	writing   bool
	upload    *record.Upload // once its tables are made
	owed      bool           // a flush is due, and waits for the entry's end
	nextFlush time.Duration  // see limits.pause
	step      *step
	measuring bool // see Tree.hidden
	salvage   *salvage
	series    state.TableID     // the last volume that it has made in a series
	planned   *manifest         // the last that was searched for a step
	merges    [maxLevels]*merge // kept between steps, for what they have read ahead
}

// Advance marks the end of a log entry of so many bytes. Only such a point can
// become a snapshot.
func (t *Tree) Advance(p Progress, size int) {
	a := t.active
	a.progress, a.logged, a.midway = p, a.logged+size, false
	if a.since == 0 && len(a.history)+a.passed > 0 {
		a.since = p.At - p.Timeline.Skipped
	}
	if t.owed {
		t.Maintain(t.now)
	}
}

// filterLife is for how many milliseconds Tree.filters keeps one. The cache must learn that it is in use, or may have dropped it.
const filterLife = 10_000

// Maintain starts what upkeep is due, and carries on while more is. now is the running
// time, by which the history ages: the group's, less every leap of the clock that nothing confirmed.
func (t *Tree) Maintain(now int64) {
	if now/filterLife != t.now/filterLife {
		clear(t.filters)
	}
	if t.now, t.owed = now, false; !t.Ready() {
		return
	}
	if t.step == nil && (t.planned != t.manifest || t.erasureDue()) {
		t.planned = t.manifest
		t.plan()
	}
	t.planSalvage()
	if t.writing {
		return
	}
	due := t.flushDue()
	t.owed = due && t.active.midway
	switch {
	case due && !t.owed:
		t.startFlush()
	case t.stepped():
		t.checkpoint(nil)
	}
}

// stepped reports whether a step waits for a checkpoint to install it.
func (t *Tree) stepped() bool { return t.step != nil && t.step.ready }

// A stride counts the upkeep that is done at a time, about a quarter of a millisecond's
// worth. The loop serves calls in between.
type stride struct{ rows, bytes int }

const (
	strideRows  = 384
	strideBytes = 64 << 10
)

func (s *stride) add(r row) {
	s.rows++
	s.bytes += len(r.key) + len(r.value)
}

func (s *stride) full() bool { return s.rows >= strideRows || s.bytes >= strideBytes }

// yield runs the next stride in a later turn.
func (t *Tree) yield(next func()) { t.job.Loop.After(time.Microsecond, next) }

// flushSize returns the bytes of log that make a flush due.
func (t *Tree) flushSize() int {
	l := t.limits
	// Every checkpoint rewrites the manifest, so a large one calls for fewer.
	size := min(max(l.flush, 3*t.manifest.stored/l.scale), 6*l.flush)
	if t.job.Loop.Now() < t.nextFlush && len(t.active.blocks) < replayBlocks {
		size = max(size, 4*l.flush) // a busy group's larger runs are merged once less
	}
	if t.job.Loop.Now() < t.nextFlush && t.cfg.Bulk != nil {
		size = 8 * l.flush // whatever it has read: replayBytes bounds that
	}
	return size
}

// swollen reports whether the changes are due a flush for the memory that they take. A
// short command can write a long value or give a long answer, and a salvage logs nothing.
func (t *Tree) swollen() bool { return t.active.size >= t.flushSize()*amplification || t.Full() }

// staleAt returns when the oldest change will have waited too long for a flush, or 0.
func (t *Tree) staleAt() int64 {
	if t.active.since == 0 || t.cfg.Retention <= 0 {
		return 0
	}
	return t.active.since + min(t.cfg.Retention/4, maxStale).Milliseconds()
}

func (t *Tree) flushDue() bool {
	a, staleAt := t.active, t.staleAt()
	stale := staleAt != 0 && t.now >= staleAt
	laborious := a.chained || a.read >= replayBytes || len(a.history)+a.passed >= replayCommands
	return a.logged >= t.flushSize() || a.logged > 0 && (stale || laborious) || t.swollen() || t.trimDue()
}

// Full reports whether the changes that no table holds take so much memory that
// the next entry must wait for a flush.
func (t *Tree) Full() bool { return t.Unflushed() >= maxUnflushed/t.limits.scale }

// Unflushed returns about how many bytes of memory those changes take.
func (t *Tree) Unflushed() int { return t.active.size + t.frozen.size }

// ReplayBytes returns the size of the blocks that commands have read since the last flush began.
func (t *Tree) ReplayBytes() int { return t.active.read }

// Flush starts a checkpoint of all that has been applied, unless one is being
// written or an entry is half applied.
func (t *Tree) Flush() {
	if !t.writing && !t.active.midway && (t.active.logged > 0 || t.active.size > 0) {
		t.startFlush()
	}
}

// Busy reports whether upkeep is under way.
func (t *Tree) Busy() bool { return t.writing || t.step != nil || t.salvage != nil || t.measuring }

// Writing reports whether a checkpoint is under way, and when that last came nearer its end.
func (t *Tree) Writing() (moved time.Duration, ok bool) {
	if t.upload != nil {
		return t.upload.Moved(), true
	}
	return t.job.Loop.Now(), t.writing
}

// checkpoint writes the next snapshot, with a flush if f is not nil, and a step if one is ready.
func (t *Tree) checkpoint(f *flush) {
	m, stepped := t.manifest.clone(), t.stepped()
	var tables, history []*draft
	var replaced []state.TableID
	if f != nil {
		t.bury(m, f.changes.retired)
		f.install(m)
		if len(f.changes.retired) > 0 && !t.manifest.hasDead() {
			m.buried = m.lastNoted()
		}
		if f.changes.overdue {
			m.buried = min(m.buried, m.trimmed)
		}
		if (len(f.changes.retired) > 0 || f.changes.lingering) && m.orphaned == 0 {
			m.orphaned = m.lastNoted()
		}
		//guard:flush-trims-only-history-whose-rows-it-has insert m.trim(t.active.salvaged)
		tables, history = f.tables, f.history
	}
	if stepped {
		replaced = t.step.install(m, t.limits)
		tables = append(tables, t.step.drafts...)
	}
	if stepped || t.step == nil {
		t.buryOrphans(m)
	}
	parcels := t.bundleOne(m)
	for i, d := range slices.Concat(history, tables) {
		d.parcel.lasts = i < len(history) || d.lasts()
		parcels = append(parcels, d.parcel)
	}
	root := state.Root{LogIndex: m.LogIndex, Term: m.Term, Manifest: t.shelf.name(1), Version: m.Version}
	parcels = append(parcels, m.pack(root.Manifest, t.shelf)...)
	t.shelf.stamp(t.shelf.begin(root), root.Manifest, m)

	t.writing, t.upload = true, t.job.Upload()
	t.shelf.put(t.upload.Write, parcels, func() {
		t.adopt(m)
		for _, e := range t.excerpts {
			//guard:excerpt-follows-flushes &t.frozen.memtable => &memtable{}
			e.apply(&t.frozen.memtable)
		}
		if t.cfg.Bulk != nil {
			t.recent.add(t.frozen.history, m.trimmed, t.limits.scale)
		}
		t.frozen, t.writing, t.upload = &changes{}, false, nil
		if stepped {
			t.step = nil
		}
		for _, id := range replaced {
			t.cache.evict(id)
		}
		for _, d := range history {
			t.cache.admit(d)
		}
		for _, d := range tables {
			t.cache.admit(d)
			for i := range d.blocks {
				t.settle(pieceID{d.id, 1 + i})
			}
		}
		t.cfg.Checkpointed(root)
		if !t.job.Loop.Closed() {
			t.Maintain(t.now)
		}
	})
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

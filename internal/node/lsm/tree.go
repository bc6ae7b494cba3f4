package lsm

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// TreeConfig is what a Tree needs. But for Rare and MayWarm, its callbacks are never called from
// within a method of Tree or Txn.
type TreeConfig struct {
	Shelf     *Shelf
	Retention time.Duration // how long the history stays readable
	// Salvage is shown each note before the history gives it up, perhaps more than once,
	// and writes whatever rows must outlive it.
	Salvage func(x *Txn, index uint64, note []byte)
	// Rare reports whether a key is of those that are often looked for and seldom found.
	// The cache prefers other rows.
	Rare func(key []byte) bool
	Bulk *Bulk // nil for most trees
	// Shared lists the families whose rows belong to others, and Owner returns a row's, or nil. See shared.go.
	Shared [][]byte
	Owner  func(key, value []byte) (family []byte)
	// Names is a shared family of which only the values need be erased. None of its rows is ever cut.
	Names []byte
	// Opened is told how far the root had got. Until then the tree is unusable.
	Opened func(Progress)
	// MayWarm, if set, can put off the reads that nobody has asked for.
	MayWarm func() bool
	// Wake is told that a fetch has ended.
	Wake func()
	// Checkpointed is given each new snapshot, once all of it is on the shelf.
	Checkpointed func(state.Root)
}

// A Tree is a snapshot and the changes since: an ordered key space, and a
// history that only grows at one end and is trimmed at the other.
type Tree struct {
	cfg    TreeConfig
	shelf  *Shelf
	cache  *Cache
	job    *record.Access
	limits limits

	manifest *manifest
	outgrown bool
	overcut  bool
	// filters has one for each run: that of its only table if a call has used it lately, and else one that admits
	// all. A new ID is looked for in every run, and this spares it a dozen cache misses in each.
	filters []filter
	active  *changes // since the last flush began
	frozen  *changes // being flushed, else empty
	recent  recent
	living  memtable // some families known not to be retired, since every call asks
	names   *names   // or nil

	fetches map[pieceID]*fetch
	awaited int // about how many bytes those take that calls may wait for

	excerpts []*excerpt // of the holds that have one

	warming
	upkeep
	jobRoom record.Job
}

// changes is what a stretch of the log did.
type changes struct {
	memtable
	retired  []string
	history  []note
	notes    arena            // for their data
	passed   int              // commands that have left no note
	blocks   map[pieceID]bool // that it has read
	read     int              // about how many bytes those take
	chained  bool             // one command has read so many that a replay has no time to fetch them in turn
	progress Progress         // at the end of the last whole entry
	logged   int              // bytes of log
	since    int64            // the running time of the first entry with a command, or 0
	salvaged uint64           // the history up to here is not needed by these rows or older ones
	deletes  bool             // a command has deleted a range
	midway   bool             // part of the next entry is here too

	// A command has retired a family whose rows are to stay, or a salvage has let such rows go: see RetireFrom.
	lingering, overdue bool

	salvageBegan time.Duration // on the loop's clock, or 0
}

// A fetch is a read under way, and the holds that want its pieces.
type fetch struct {
	span  span
	holds []*Hold
	then  []func() // run when it has ended
}

// await has h keep what the fetch brings.
func (f *fetch) await(h *Hold) {
	if h != nil && !slices.Contains(f.holds, h) {
		f.holds = append(f.holds, h)
		h.pending++
		h.awaited += f.span.size()
		h.fetched += f.span.size()
	}
}

// Open starts to load root's manifest, and then, in the background and within a
// few megabytes, the filters and newest pieces that first calls are likely to need.
func Open(cfg TreeConfig, root state.Root) *Tree {
	s := cfg.Shelf
	t := &Tree{
		cfg: cfg, shelf: s, cache: s.cfg.Cache, limits: s.limits,
		active: &changes{}, frozen: &changes{}, fetches: map[pieceID]*fetch{},
	}
	if t.job = s.access.JobIn(&t.jobRoom); root.LogIndex == 0 {
		t.manifest = &manifest{}
		return t
	}
	s.loadManifest(t.job, root.Manifest, func(m *manifest) {
		if s.unread == root.Manifest {
			s.stamp(1, root.Manifest, m)
			s.unread = state.TableID{}
		}
		t.adopt(m)
		t.active.progress, t.active.salvaged = m.Progress, m.trimmed
		t.planWarming()
		cfg.Opened(m.Progress)
		cfg.Wake() // first, so that the fetches of waiting calls go first
		t.resumeWarming()
	})
	return t
}

func (t *Tree) adopt(m *manifest) {
	t.manifest, t.outgrown, t.filters = m, m.listed() >= t.limits.listed, make([]filter, len(m.runs))
	t.overcut = m.overcut(t.limits)
}

// Overcut reports whether so many deleted ranges wait for their sweeps that further ones should wait too.
func (t *Tree) Overcut() bool { return t.overcut }

// Outgrown reports whether the tree has so many tables that it must grow no further.
// Every node holds their list in memory. That takes some 100 GB or 800 million rows
// with short keys, and 3 GB with the longest.
func (t *Tree) Outgrown() bool { return t.outgrown }

// Close cancels every fetch and job. No callback runs afterwards.
func (t *Tree) Close() {
	t.job.Loop.Close()
	for _, h := range slices.Concat(t.cache.pins.calls, t.cache.paged.calls) {
		if h.tree == t {
			h.Release()
		}
	}
}

// Ready reports whether the manifest is loaded.
func (t *Tree) Ready() bool { return t.manifest != nil }

// Fetches returns how many pieces are on their way.
func (t *Tree) Fetches() int { return len(t.fetches) }

func (t *Tree) expected(id pieceID) bool { return t.cache.peek(id) != nil || t.fetches[id] != nil }

// readAhead is how many pieces are read at once for a walk in key order.
const readAhead = 16

// lookUp returns a piece that is here, and has h keep it. A call's later tries do not
// count as further uses of the piece.
func (t *Tree) lookUp(tb *table, n int, h *Hold) piece {
	id := pieceID{tb.id, n}
	if h != nil && h.pieces[id] != nil {
		return h.pieces[id]
	}
	var p piece
	if tb.history && n > 0 {
		p = t.cache.refresh(id)
	} else {
		p = t.cache.get(id)
	}
	if h != nil && p != nil {
		h.keep(id, p)
	}
	return p
}

// absent ends a span before the first piece, after its own first, that is here or on its way.
func (t *Tree) absent(sp span) span {
	for n := sp.from + 1; n < sp.to; n++ {
		if t.expected(pieceID{sp.table, n}) {
			sp.to = n
		}
	}
	return sp
}

func (t *Tree) fetch(sp span, priority record.Priority) *fetch {
	f, awaited := &fetch{span: sp}, sp.size()
	if priority == record.Background {
		awaited = 0
	}
	t.awaited += awaited
	for n := sp.from; n < sp.to; n++ {
		if id := (pieceID{sp.table, n}); t.fetches[id] == nil {
			t.fetches[id] = f
		}
	}
	t.shelf.load(t.job, sp, priority, func(items []store.Item) {
		t.awaited -= awaited
		for _, h := range f.holds {
			h.pending--
			h.awaited -= sp.size()
		}
		for n := sp.from; n < sp.to; n++ {
			if id := (pieceID{sp.table, n}); t.fetches[id] == f {
				delete(t.fetches, id)
			}
		}
		for i, it := range items {
			id := pieceID{sp.table, sp.from + i}
			p, err := decodePiece(id.n, it, sp.table)
			if err != nil {
				t.shelf.lose(sp.table, err)
				return
			}
			if b, ok := p.(*block); ok {
				p = b.compact()
			}
			t.cache.put(id, p)
			for _, h := range f.holds {
				h.keep(id, p)
			}
		}
		for _, next := range f.then {
			next()
		}
		t.resumeSalvage()
		t.resumeStep()
		t.cfg.Wake()
	})
	return f
}

// InBulk reports whether the tree keeps some of its rows in bulk.
func (x *Txn) InBulk() bool { return x.tree.cfg.Bulk != nil }

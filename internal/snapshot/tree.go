package snapshot

import (
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/record"
	"github.com/ferrybook/mayfly/store"
)

// TreeConfig is what a Tree needs. Its callbacks are never called from within a
// method of Tree or Txn.
type TreeConfig struct {
	Shelf     *Shelf
	Retention time.Duration // how long the history stays readable
	// Opened is told how far the root had got. Until then the tree is unusable.
	Opened func(Progress)
	// Wake is told that a fetch has ended.
	Wake func()
	// Checkpointed is given each new snapshot, once all of it is on the shelf.
	Checkpointed func(Root)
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
	active   *changes // since the last flush began
	frozen   *changes // being flushed, else empty
	txn      Txn
	living   map[string]bool // some families known not to be retired, since every call asks

	fetches map[pieceID]*fetch
	awaited int    // about how many bytes they take
	cold    []span // what warming has yet to ask for
	warming int    // and how many fetches it waits for

	upkeep
}

// changes is what a stretch of the log did.
type changes struct {
	memtable
	retired  []string
	history  []note
	blocks   []pieceID // that it has read, up to replayBlocks
	progress Progress  // at the end of the last whole entry
	logged   int       // bytes of log
	midway   bool      // part of the next entry is here too
}

// A fetch is a read under way, and the holds that want its pieces.
type fetch struct {
	size  int // about, in bytes
	holds []*Hold
}

// await has h keep what the fetch brings.
func (f *fetch) await(h *Hold) {
	if h != nil && !slices.Contains(f.holds, h) {
		f.holds = append(f.holds, h)
		h.pending++
		h.fetched += f.size
	}
}

// A Hold keeps the pieces that one call has asked for, whatever the cache
// evicts. So each try of the call gets further than the last, however small or
// busy the cache is. The zero Hold is empty.
type Hold struct {
	pieces   map[pieceID]piece
	pending  int  // fetches
	admitted bool // see Txn.objection
	fetched  int  // likewise
}

// Waiting reports whether a piece that the call has asked for is still on its way.
// Until it is here, trying the call again is a waste of time.
func (h *Hold) Waiting() bool { return h.pending > 0 }

func (h *Hold) keep(id pieceID, p piece) {
	if h.pieces == nil {
		h.pieces = map[pieceID]piece{}
	}
	h.pieces[id] = p
}

// Open starts to load root's manifest, and then, in the background and within a
// few megabytes, the filters and newest pieces that first calls are likely to need.
func Open(cfg TreeConfig, root Root) *Tree {
	s := cfg.Shelf
	t := &Tree{
		cfg: cfg, shelf: s, cache: s.cfg.Cache, job: s.access.Job(), limits: s.limits,
		active: &changes{}, frozen: &changes{}, living: map[string]bool{}, fetches: map[pieceID]*fetch{},
	}
	t.txn.tree = t
	if root.Position == 0 {
		t.manifest = &manifest{}
		return t
	}
	s.loadManifest(t.job, root.Manifest, func(m *manifest) {
		if s.unread == root.Manifest {
			s.stamp(1, root.Manifest, m)
			s.unread = TableID{}
		}
		t.adopt(m)
		t.active.progress = m.Progress
		t.cold = t.warmUp()
		cfg.Opened(m.Progress)
		cfg.Wake() // first, so that the fetches of waiting calls go first
		if t.warm(); t.Warm() && !t.job.Loop.Closed() {
			cfg.Wake()
		}
	})
	return t
}

func (t *Tree) adopt(m *manifest) { t.manifest, t.outgrown = m, m.listed() >= t.limits.listed }

// Outgrown reports whether the tree has so many tables that it must grow no further.
// Every node holds their list in memory. That takes some 100 GB of rows with short
// keys, and 3 GB with the longest.
func (t *Tree) Outgrown() bool { return t.outgrown }

// Close cancels every fetch and job. No callback runs afterwards.
func (t *Tree) Close() { t.job.Loop.Close() }

// Ready reports whether the manifest is loaded.
func (t *Tree) Ready() bool { return t.manifest != nil }

// Warm reports whether what Open started has been loaded.
func (t *Tree) Warm() bool { return t.Ready() && len(t.cold) == 0 && t.warming == 0 }

// What warming may read, in plain bytes, and how many reads it has in flight.
const (
	warmBlocks  = 2 << 20
	warmIndexes = 1 << 20
	warmReads   = 4
)

// warmUp lists the newest tables, and the indexes of the next newest.
func (t *Tree) warmUp() (spans []span) {
	blocks := min(warmBlocks/t.limits.scale, t.cache.limit/4)
	indexes := min(warmIndexes/t.limits.scale, t.cache.limit/4)
	for _, r := range slices.Backward(t.manifest.runs) {
		for _, tb := range r.tables {
			if blocks -= tb.size; blocks >= 0 {
				for from := 0; from < int(tb.id.Pieces); from += readAhead {
					spans = append(spans, tb.span(from, from+readAhead))
				}
			} else if indexes -= tb.size / 32; indexes >= 0 {
				spans = append(spans, tb.span(0, 1))
			}
		}
	}
	return spans
}

func (t *Tree) warm() {
	for len(t.cold) > 0 && t.warming < warmReads {
		sp := t.cold[0]
		t.cold = t.cold[1:]
		for sp.from < sp.to && t.expected(pieceID{sp.table, sp.from}) {
			sp.from++
		}
		if sp.from < sp.to {
			t.warming++
			t.fetch(sp, record.Call, func() { t.warming--; t.warm() })
		}
	}
}

func (t *Tree) expected(id pieceID) bool { return t.cache.peek(id) != nil || t.fetches[id] != nil }

// readAhead is how many pieces are read at once for a walk in key order.
const readAhead = 16

// lookUp returns a piece that is here, and has h keep it. A call's later tries do not
// count as further uses of the piece.
func (t *Tree) lookUp(id pieceID, h *Hold) piece {
	if h != nil && h.pieces[id] != nil {
		return h.pieces[id]
	}
	p := t.cache.get(id)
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

func (t *Tree) fetch(sp span, priority record.Priority, done func()) *fetch {
	f := &fetch{size: sp.size()}
	t.awaited += f.size
	for n := sp.from; n < sp.to; n++ {
		if id := (pieceID{sp.table, n}); t.fetches[id] == nil {
			t.fetches[id] = f
		}
	}
	t.shelf.load(t.job, sp, priority, func(items []store.Item) {
		t.awaited -= f.size
		for _, h := range f.holds {
			h.pending--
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
			t.cache.put(id, p)
			for _, h := range f.holds {
				h.keep(id, p)
			}
		}
		done()
		t.cfg.Wake()
	})
	return f
}

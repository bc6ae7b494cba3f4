package lsm

import (
	"maps"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A Hold keeps what one call has found so far, whatever the cache evicts. So each try of the call gets
// further than the last, however small or busy the cache is. The zero Hold is empty. One under which a machine has run must be released.
//
// As a rule it keeps whole pieces. But a call may have to pass any number of bytes that it does not read: deleted
// rows, and the neighbours of its own. Once those are many, one try makes an excerpt, and the pieces go.
type Hold struct {
	tree    *Tree // if it is a call's, until that ends; see pins
	page    bool  // that call is a feed's
	pieces  map[pieceID]piece
	weight  int // of those
	used    int // bytes of them that the last try has read
	pending int // fetches
	awaited int // about how many bytes those take

	stops  int                   // see Txn.widen
	misses map[state.TableID]int // those, by table

	admitted bool // see Txn.objection
	fetched  int  // bytes, in all its tries

	excerpt *excerpt
	pinned  int       // what pins counts for it
	spent   []pieceID // what it had before the last try, if that added to the excerpt
}

// An excerpt is what the tables hold in some ranges of keys. It is read as the oldest memtable, whose cuts
// are those ranges. Merges change nothing that it says, and each flush is applied to it too.
type excerpt struct {
	memtable
	tree  *Tree
	grown bool  // in the last try
	fresh []cut // ranges that have yet to join its cuts. One by one, that would take the square of their number
}

// Waiting reports whether a piece that the call has asked for is still on its way.
// Until it is here, trying the call again is a waste of time.
func (h *Hold) Waiting() bool { return h.pending > 0 }

// Long reports whether a try of the call reads so much that it takes about as long as a fetch.
func (h *Hold) Long() bool { return h.used >= 256<<10 || h.excerpt != nil }

func (h *Hold) keep(id pieceID, p piece) {
	if h.pieces == nil {
		h.pieces = map[pieceID]piece{}
	}
	if h.pieces[id] != nil {
		return
	}
	if h.pieces[id], h.weight = p, h.weight+p.weight(); h.tree != nil {
		h.pins().add(p)
	}
}

// beginTry returns the excerpt if the next try is to add to it, and otherwise nil.
func (h *Hold) beginTry(t *Tree) *excerpt {
	// After a try that got no further, the pieces stay: it may take all of them to find one row.
	if e := h.excerpt; e != nil && e.grown {
		e.settle()
		h.dropSpent()
		e.grown = false
	}
	unread := h.weight - h.used
	if h.used, h.spent = 0, nil; unread < maxUnread/t.limits.scale {
		return nil
	}
	if h.excerpt == nil {
		h.excerpt = &excerpt{tree: t}
		t.excerpts = append(t.excerpts, h.excerpt)
	}
	h.spent = slices.Collect(maps.Keys(h.pieces))
	return h.excerpt
}

// keepPlace spares the pieces from which a scan that has missed will go on: those that its cursors are at, and the starts of
// their next tables. Otherwise every other try would only fetch them again.
func (h *Hold) keepPlace(cs cursors) {
	needed, room := map[pieceID]bool{}, maxUnread/2
	for i := range readAhead + 1 {
		for _, c := range cs {
			if c.done || i >= len(c.tables) {
				continue
			}
			block := 1
			if i == 0 {
				block = max(c.n, 1)
			}
			for _, id := range [...]pieceID{{c.tables[i].id, 0}, {c.tables[i].id, block}} {
				if p := h.pieces[id]; p != nil && room > 0 {
					needed[id], room = true, room-p.weight()
				}
			}
		}
	}
	h.spent = slices.DeleteFunc(h.spent, func(id pieceID) bool { return needed[id] })
}

func (h *Hold) dropSpent() {
	for _, id := range h.spent {
		p := h.pieces[id]
		delete(h.pieces, id)
		if h.weight -= p.weight(); h.tree != nil {
			h.pins().remove(p)
		}
	}
	if h.tree != nil {
		h.pins().size += h.excerpt.size - h.pinned
		h.pinned = h.excerpt.size
	}
}

// Release is told that a call has ended. h may be nil.
func (h *Hold) Release() {
	if h == nil {
		return
	}
	if e := h.excerpt; e != nil {
		e.tree.excerpts = slices.DeleteFunc(e.tree.excerpts, func(other *excerpt) bool { return other == e })
	}
	if h.tree != nil {
		h.pins().release(h)
	}
	h.tree, h.pieces, h.weight, h.excerpt = nil, nil, 0, nil
}

// cover notes that the excerpt has all that the tables show from one key up to another. It need not have
// what the tree's changes hide, since those stay above it until they are applied to it.
func (e *excerpt) cover(from, to string) {
	if from < to {
		e.fresh, e.grown = append(e.fresh, cut{from, to}), true
	}
	if len(e.fresh) > len(e.cuts) {
		e.settle()
	}
}

func (e *excerpt) settle() {
	if len(e.fresh) > 0 {
		e.cuts, e.fresh = e.cuts.union(e.fresh), e.fresh[:0]
	}
}

// coverBeside is cover, but for some ranges that a transaction has deleted, and so has not looked into.
func (e *excerpt) coverBeside(deleted cuts, from, to string) {
	for _, c := range deleted.within(from, to) {
		e.cover(from, c.from)
		//guard:excerpt-leaves-out-what-its-try-has-deleted skip
		from = c.to
	}
	e.cover(from, to)
}

// apply is told of changes that have become part of the tables.
func (e *excerpt) apply(flushed *memtable) {
	//guard:flush-reaches-excerpts-newest-ranges skip
	e.settle()
	for _, c := range flushed.cuts {
		for _, covered := range slices.Clone(e.cuts.within(c.from, c.to)) {
			e.cut(cut{max(c.from, covered.from), min(c.to, covered.to)})
		}
	}
	for _, n := range flushed.order {
		r := flushed.rows[n]
		if _, covered := e.cuts.over(r.key); covered {
			e.put(r.key, r.value, false)
		}
	}
}

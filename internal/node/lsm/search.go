package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

var errMissing = errors.New("missing")

// lacks reports whether err shows that a partition has no good copy, as opposed
// to showing nothing.
func lacks(err error) bool { return errors.Is(err, errMissing) || errors.Is(err, codec.ErrDamaged) }

// A span is the pieces of a table from one number up to, but not including, another.
type span struct {
	table    state.TableID
	from, to int
	each     int // about how many bytes a piece takes
	extra    int // how many more sources to ask at once, if there is bandwidth to spare
}

func (sp span) size() int { return (sp.to - sp.from) * sp.each }

// span returns some of the table's pieces.
func (t *table) span(from, to int) span {
	return span{table: t.id, from: from, to: min(to, int(t.id.Pieces)), each: t.size/int(t.id.Pieces) + 1}
}

func (t *table) whole() span { return t.span(0, int(t.id.Pieces)) }

// whole returns all of a table whose size is not known.
func (s *Shelf) whole(id state.TableID) span {
	return span{table: id, to: int(id.Pieces), each: s.limits.block}
}

const (
	// backgroundFactor is how many times longer a read is given if nobody waits for it.
	backgroundFactor = 8
	// busyFactor is the same for a worker that has no bandwidth to spare. Such a
	// worker repeats only the reads that seem to be stuck.
	busyFactor = 16
	// eagerPatience is that of a search which asks several sources at once.
	eagerPatience = 8 * time.Millisecond
)

// A search looks for a span in several partitions. A table's name means the
// same bytes in all of them, so whichever answers first will do.
type search struct {
	access   *record.Access
	span     span
	sources  []group.Node // in the order to try them
	priority record.Priority
	// refused, if set, is told of each source that fails, even after found.
	refused func(group.Node, error)
	// Exactly one of these is called. The pieces have passed their checksums.
	found     func(pieces []store.Item)
	exhausted func()

	timer    *loop.Timer
	patience time.Duration // with the latest source, before the next is tried as well
	asked    time.Duration // when that source was asked
	pending  int
	over     bool
}

func (s *search) start() {
	if s.patience = record.Patience; s.span.extra > 0 {
		s.patience = eagerPatience
	}
	if s.priority == record.Background {
		s.patience *= backgroundFactor
	}
	s.patience = s.access.Latency.HedgeAfter(s.patience)
	s.patience += time.Duration(s.span.size()>>15) * time.Millisecond
	s.timer = s.access.Loop.NewTimer(s.hedge)
	if len(s.sources) == 0 {
		s.access.Loop.Defer(s.exhausted)
		return
	}
	s.next()
	for range min(s.span.extra, len(s.sources)) {
		if s.access.Scheduler.Spare() {
			s.next()
		}
	}
}

// hedge gives up waiting for a slow source. Patience doubles: if two are slow, the
// reason is probably the worker itself.
func (s *search) hedge() {
	waited := s.access.Loop.Now() - s.asked
	if !s.access.Scheduler.Spare() && waited < busyFactor*s.patience {
		s.timer.Reset(s.patience)
		return
	}
	s.patience *= 2
	s.next()
}

// next tries one more source. Time in the worker's own queue does not count against it.
func (s *search) next() {
	n := s.sources[0]
	s.sources = s.sources[1:]
	s.timer.Stop()
	s.pending++
	s.read(n, func() {
		s.asked = s.access.Loop.Now()
		if len(s.sources) > 0 && !s.over {
			s.timer.Reset(s.patience)
		}
	})
}

// read reads the span from n.
func (s *search) read(n group.Node, started func()) {
	var pieces []store.Item
	id, from, want := s.span.table, s.span.from, s.span.to-s.span.from
	q := store.Query{From: pieceKey(id, from), To: pieceKey(id, s.span.to)}
	s.access.Fetch(s.priority, s.span.size(), n, q, started, func(p store.Page, err error) {
		for _, it := range p.Items {
			if err == nil && !bytes.Equal(it.Key, pieceKey(id, from+len(pieces))) {
				err = errMissing
			} else if err == nil {
				pieces, err = append(pieces, it), verify(it)
			}
		}
		if err == nil && len(pieces) < want {
			if p.More && len(p.Items) > 0 {
				s.readRest(n, pieces)
				return
			}
			err = errMissing
		}
		s.ended(n, pieces, err)
	})
}

// readRest reads what a short page has left of the span, in parts of that length, side by side.
func (s *search) readRest(n group.Node, pieces []store.Item) {
	var (
		page    = len(pieces)
		first   = s.span.from + len(pieces)
		all     = append(pieces, make([]store.Item, s.span.to-first)...)
		pending int
		failure error
	)
	for from := first; from < s.span.to; from += page {
		part := span{table: s.span.table, from: from, to: min(from+page, s.span.to), each: s.span.each}
		end := func() {
			if pending--; pending == 0 {
				s.ended(n, all, failure)
			}
		}
		pending++
		(&search{
			access: s.access, span: part, sources: []group.Node{n}, priority: s.priority,
			refused:   func(_ group.Node, err error) { failure = err },
			found:     func(found []store.Item) { copy(all[from-s.span.from:], found); end() },
			exhausted: end,
		}).start()
	}
}

func (s *search) ended(n group.Node, pieces []store.Item, err error) {
	s.pending--
	if err != nil && s.refused != nil {
		s.refused(n, err)
	}
	switch {
	case s.over:
	case err == nil:
		s.over = true
		s.timer.Stop()
		s.found(pieces)
	case len(s.sources) > 0:
		s.next()
	case s.pending == 0:
		s.exhausted()
	}
}

// peers returns the other nodes, starting with a random one.
func (s *Shelf) peers() []group.Node {
	nodes := s.access.Group.Nodes()
	turn := s.access.Loop.Rand().IntN(len(nodes))
	return slices.DeleteFunc(slices.Concat(nodes[turn:], nodes[:turn]),
		func(n group.Node) bool { return n == s.access.Self })
}

// load reads a span of the node's own snapshot, however long that takes. It
// gives done nil only if the shelf has meanwhile deleted the table.
func (s *Shelf) load(job *record.Access, sp span, priority record.Priority, done func([]store.Item)) {
	self := s.access.Self
	(&search{
		access:   job,
		span:     sp,
		sources:  slices.Concat([]group.Node{self}, s.peers(), []group.Node{self}),
		priority: priority,
		refused: func(n group.Node, err error) {
			switch {
			case n == self && lacks(err):
				s.repair(sp.table, err)
			case errors.Is(err, codec.ErrVersion):
				s.access.Logger.Error("cannot read a table", "table", sp.table, "error", err)
			}
		},
		found: done,
		exhausted: func() {
			if s.deleted[sp.table] {
				done(nil)
				return
			}
			job.Loop.After(job.Loop.Jitter(health.Retry), func() { s.load(job, sp, priority, done) })
		},
	}).start()
}

// Check reads tables of the stored snapshot, and so has those repaired that are
// damaged. Any other table is none of this node's business.
func (s *Shelf) Check(ids ...state.TableID) {
	root := s.editions[0].root
	if s.checking || root.LogIndex == 0 {
		return
	}
	s.checking = true
	job := s.access.Job()
	limit := max(checkEvery, checkCalls*s.access.Latency.Typical())
	job.Loop.After(limit, func() { s.checking = false; job.Loop.Close() })
	s.loadManifest(job, root.Manifest, func(m *manifest) {
		read := func(t table) { s.load(job, t.whole(), record.Background, func([]store.Item) {}) }
		for t := range m.tables() {
			for _, id := range ids {
				switch {
				case t.id == id:
					read(t)
				case covers(t.id, id):
					s.load(job, t.whole(), record.Background, func(pieces []store.Item) {
						if len(pieces) == 0 {
							return
						}
						if b, err := openBundle(pieces[0], t.id); err == nil {
							read(b.table(id))
						}
					})
				}
			}
		}
	})
}

// checkEvery is how long a Check may take, and how long until the next. On a slow
// store it has the time of checkCalls calls.
const (
	checkEvery = 500 * time.Millisecond
	checkCalls = 5
)

// repairRounds is how often a silent peer is asked before a table counts as lost.
const repairRounds = 3

// repair replaces the node's own damaged copy of a table with a peer's.
func (s *Shelf) repair(id state.TableID, cause error) {
	if s.repairing[id] || s.deleted[id] {
		return
	}
	s.repairing[id] = true
	// Tables also go missing under a zombie, whose successor collects them, and
	// under a node whose shard came back empty. Either is fenced here.
	s.access.Write(store.Batch{}, func() {
		s.access.Logger.Error("a table of this node's snapshot is unusable", "table", id, "error", cause)
		s.refetch(id, cause, 1)
	})
}

func (s *Shelf) refetch(id state.TableID, cause error, round int) {
	peers, lacking := s.peers(), 0
	moot := func() bool {
		gone := !s.needs(id)
		if gone {
			delete(s.repairing, id)
		}
		return gone
	}
	(&search{
		access: s.access, span: s.whole(id), sources: peers, priority: record.Background,
		refused: func(_ group.Node, err error) {
			if lacks(err) {
				lacking++
			}
		},
		found: func(pieces []store.Item) {
			if moot() {
				return
			}
			s.put(s.access.Write, []parcel{{id, pieces, true}}, func() {
				delete(s.repairing, id)
				s.access.Logger.Warn("repaired a table from a peer", "table", id)
			})
		},
		exhausted: func() {
			switch {
			case moot():
			case lacking == len(peers), lacking > 0 && round >= repairRounds:
				s.lose(id, cause)
			default:
				loop := s.access.Loop
				loop.After(loop.Jitter(health.Retry), func() { s.refetch(id, cause, round+1) })
			}
		},
	}).start()
}

func (s *Shelf) lose(id state.TableID, cause error) {
	if !s.lost {
		s.lost = true
		s.cfg.Lost(&LostError{id, cause})
	}
}

// A LostError says which table of a node's snapshot neither it nor any peer can read.
type LostError struct {
	Table state.TableID
	cause error
}

func (e *LostError) Error() string {
	return fmt.Sprintf("snapshot: table %v: %v, and no peer has it", e.Table, e.cause)
}

func (e *LostError) Unwrap() error { return e.cause }

// loadManifest reads a manifest of the node's own, as load does.
func (s *Shelf) loadManifest(job *record.Access, id state.TableID, done func(*manifest)) {
	read := func(id state.TableID, found func(store.Item)) {
		s.load(job, s.whole(id), record.Recovery, func(pieces []store.Item) {
			if len(pieces) > 0 {
				found(pieces[0])
			}
		})
	}
	read(id, func(head store.Item) {
		readManifest(head, read, func(m *manifest, err error) {
			if err != nil {
				s.lose(id, err)
				return
			}
			done(m)
		})
	})
}

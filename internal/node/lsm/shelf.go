// Package lsm keeps a group's state as a manifest over immutable tables
// that are read on demand, so that nobody ever loads it whole.
//
// A [Shelf] is the tables in one node's partition: it copies, repairs and
// collects them. A [Tree] is the leader's view of them as a size-tiered
// log-structured merge tree: it reads them, and makes the next snapshot.
package lsm

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// Config is what a Shelf needs.
type Config struct {
	Record *record.Access
	Cache  *Cache
	// Life is how long the node's worker has left. Zero means long.
	Life time.Duration
	// Scale divides every size threshold, so that tests reach deep merges with
	// little data. Zero means 1.
	Scale int
	// BundleFrom, if not zero, is the length from which the list of the history is bundled. It too is for tests.
	BundleFrom int
	// Lost is told, once, that a table of the node's own snapshot is damaged or
	// missing and that no peer has it. The node must rebuild its record.
	Lost func(error)
	// Reclaim is told that the shelf needs a table that it has deleted under
	// this claim. A late copy of that delete could hit the new copy, so the
	// node must first claim again. It is also told when the shelf has deleted
	// more tables than it should have to remember.
	Reclaim func()
	// Lacking, if set, is told that a copy from a peer has failed for want of a
	// table. The peer may never read that table itself: it must be told to Check.
	Lacking func(peer group.Node, id state.TableID)
	// RewriteLog is told that the store has lost a value which is no part of a table.
	RewriteLog func()
	// Unclaimed says that the shelf is no node's, and is only being filled. It leaves what the store has lost to the node that will run the record.
	Unclaimed bool
	// Hint is the key of a value that nothing needs. It is deleted if the store has lost it.
	Hint []byte
	// Missing is the table for want of which the record was abandoned, if it was. Its name may
	// still be listed, but a copy of a snapshot must fetch it.
	Missing state.TableID
}

// A Shelf is the tables in one node's partition. It uses keys below "w".
//
// What may be deleted follows from editions. Each root that the shelf starts
// to copy or make is the next edition, and stamps its tables with that number
// before it counts on any of them. The record never goes back to an edition
// below the stored one, so a table whose stamp is lower is garbage.
type Shelf struct {
	cfg    Config
	access *record.Access
	limits limits
	grace  time.Duration // see graceWithin
	maker  uint64
	serial uint32

	stock    map[state.TableID]stock
	editions []edition     // from the stored one on
	latest   uint64        // the last edition's number
	unread   state.TableID // the first edition's manifest, until its tables are stamped

	// deleted is every table whose delete was sent under this claim. The
	// delete may land again at any time, so the table is never counted on again.
	deleted    map[state.TableID]bool
	held       map[uint64]bool // the series that were bundled or unbundled under this claim
	unbundling bool
	repairing  map[state.TableID]bool
	checking   bool
	lost       bool

	listed   bool
	listers  []func()      // waiting for the listing under way
	listing  int           // its reads
	nextList time.Duration // when Tidy lists the partition
	nextScan time.Duration // when Tidy looks for garbage, or never
	reading  bool          // the unread manifest
	hurried  bool          // the listing has named a lost table that may be garbage

	needed   bool // see Hurry
	grown    bool // a copy has written to it
	refusals int
}

// stock is what the shelf knows of a table that is needed or may be present.
type stock struct {
	stamp   uint64 // the last edition that needs it
	present bool
	doom    time.Duration // when it will be deleted, once it is garbage
}

type edition struct {
	number uint64
	root   state.Root
}

const (
	never    = time.Duration(1<<63 - 1)
	relist   = 60 // grace periods between listings, which find writes that landed late
	tidyRuns = 32 // store calls that one Tidy may start
	// maxDeleted bounds the memory of deleted tables, at a few megabytes. A hot group
	// takes most of an hour to delete so many, and few workers live that long.
	maxDeleted = 100_000
)

// NewShelf returns the shelf of a node whose record points at root. It makes no
// store call until it is used, and deletes nothing until Tidy.
func NewShelf(cfg Config, root state.Root) *Shelf {
	loop := cfg.Record.Loop
	s := &Shelf{
		cfg:       cfg,
		access:    cfg.Record,
		limits:    scaled(cfg.Scale),
		maker:     loop.Rand().Uint64(),
		stock:     map[state.TableID]stock{},
		deleted:   map[state.TableID]bool{},
		held:      map[uint64]bool{},
		repairing: map[state.TableID]bool{},
		unread:    root.Manifest,
		nextScan:  never,
	}
	s.limits.volumes = cmp.Or(cfg.BundleFrom, s.limits.volumes)
	s.grace = s.limits.graceWithin(cmp.Or(cfg.Life, never))
	s.nextList = loop.Now() + loop.Jitter(s.grace/2)
	s.begin(root)
	return s
}

// name returns a name that no table has had.
func (s *Shelf) name(pieces int) state.TableID {
	if s.serial >= bundleBit-1 {
		s.maker, s.serial = s.access.Loop.Rand().Uint64(), 0
	}
	s.serial++
	return state.TableID{Maker: s.maker, Serial: s.serial, Pieces: uint16(pieces)}
}

// begin starts the next edition.
func (s *Shelf) begin(root state.Root) uint64 {
	s.latest++
	s.editions = append(s.editions, edition{s.latest, root})
	return s.latest
}

// stamp records that an edition needs manifest m, which is named id, and its tables.
func (s *Shelf) stamp(edition uint64, id state.TableID, m *manifest) {
	mark := func(id state.TableID) {
		st := s.stock[id]
		s.stock[id] = stock{stamp: max(st.stamp, edition), present: st.present}
	}
	mark(id)
	for t := range m.tables() {
		mark(t.id)
	}
}

// needs reports whether a table may belong to the stored root or a later one.
func (s *Shelf) needs(id state.TableID) bool {
	return !s.deleted[id] && (validID(s.unread) || s.stamped(id) || s.bundles().cover(id, s.stamped))
}

func (s *Shelf) stamped(id state.TableID) bool { return s.stock[id].stamp >= s.editions[0].number }

func (s *Shelf) arrived(id state.TableID) {
	st := s.stock[id]
	//guard:table-whose-delete-failed-is-not-counted-on true
	st.present = !s.deleted[id]
	s.stock[id] = st
}

// put writes stamped tables, each in one atomic step, in as few calls as fit.
func (s *Shelf) put(write func(store.Batch, func()), parcels []parcel, done func()) {
	pending := 0
	for len(parcels) > 0 {
		var batch store.Batch
		n := 0
		for ; n < len(parcels); n++ {
			p := parcels[n]
			if n > 0 && (len(batch.Puts)+tableOps(p.id) > store.MaxOps || batch.Size()+p.size() > store.MaxBatch/2) {
				break
			}
			if isBundle(p.id) {
				s.held[p.id.Maker] = true
			}
			items := append([]store.Item{{Key: nameKey(p.id)}}, p.pieces...)
			if p.lasts {
				batch.Puts = slices.Insert(batch.Puts, len(batch.Puts)-int(batch.Fleeting), items...)
			} else {
				batch.Puts, batch.Fleeting = append(batch.Puts, items...), batch.Fleeting+uint8(len(items))
			}
		}
		sent := parcels[:n]
		parcels = parcels[n:]
		pending++
		write(batch, func() {
			for _, p := range sent {
				s.arrived(p.id)
				if p.id == s.cfg.Missing {
					s.cfg.Missing = state.TableID{}
				}
			}
			if pending--; pending == 0 {
				done()
			}
		})
	}
}

// list takes stock of the partition.
func (s *Shelf) list(done func()) {
	if s.listers = append(s.listers, done); len(s.listers) == 1 {
		s.nextList = s.access.Loop.Now() + relist*s.limits.grace
		s.listRange([]byte(store.LossPrefix), []byte{namePrefix + 1})
	}
}

// listRange lists the names from one key up to another.
//
// A listing does not survive its worker, so it must be quick even where pages are
// short. After a short one, the rest is read in parts, side by side.
func (s *Shelf) listRange(from, to []byte) {
	q := store.Query{From: from, To: to, KeysOnly: true}
	s.listing++
	s.access.Read(s.access.Self, q, func(p store.Page) {
		var last state.TableID
		var lost [][]byte
		for _, it := range p.Items {
			if id, ok := parseName(it.Key); ok {
				s.arrived(id)
				last = id
			}
			if key, ok := bytes.CutPrefix(it.Key, []byte(store.LossPrefix)); ok {
				lost = append(lost, key)
			}
			if string(it.Key) == store.UncheckedKey {
				s.nextList = s.access.Loop.Now() + s.limits.grace // the store may yet find losses
			}
		}
		if len(lost) > 0 && !s.cfg.Unclaimed {
			s.listers = append(s.listers, func() { s.mend(lost) })
		}
		if p.More && len(p.Items) > 0 {
			next := store.After(p.Items[len(p.Items)-1].Key)
			for _, cut := range cutsAfter(last, len(p.Items), to) {
				if bytes.Compare(next, cut) < 0 && bytes.Compare(cut, to) < 0 {
					s.listRange(next, cut)
					next = cut
				}
			}
			s.listRange(next, to)
		}
		s.listing--
		if s.listing > 0 {
			return
		}
		listers := s.listers
		s.listed, s.listers, s.nextScan = true, nil, 0
		for _, done := range listers {
			done()
		}
	})
}

// cutsAfter returns keys that part the names after a table's into ranges: ever longer ones of
// the same maker's, and then those of the other makers before a key, in equal shares. Makers are drawn at random.
func cutsAfter(last state.TableID, page int, to []byte) (cuts [][]byte) {
	for pages := uint32(2); pages <= 512; pages *= 4 {
		cuts = append(cuts, nameKey(state.TableID{Maker: last.Maker, Serial: last.Serial + pages*uint32(page)}))
	}
	cuts = append(cuts, nameKey(state.TableID{Maker: last.Maker + 1}))
	end, shares := uint64(math.MaxUint64), uint64(16)
	if id, _ := parseName(to); id.Maker != 0 { // a cut is no table's name
		end, shares = id.Maker, 4 // it is a share already, with few makers: most further reads would find nothing
	}
	for i := uint64(1); i < shares && end > last.Maker+1; i++ {
		cuts = append(cuts, nameKey(state.TableID{Maker: last.Maker + (end-last.Maker)/shares*i}))
	}
	return cuts
}

// Stored says that the node's record now points at root for certain, and will
// never again point at a root that was copied or made before it.
func (s *Shelf) Stored(root state.Root) {
	if len(s.editions) == 1 {
		return // it is told after every write, so this saves a cache miss
	}
	if i := slices.IndexFunc(s.editions, func(e edition) bool { return e.root.Manifest == root.Manifest }); i > 0 {
		s.editions = slices.Delete(s.editions, 0, i)
		s.unread, s.nextScan = state.TableID{}, 0
	}
}

// Tidy deletes, after a grace period, tables that nothing needs, those left by
// killed workers included. The node calls it about once a second, but only
// while it is trusted and not far behind, so a long copy survives its worker.
// It is cheap, and makes no store call, when there is nothing to do.
func (s *Shelf) Tidy() {
	now := s.access.Loop.Now()
	if now >= s.nextList {
		s.list(func() {
			s.access.Loop.Defer(s.discardLost) // after mend
			s.hurry()
		})
	}
	s.collect()
}

// TidyNow is Tidy with no grace period, for a node whose peers have its snapshot and are about to leave with it.
// It tells done when it has sent every delete that it can.
func (s *Shelf) TidyNow(done func()) {
	until := s.access.Loop.Now() + health.Absence
	var sweep func()
	sweep = func() {
		now := s.access.Loop.Now()
		s.garbage(now) // to doom what the listing has found
		if due := s.garbage(now + 2*s.grace); len(due) > 0 && now < until {
			s.discard(due)
			s.access.Loop.After(health.Call, sweep)
			return
		}
		done()
	}
	s.list(func() {
		if validID(s.unread) {
			s.readFirst(sweep)
		} else {
			sweep()
		}
	})
}

// hurry takes the next step of Tidy at once, if the worker may not live to its next call.
func (s *Shelf) hurry() {
	if s.grace == 0 {
		s.access.Loop.Defer(s.collect)
	}
}

func (s *Shelf) collect() {
	switch now := s.access.Loop.Now(); {
	case len(s.deleted) >= maxDeleted && s.cfg.Reclaim != nil:
		s.cfg.Reclaim()
	case now < s.nextScan:
	case validID(s.unread):
		s.readFirst(s.hurry)
	default:
		s.discard(s.garbage(now))
	}
}

// readFirst stamps the tables of the root that the shelf was made with. Only its first call does anything.
func (s *Shelf) readFirst(done func()) {
	if s.reading {
		return
	}
	s.reading = true
	id := s.unread
	s.loadManifest(s.access, id, func(m *manifest) {
		if s.unread == id {
			s.stamp(1, id, m)
			s.unread = state.TableID{}
		}
		done()
	})
}

// garbage starts the grace period of tables that nothing needs, and returns
// those for which it has ended. It lets them gather, to fill its store calls.
func (s *Shelf) garbage(now time.Duration) (due []state.TableID) {
	s.nextScan = never
	//guard:tables-are-kept-until-newer-root-is-stored s.editions[0].number => s.latest
	stored, ripe := s.editions[0].number, false
	for id, st := range s.stock {
		if st.stamp >= stored {
			continue
		}
		if st.doom == 0 {
			st.doom = now + s.grace
			s.stock[id] = st
		}
		if st.doom <= now {
			due = append(due, id)
		}
		ripe = ripe || st.doom+s.grace/4 <= now
		s.nextScan = min(s.nextScan, st.doom+s.grace/4)
	}
	if !ripe || !s.listed { // an earlier claim may have left a bundle of them
		return nil
	}
	slices.SortFunc(due, func(a, b state.TableID) int {
		return cmp.Or(cmp.Compare(a.Maker, b.Maker), cmp.Compare(a.Serial, b.Serial))
	})
	return due
}

func (s *Shelf) delete(ids []state.TableID) {
	for calls := 0; len(ids) > 0 && calls < tidyRuns; calls++ {
		var batch store.Batch
		var sent []state.TableID
		for ; len(ids) > 0 && len(batch.Deletes)+tableOps(ids[0]) <= store.MaxOps; ids = ids[1:] {
			id := ids[0]
			sent = append(sent, id)
			s.deleted[id] = true
			delete(s.stock, id)
			s.cfg.Cache.evict(id)
			batch.Deletes = append(batch.Deletes, nameKey(id))
			for n := range int(id.Pieces) {
				batch.Deletes = append(batch.Deletes, pieceKey(id, n))
			}
		}
		s.access.TryWrite(batch, func(err error) {
			if err == nil {
				return
			}
			for _, id := range sent {
				s.arrived(id) // as garbage again
			}
			s.nextScan = 0
		})
	}
}

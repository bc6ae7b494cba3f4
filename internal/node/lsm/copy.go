package lsm

import (
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/node/record"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// Copy brings what the shelf lacks of a snapshot from the partitions of peers,
// trying from first. Tables copied by earlier workers count. It fails only if
// some table is not to be had, in which case the caller tries a newer root.
// One copy runs at a time; after cancel, done is not called.
//
// After success the snapshot is safe from Tidy until a root that was copied or
// made later has been Stored.
func (s *Shelf) Copy(root state.Root, from group.Node, done func(error)) (cancel func()) {
	return s.copy(root, s.access.Group, s.peers(), from, done)
}

// Hurry says whether the group lacks a quorum until the next Copy is done. That then goes before the worker's other copies.
func (s *Shelf) Hurry(needed bool) { s.needed = needed }

// CopyFrom is Copy from the partitions of another group, or of an earlier placement. See also [IsGone].
func (s *Shelf) CopyFrom(g group.Group, root state.Root, from group.Node, done func(error)) (cancel func()) {
	return s.copy(root, g, slices.Clone(g.Nodes()), from, done)
}

// IsGone reports whether a copy has failed for want of a table, and not of an answer.
func IsGone(err error) bool { return lacks(err) }

func (s *Shelf) copy(root state.Root, g group.Group, sources []group.Node, from group.Node, done func(error)) (cancel func()) {
	c := &copier{shelf: s, job: s.access.Job(), root: root, edition: s.begin(root), sources: sources, done: done}
	c.job.Needed, s.needed = s.needed, false
	c.job.Refused = func() { s.refusals++ }
	if c.reader = c.job; g.ID != s.access.Group.ID || g.Born != s.access.Group.Born {
		c.reader = c.job.Job()
		c.reader.Group, c.reader.Self = g, 0
	}
	if i := slices.Index(c.sources, from); i >= 0 {
		c.sources[0], c.sources[i] = from, c.sources[0]
	}
	switch {
	case root.LogIndex == 0:
		c.job.Loop.Defer(func() { c.end(nil) })
	case s.listed:
		c.start()
	default:
		s.list(c.start)
	}
	return c.job.Loop.Close
}

// Refusals counts the writes of copies that have failed at once, as they do on a full disk.
func (s *Shelf) Refusals() int { return s.refusals }

// IfCluttered calls then if the shelf holds much that is of no use to the last copy, which has begun to write.
// That is a quarter of the record's snapshot, or any table at all if the record has none. A snapshot
// counts only if copies have filled the disk: one that has taken none of them is full for another reason.
func (s *Shelf) IfCluttered(job *record.Access, then func()) {
	useful := func(id state.TableID) bool { return s.stock[id].stamp == s.latest }
	if own := s.editions[0].root; own.LogIndex != 0 {
		s.loadManifest(job, own.Manifest, func(m *manifest) {
			all, useless := 0, 0
			for t := range m.tables() {
				if all += t.size; !useful(t.id) {
					useless += t.size
				}
			}
			if 4*useless > all && s.grown {
				then()
			}
		})
		return
	}
	bundles := s.bundles()
	for id, st := range s.stock {
		if st.present && !useful(id) && !bundles.cover(id, useful) {
			then()
			return
		}
	}
}

// Clear deletes that, and then has the node claim again. The copy must have been cancelled, and the stored record have no snapshot.
func (s *Shelf) Clear() {
	s.editions = s.editions[len(s.editions)-1:]
	s.TidyNow(s.cfg.Reclaim)
}

// A copier is one Copy. Its reads and writes overlap, within a window that bounds its memory.
type copier struct {
	shelf   *Shelf
	job     *record.Access
	reader  *record.Access // of the sources; its Self is 0 if they are another group's
	root    state.Root
	edition uint64
	sources []group.Node
	done    func(error)

	lacking []table
	parcels []parcel        // read and not yet written
	bundles []table         // that it lacks, and has yet to read
	waiting []parcel        // bundles that are written once nothing else is lacking
	covered []state.TableID // the volumes that are copied for those

	reading, gathered, writing int // bytes that are being read, that are in parcels, and that are being written
}

func (c *copier) end(err error) {
	c.job.Loop.Close()
	c.done(err)
}

func (c *copier) start() {
	s, id := c.shelf, c.root.Manifest
	if !validID(id) {
		c.job.Loop.Defer(func() { c.end(fmt.Errorf("snapshot: no such manifest as %v", id)) })
		return
	}
	read := func(id state.TableID, found func(store.Item)) {
		sources := c.sources
		if s.stock[id].present && c.reader.Self != 0 {
			sources = slices.Concat([]group.Node{s.access.Self}, sources)
		}
		c.read(s.whole(id), sources, func(pieces []store.Item) { found(pieces[0]) })
	}
	read(id, func(head store.Item) {
		readManifest(head, read, func(m *manifest, err error) {
			if err != nil {
				c.end(fmt.Errorf("snapshot: manifest %v: %w", id, err))
				return
			}
			c.plan(head, m)
		})
	})
}

// plan works out what the shelf lacks of the snapshot, and starts on it.
func (c *copier) plan(head store.Item, m *manifest) {
	s, id := c.shelf, c.root.Manifest
	s.stamp(c.edition, id, m)
	if !s.stock[id].present {
		c.parcels = []parcel{{id, []store.Item{head}, false}}
	}
	for t := range m.tables() {
		switch {
		case s.holds(t.id):
		//guard:bundle-is-copied-with-its-volumes false
		case isBundle(t.id):
			c.bundles = append(c.bundles, t)
		default:
			c.lacking = append(c.lacking, t)
		}
	}
	c.proceed()
}

// holds reports whether a copy may count on a table, or on a bundle and all its volumes.
func (s *Shelf) holds(id state.TableID) bool {
	//guard:rejoin-does-not-count-on-table-that-its-node-missed !leadsTo(id, s.cfg.Missing) => true
	return s.stock[id].present && !leadsTo(id, s.cfg.Missing)
}

// leadsTo reports whether one table is another, or is its bundle. It does not look at Pieces, which a key does not tell.
func leadsTo(id, other state.TableID) bool {
	return id.Maker == other.Maker && id.Serial == other.Serial || covers(id, other)
}

// proceed starts on what is lacking, unless that takes a new claim.
func (c *copier) proceed() {
	s, id := c.shelf, c.root.Manifest
	//guard:deleted-table-is-not-copied-again false
	if s.deleted[id] || slices.ContainsFunc(slices.Concat(c.lacking, c.bundles), func(t table) bool { return s.deleted[t.id] }) {
		c.job.Loop.Close()
		s.cfg.Reclaim()
		return
	}
	c.pump()
}

func (c *copier) read(sp span, sources []group.Node, found func([]store.Item)) {
	id := sp.table
	var cause error = errMissing
	(&search{
		access: c.reader, span: sp, sources: sources, priority: record.Background, found: found,
		refused: func(n group.Node, err error) {
			if n == c.reader.Self && lacks(err) {
				st := c.shelf.stock[id]
				st.present = false // so it is written again
				c.shelf.stock[id] = st
			}
			if err != errMissing {
				cause = err
				c.job.Logger.Debug("cannot copy a table", "table", id, "from", n, "error", err)
			}
		},
		exhausted: func() {
			if tell := c.shelf.cfg.Lacking; tell != nil && len(c.sources) > 0 {
				tell(c.sources[0], id)
			}
			c.end(fmt.Errorf("snapshot: copy table %v: %w", id, cause))
		},
	}).start()
}

const (
	// A copy has about window plain bytes on their way in, and as many on their way out. Each
	// table counts as at least callBytes, which is about what a call costs a shard.
	window    = 2 << 20
	callBytes = 8 << 10
	// While other reads are under way, what has come waits until it is worth a write.
	leastWrite = window / 4
	// roundBundles is how many bundles are read at once.
	roundBundles = 32
)

// pump starts the reads and writes that there is room for, so that a slow call holds up no other.
func (c *copier) pump() {
	if len(c.parcels) > 0 && c.writing < window && (c.gathered >= leastWrite || c.reading == 0 && (len(c.lacking) == 0 || c.gathered > 0)) {
		c.write()
	}
	for len(c.lacking) > 0 && c.reading+c.gathered < window {
		t := c.lacking[0]
		size := max(t.size, callBytes)
		c.lacking, c.reading = c.lacking[1:], c.reading+size
		c.read(t.whole(), c.sources, func(pieces []store.Item) {
			c.parcels = append(c.parcels, parcel{t.id, pieces, t.lasts()})
			c.reading, c.gathered = c.reading-size, c.gathered+size
			c.pump()
		})
	}
	if c.reading+c.writing == 0 {
		c.drained()
	}
}

func (c *copier) write() {
	parcels, size := c.parcels, max(c.gathered, callBytes)
	c.parcels, c.gathered, c.writing = nil, 0, c.writing+size
	c.shelf.put(c.job.WriteYielding, parcels, func() {
		c.writing, c.shelf.grown = c.writing-size, true
		c.pump()
	})
}

// drained goes on once all that was lacking has been written.
func (c *copier) drained() {
	switch {
	case len(c.waiting) > 0:
		c.shelf.put(c.job.WriteYielding, c.waiting, func() {
			c.shelf.unname(c.covered) // a long copy is not tidied meanwhile
			c.waiting, c.covered = nil, nil
			c.drained()
		})
	case len(c.bundles) > 0:
		c.readBundles()
	default:
		c.end(nil)
	}
}

// readBundles reads the next few bundles, and starts on what the shelf lacks of their volumes.
func (c *copier) readBundles() {
	tables := c.bundles[:min(len(c.bundles), roundBundles)]
	c.bundles = c.bundles[len(tables):]
	for _, t := range tables {
		c.read(t.whole(), c.sources, func(pieces []store.Item) {
			b, err := openBundle(pieces[0], t.id)
			if err != nil {
				c.end(fmt.Errorf("snapshot: bundle %v: %w", t.id, err))
				return
			}
			for _, v := range b.tables() {
				if !c.shelf.holds(v.id) {
					c.lacking, c.covered = append(c.lacking, v), append(c.covered, v.id)
				}
			}
			if c.waiting = append(c.waiting, parcel{t.id, pieces, true}); len(c.waiting) == len(tables) {
				c.proceed()
			}
		})
	}
}

package snapshot

import (
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/group"
	"github.com/ferrybook/mayfly/internal/record"
	"github.com/ferrybook/mayfly/store"
)

// Copy brings what the shelf lacks of a snapshot from the partitions of peers,
// trying from first. Tables copied by earlier workers count. It fails only if
// some table is not to be had, in which case the caller tries a newer root.
// One copy runs at a time; after cancel, done is not called.
//
// After success the snapshot is safe from Tidy until a root that was copied or
// made later has been Stored.
func (s *Shelf) Copy(root Root, from group.Node, done func(error)) (cancel func()) {
	c := &copier{shelf: s, job: s.access.Job(), root: root, edition: s.begin(root), done: done}
	c.sources = s.peers()
	if i := slices.Index(c.sources, from); i >= 0 {
		c.sources[0], c.sources[i] = from, c.sources[0]
	}
	switch {
	case root.Position == 0:
		c.job.Loop.Defer(func() { c.end(nil) })
	case s.listed:
		c.start()
	default:
		s.list(c.start)
	}
	return c.job.Loop.Close
}

// A copier is one Copy. It works in rounds of one store write, which bounds its
// memory, and its hold on the bandwidth that the log needs too.
type copier struct {
	shelf   *Shelf
	job     *record.Access
	root    Root
	edition uint64
	sources []group.Node
	done    func(error)

	lacking []TableID
	parcels []parcel // read and not yet written
}

func (c *copier) end(err error) {
	c.job.Loop.Close()
	c.done(err)
}

func (c *copier) start() {
	s, id := c.shelf, c.root.Manifest
	if !id.valid() {
		c.job.Loop.Defer(func() { c.end(fmt.Errorf("snapshot: no such manifest as %v", id)) })
		return
	}
	sources := c.sources
	if s.stock[id].present {
		sources = slices.Concat([]group.Node{s.access.Self}, sources)
	}
	c.read(id, sources, func(pieces []store.Item) {
		m, err := openManifest(pieces[0])
		if err != nil {
			c.end(fmt.Errorf("snapshot: manifest %v: %w", id, err))
			return
		}
		s.stamp(c.edition, id, m)
		if !s.stock[id].present {
			c.parcels = []parcel{{id, pieces}}
		}
		for id := range m.tables() {
			if !s.stock[id].present {
				c.lacking = append(c.lacking, id)
			}
		}
		if s.deleted[id] || slices.ContainsFunc(c.lacking, func(id TableID) bool { return s.deleted[id] }) {
			c.job.Loop.Close()
			s.cfg.Reclaim()
			return
		}
		c.round()
	})
}

func (c *copier) read(id TableID, sources []group.Node, found func([]store.Item)) {
	var cause error = errMissing
	(&search{
		access: c.job, span: c.shelf.whole(id), sources: sources, priority: record.Background, found: found,
		refused: func(n group.Node, err error) {
			if n == c.shelf.access.Self && lacks(err) {
				st := c.shelf.stock[id]
				st.present = false // so it is written again
				c.shelf.stock[id] = st
			}
			if err != errMissing {
				cause = err
				c.job.Log.Debug("cannot copy a table", "table", id, "from", n, "error", err)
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

func (c *copier) round() {
	ops, pending := 2*len(c.parcels), 0
	for ; len(c.lacking) > 0 && (pending == 0 || ops+c.lacking[0].ops() <= store.MaxOps); c.lacking = c.lacking[1:] {
		id := c.lacking[0]
		ops += id.ops()
		pending++
		c.read(id, c.sources, func(pieces []store.Item) {
			c.parcels = append(c.parcels, parcel{id, pieces})
			if pending--; pending == 0 {
				c.write()
			}
		})
	}
	if pending == 0 {
		c.write()
	}
}

func (c *copier) write() {
	parcels := c.parcels
	if len(parcels) == 0 {
		c.end(nil)
		return
	}
	c.parcels = nil
	c.shelf.put(c.job, parcels, c.round)
}

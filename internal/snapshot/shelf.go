// Package snapshot keeps a group's state as a manifest over immutable tables
// that are read on demand, so that nobody ever loads it whole.
package snapshot

import (
	"github.com/ferrybook/mayfly/internal/group"
	"github.com/ferrybook/mayfly/internal/record"
)

// A Cache holds pieces of tables for all the nodes of one worker.
type Cache struct{}

// NewCache returns a cache of at most about limit bytes.
func NewCache(limit int) *Cache { return &Cache{} }

// Config is what a Shelf needs.
type Config struct {
	Record *record.Access
	Cache  *Cache
	// Scale divides every size threshold, so that tests reach deep merges with
	// little data. Zero means 1.
	Scale int
	// Lost is told that a table of the node's own snapshot is damaged or
	// missing and that no peer has it. The node must rebuild its record.
	Lost func(error)
	// Reclaim is told that the shelf needs a table that it has deleted under
	// this claim. A late copy of that delete could hit the new copy, so the
	// node must first claim again.
	Reclaim func()
}

// A Shelf is the tables in one node's partition. It uses keys below "w".
type Shelf struct{}

// NewShelf returns the shelf of a node whose record points at root. It makes no
// store call until it is used, and deletes nothing until Tidy.
func NewShelf(cfg Config, root Root) *Shelf { return &Shelf{} }

// Copy brings what the shelf lacks of a snapshot from the partitions of peers,
// trying from first. Tables copied by earlier workers count. It fails only if
// some table is not to be had, in which case the caller tries a newer root.
// One copy runs at a time; after cancel, done is not called.
//
// After success the snapshot is safe from Tidy until a root that was copied or
// made later has been Stored.
func (s *Shelf) Copy(root Root, from group.Node, done func(error)) (cancel func()) { return nil }

// Stored says that the node's record now points at root for certain, and will
// never again point at a root that was copied or made before it.
func (s *Shelf) Stored(root Root) {}

// Tidy deletes, after a grace period, tables that nothing needs, those left by
// killed workers included. The node calls it about once a second, but only
// while it is trusted and not far behind, so a long copy survives its worker.
// It is cheap, and makes no store call, when there is nothing to do.
func (s *Shelf) Tidy() {}

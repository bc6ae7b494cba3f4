package lsm

import (
	"bytes"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/store"
)

// mend has values written again, which a listing says that the store's disk has lost. A follower
// reads none of its record, so it has no other way to learn of one.
//
// The store's word is only a hint. A lost value fails its checksum for whoever reads it, and a
// table is repaired only once the node has seen that for itself.
func (s *Shelf) mend(keys [][]byte) {
	s.nextList = s.access.Loop.Now() + s.limits.grace/4 // there may be more
	pieces := slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool { return !bytes.HasPrefix(key, []byte{piecePrefix}) })
	if len(pieces) < len(keys) {
		s.cfg.RewriteLog()
	}
	if slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, s.cfg.Hint) }) {
		s.access.TryWrite(store.Batch{Deletes: [][]byte{s.cfg.Hint}}, func(error) {})
	}
	if len(s.repairing) >= store.MaxLosses { // each holds a table in memory
		return
	}
	var ids []state.TableID
	bundles := s.bundles()
	for _, key := range pieces {
		id := tableOf(key)
		wanted := bundles.cover(id, s.stamped)
		for known := range s.stock {
			if isPiece(key, known) {
				id, wanted = known, true
				s.forgoGrace(known)
			}
		}
		if wanted && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	if len(ids) > 1 {
		s.nextList = 0 // there probably are
	}
	if len(ids) > 0 {
		s.Check(ids...)
	}
}

// forgoGrace has a damaged table deleted without delay, if it is garbage. Its disk is in doubt until
// then, and a worker may not live through the grace period. This changes only when a table goes, and
// never whether: the stamps decide that, and a new one undoes this.
func (s *Shelf) forgoGrace(id state.TableID) {
	if !s.stamped(id) {
		st := s.stock[id]
		st.doom = -s.limits.grace
		s.stock[id], s.hurried = st, true
	}
}

// discardLost ends a Tidy whose listing has named lost tables, since the worker may not live
// until the next. As there, nothing is garbage until the first manifest has been read.
func (s *Shelf) discardLost() {
	if !s.hurried {
		return
	}
	s.hurried = false
	discard := func() { s.discard(s.garbage(s.access.Loop.Now())) }
	if validID(s.unread) {
		//guard:lost-garbage-not-before-first-manifest-is-read s.readFirst(discard) => discard()
		s.readFirst(discard)
	} else {
		discard()
	}
}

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

package lsm

import "bytes"

// mend has a value written again, which a listing says that the store's disk has lost. A follower
// reads none of its record, so it has no other way to learn of one.
//
// The store's word is only a hint. A lost value fails its checksum for whoever reads it, and a
// table is repaired only once the node has seen that for itself.
func (s *Shelf) mend(key []byte) {
	s.nextList = s.access.Loop.Now() + s.limits.grace/4 // there may be more
	if !bytes.HasPrefix(key, []byte{piecePrefix}) {
		s.cfg.RewriteLog()
		return
	}
	for id := range s.stock {
		if isPiece(key, id) {
			s.Check(id)
		}
	}
	if id := tableOf(key); s.bundles().cover(id, s.stamped) {
		s.Check(id)
	}
}

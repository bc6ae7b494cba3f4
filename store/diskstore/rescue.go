package diskstore

import (
	"log/slog"
	"slices"
)

// rescue copies the values out of files that someone has deleted, as a clean-up of old logs does.
// They can be read only for as long as the store has them open, so to stop would be to lose them.
//
// It acts on the second look. By then a store whose folder is being emptied has stopped, and has
// left no new checkpoint behind.
func (s *Store) rescue() {
	needed := s.segmentsWhere(func(seg *segment) bool {
		return seg.held > 0 || !seg.id.isBlob() && seg.id >= s.cleaner.replayFrom
	})
	names, err := s.folder.list() // afterwards, so that each of those had been made
	if err != nil {
		return
	}
	slices.Sort(names)
	var deleted []*segment
	for _, seg := range needed {
		_, named := slices.BinarySearch(names, seg.id.String())
		if !named && seg.nameless && !seg.damaged {
			deleted = append(deleted, seg)
		}
		seg.nameless = !named
	}
	if len(deleted) == 0 {
		return
	}
	slog.Error("files of the shard have been deleted while it runs: it is copying their values out, so do not stop it", "files", len(deleted), "first", deleted[0].id)
	if !s.fitsMove() {
		return
	}
	s.checkpoint() // so that a restart has no need to replay them
	//guard:deleted-files-values-are-copied-out skip
	s.drain(deleted)
	s.checkpoint() // and finds no trace of them
}

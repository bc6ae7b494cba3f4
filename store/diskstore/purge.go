package diskstore

import (
	"slices"
	"time"
)

// A value that has been deleted or replaced stays in its file, and for the sake of room the cleaner
// would leave a little garbage for ever. But a value may be a customer's details. So a purge drains
// and removes every file that has a freed value, however few it has.
//
// A purge copies each live value at most once, and waits for a second for each purgeRate of them.
// So that is the most that purges write on average. See journal/freed-bytes.md.
const (
	purgeAfter = 30 * time.Second
	purgeRate  = 1 << 20
)

// free releases a value that no key leads to any more, or ever did.
func (s *space) free(at location) {
	if at.size > 0 {
		s.release(at)
		s.segments[at.file].noteFreed()
	}
}

func (seg *segment) noteFreed() {
	if seg.freedAt.IsZero() {
		seg.freedAt = time.Now()
	}
}

// abandon notes that values which have been staged, and are still held, will enter no index.
func (s *Store) abandon(staged ...location) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, at := range staged {
		if at.size > 0 {
			s.space.segments[at.file].noteFreed()
		}
	}
}

// files yields the segments, and the spares too.
func (s *space) files(yield func(*segment) bool) {
	for _, seg := range s.segments {
		if !yield(seg) {
			return
		}
	}
	slices.Values(s.spares)(yield)
}

// purgeIsDue reports whether a freed value has waited for long enough.
func (s *Store) purgeIsDue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var waited time.Duration
	cost := s.cleaner.checkpointSize
	for seg := range s.space.files {
		cost += seg.held
		if !seg.freedAt.IsZero() && !seg.purging {
			waited = max(waited, time.Since(seg.freedAt))
		}
	}
	return waited >= purgeAfter+time.Duration(cost/purgeRate)*time.Second
}

// beginPurge marks the files that have freed values, which the cleaner then drains.
func (s *Store) beginPurge() {
	s.mu.Lock()
	spares := s.space.spares // first, so that the log goes on in a file with no past
	s.space.spares = nil
	s.mu.Unlock()
	s.removeFiles(spares)
	s.checkpoint()

	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.space.segments {
		seg.purging = !seg.freedAt.IsZero() && (seg.id.isBlob() || seg.id < s.cleaner.replayFrom)
	}
}

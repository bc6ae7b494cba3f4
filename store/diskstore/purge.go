package diskstore

import (
	"slices"
	"time"
)

// A value that has been deleted or replaced stays in its file, and for the sake of room the cleaner
// would leave a little garbage for ever. But a value may be a customer's details. So a purge drains
// and removes every log file that has a freed value, and overwrites those in blob files with zeros.
//
// A purge copies each live value at most once, and waits for a second for each purgeRate of them.
// So that is the most that purges copy on average. See journal/decisions/freed-bytes.md.
const (
	purgeAfter = 30 * time.Second
	purgeRate  = 1 << 20
)

// free releases a value that no key leads to any more, or ever did.
func (s *space) free(at location) {
	if at.size > 0 {
		s.release(at)
		s.segments[at.file].noteFreed(at)
	}
}

func (seg *segment) noteFreed(at location) {
	seg.freedBytes, seg.hollow = seg.freedBytes+int64(at.size), false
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
			s.space.segments[at.file].noteFreed(at)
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

// beginPurge marks the files that have freed values, which the cleaner then drains or wipes.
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

// wipeNext goes on with a purge's blob files.
func (s *Store) wipeNext() {
	budget := int64(maxDrain)
	for _, seg := range s.segmentsWhere(func(seg *segment) bool {
		return seg.purging && seg.id.isBlob() && seg.walks == 0 && !seg.damaged && !seg.nameless
	}) {
		if budget <= 0 || s.Err() != nil {
			return
		}
		budget -= s.wipe(seg)
	}
}

// wipe rids a blob file of its freed values, and returns its size. No write may touch a page that has a live
// value, so those that share a page with a freed one are moved first. Being purged, the file takes no others.
func (s *Store) wipe(seg *segment) (size int64) {
	s.mu.Lock()
	seg.freedBytes = 0
	s.mu.Unlock()
	began, live := time.Now(), s.survivorsIn([]*segment{seg})
	moving := besideGarbage(seg.file, live)
	moved := s.moveAll(moving)

	s.mu.Lock()
	size, walked, pages := seg.size, seg.walks > 0, slices.Clone(seg.pages[:pagesFor(int(seg.size))])
	unheld := seg.held+seg.freedBytes == sizeOf(live) // or else a reader keeps some pages from being wiped
	s.mu.Unlock()
	//guard:disk-wipe-spares-what-a-walk-may-read walked => false && walked
	if walked || s.Err() != nil {
		return size
	}
	if err := zeroFreePages(seg.file, pages); err != nil {
		s.fail(err)
		return size
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if moved && unheld && !seg.damaged {
		seg.purging, seg.freedAt = false, time.Time{}
		if seg.freedBytes > sizeOf(moving) {
			seg.freedAt = began // more have been freed meanwhile
		}
	}
	return size
}

// besideGarbage returns those of a file's values whose pages hold anything else but zeros. Values that lie
// end to end go together, since each that moved would leave a part of itself on the next one's page.
func besideGarbage(f file, live []survivor) (found []survivor) {
	live = slices.SortedFunc(slices.Values(live), byPlace)
	for len(live) > 0 {
		n, end := 0, live[0].at.offset
		for ; n < len(live) && live[n].at.offset == end; n++ {
			end += live[n].at.size
		}
		if live[0].at.offset%pageSize != 0 || !isZero(f, int64(end), pagesFor(int(end))*pageSize-int(end)) {
			found = append(found, live[:n]...)
		}
		live = live[n:]
	}
	slices.SortFunc(found, byKey)
	return found
}

// isZero is false of bytes that cannot be read.
func isZero(f file, offset int64, size int) bool {
	data := make([]byte, size)
	n, _ := f.ReadAt(data, offset)
	return n == size && !slices.ContainsFunc(data, func(b byte) bool { return b != 0 })
}

// zeroFreePages overwrites the pages that nothing holds, unless they are zero already.
func zeroFreePages(f file, holds []int32) error {
	const mostPages = 64
	written := false
	for first, end := 0, 0; first < len(holds); first = max(end, first+1) {
		//guard:disk-wipe-spares-held-pages holds[end] == 0 => holds[end] <= 1
		for end = first; end < len(holds) && holds[end] == 0 && end-first < mostPages; {
			end++
		}
		offset, size := int64(first)*pageSize, (end-first)*pageSize
		if size == 0 || isZero(f, offset, size) {
			continue
		}
		//guard:disk-wipe-zeroes-free-pages insert if size > 0 { continue }
		f.uncache(offset, int64(size)) // as in fillGap
		if _, err := f.WriteAt(make([]byte, size), offset); err != nil {
			return err
		}
		written = true
	}
	if !written {
		return nil
	}
	return f.sync()
}

func sizeOf(values []survivor) (size int64) {
	for _, v := range values {
		size += int64(v.at.size)
	}
	return size
}

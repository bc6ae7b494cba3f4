package diskstore

import (
	"errors"
	"slices"
	"syscall"
)

// A drain takes room before it gives any back, and several stores on one disk would each count on the same room.
// So on a low disk the cleaner first punches holes where its files have garbage. That needs no room, and no turn.
// A drain goes through its files from the front there, so one that is left unfinished gives back as much as it has taken.
// See journal/decisions/holes.md.

// hollow punches holes in the files that have lost values since it last did.
func (s *Store) hollow() {
	if !s.room.low.Load() || s.Err() != nil {
		return
	}
	var logs []*segment
	for _, seg := range s.segmentsWhere(func(seg *segment) bool { return !seg.hollow && s.removable(seg) && !seg.damaged }) {
		if seg.id.isBlob() {
			s.hollowBlob(seg)
		} else {
			logs = append(logs, seg)
		}
	}
	if len(logs) > 0 && s.room.full.Load() { // since it reads every index
		s.hollowLogs(logs)
	}
}

func (s *Store) hollowBlob(seg *segment) {
	s.staging.Lock() // so that no value takes a free page meanwhile
	defer s.staging.Unlock()
	s.mu.Lock()
	holds, idle := slices.Clone(seg.pages[:pagesFor(int(seg.size))]), s.removable(seg)
	seg.hollow = idle
	s.mu.Unlock()
	if idle {
		s.punchFreePages(seg.file, holds)
	}
}

// hollowLogs has to search for what is held in log files, since they do not count by the page.
func (s *Store) hollowLogs(logs []*segment) {
	freed := map[*segment]int64{}
	s.mu.Lock()
	for _, seg := range logs {
		freed[seg] = seg.freedBytes
	}
	s.mu.Unlock()
	live := map[fileID][]survivor{}
	for _, v := range s.survivorsIn(logs) {
		live[v.at.file] = append(live[v.at.file], v)
	}
	for _, seg := range logs {
		s.mu.Lock()
		// A reader may hold a value that no key leads to any more.
		//guard:disk-hole-spares-what-a-reader-holds seg.held == sizeOf(live[seg.id]) => true
		known := s.removable(seg) && seg.freedBytes == freed[seg] && seg.held == sizeOf(live[seg.id])
		holds := make([]int32, pagesFor(int(seg.size)))
		seg.hollow = known
		s.mu.Unlock()
		if !known {
			continue
		}
		for _, v := range live[seg.id] {
			for page := v.at.offset / pageSize; page <= (v.at.offset+v.at.size-1)/pageSize; page++ {
				holds[page]++
			}
		}
		s.punchFreePages(seg.file, holds)
	}
}

// punchFreePages leaves short runs to a drain. It always tries the file's end, and so learns whether the file system has holes.
func (s *Store) punchFreePages(f file, holds []int32) {
	shortest := pagesFor(s.sizes.gap)
	pages := segment{pages: append(holds, make([]int32, shortest)...)}
	for first, end := pages.freeRun(0, shortest); first < end; first, end = pages.freeRun(end, shortest) {
		//guard:low-disk-gives-garbage-back-with-no-room f.punch(int64(first)*pageSize, int64(end-first)*pageSize) => errors.ErrUnsupported
		err := f.punch(int64(first)*pageSize, int64(end-first)*pageSize)
		if errors.Is(err, syscall.EIO) {
			s.fail(err)
		}
		if s.room.holes = err == nil; err != nil {
			return // and leaves the file to a drain
		}
	}
}

package diskstore

import (
	"sync"
	"time"
)

// A segment is an open log file or blob file.
type segment struct {
	id   fileID
	file file
	// loading stands in for Store.mu while the store is loaded, on many cores.
	loading sync.Mutex

	// The rest is guarded by Store.mu.
	size  int64
	held  int64 // bytes of the values that indexes, readers and waiting writes hold
	walks int   // that began while it existed, and so may read any part of it
	// freedAt is when it first had a value that no key leads to, if it has any: see purge.go.
	freedAt    time.Time
	freedBytes int64 // since it was last wiped
	hollow     bool  // it has had no more garbage since holes were punched in it: see hollow.go

	// Only a blob file has these.
	pages []int32 // how many holds touch each page
	freed int     // pages that have become free since it was last filled
	life  life    // of the values that it takes

	// Only the cleaner changes these.
	draining bool // its values are being copied out, so it takes no new ones
	purging  bool // it is to be drained or wiped, and takes none either
	damaged  bool // so it cannot be drained
	nameless bool // someone had deleted its file at the last tick
	age      int  // in ticks
}

// space knows which parts of the files are in use. It is guarded by Store.mu.
type space struct {
	segments map[fileID]*segment
	spares   []*segment // log files that nothing needs, which are kept to be used again

	filling [lives]filling

	// The bytes written since the cleaner's last tick.
	logged, staged int64
	copied         int64 // by the cleaner, since the store was opened
}

// A life is how long a value is expected to stay. Each kind has blob files of its own. A small table that died
// between two that last would leave a gap too small to fill, and all its neighbours would be copied to close it.
type life uint8

const (
	lasting life = iota // or not known
	fleeting
	lives
)

// A filling is the blob file whose gaps are being filled, if any, and the page from which to look for the next.
type filling struct {
	*segment
	cursor int
}

// Usage says how a store uses its disk.
type Usage struct {
	FileBytes   int64 // in log files and blob files
	LiveBytes   int64 // of the values in them
	CopiedBytes int64 // to drain files, since the store was opened
	FreeBytes   int64 // on the disk
	Full        bool  // see [ErrFull]
	Low         bool  // see [store.Low]; a disk that is full is low too
	// BeforeLow and BeforeFull are how many more bytes the disk takes until it is so. All the stores with one Disk share them.
	BeforeLow, BeforeFull int64
	Disk                  uint64 // tells it from the machine's others
	LossesFound           int64  // since the store was opened
	LostValues            int    // that have been found, and not yet put again or deleted
	// OldestFreed is when the oldest value was freed that may still be in a file, or zero if none is.
	OldestFreed time.Time
}

// Usage returns the store's usage as it stands.
func (s *Store) Usage() Usage {
	u := Usage{FreeBytes: s.look(), Full: s.room.full.Load(), Low: s.room.low.Load(), Disk: s.room.device}
	if !u.Low {
		u.BeforeLow = max(u.FreeBytes-s.lowMark(), 0)
	}
	if !u.Full {
		u.BeforeFull = max(u.FreeBytes-4*s.needed(), 0)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	u.CopiedBytes, u.LossesFound = s.space.copied, s.lossesFound
	for partition := range s.lost {
		u.LostValues += len(s.lostIn(partition))
	}
	for seg := range s.space.files {
		u.FileBytes += seg.size
		u.LiveBytes += seg.held
		if !seg.freedAt.IsZero() && (u.OldestFreed.IsZero() || seg.freedAt.Before(u.OldestFreed)) {
			u.OldestFreed = seg.freedAt
		}
	}
	return u
}

// hold keeps a value from being overwritten or removed until it is released.
func (s *space) hold(at location)    { s.segments[at.file].count(at, +1) }
func (s *space) release(at location) { s.segments[at.file].count(at, -1) }

// count may be called on no segment for an empty value, which lies in none.
func (seg *segment) count(at location, change int32) {
	if at.size == 0 {
		return
	}
	seg.held += int64(change) * int64(at.size)
	if !seg.id.isBlob() {
		return
	}
	for page := at.offset / pageSize; page <= (at.offset+at.size-1)/pageSize; page++ {
		seg.pages[page] += change
		if seg.pages[page] == 0 {
			seg.freed, seg.hollow = seg.freed+1, false
		}
	}
}

// A gap is a run of free pages in a blob file.
type gap struct {
	*segment
	offset, room int64
}

// maxSearch is how many files one search may try. It holds the lock, and a store has thousands.
const maxSearch = 16

// findGap returns a gap for at least so many bytes, if it soon finds one. It fills one
// file from its start to its end, and then takes the one that has lost most in the meantime.
// So a value lands beside others of its age, and a sync seldom has more than one file to do.
func (s *space) findGap(bytes int, l life) (_ gap, found bool) {
	f := &s.filling[l]
	for range maxSearch {
		if f.segment != nil && f.takesValues() {
			first, end := f.freeRun(f.cursor, pagesFor(bytes))
			if first < end {
				f.cursor = first
				return gap{f.segment, int64(first) * pageSize, int64(end-first) * pageSize}, true
			}
		}
		if f.begin(s.mostFreed(l)); f.segment == nil {
			break
		}
	}
	return gap{}, false
}

func (f *filling) begin(seg *segment) {
	f.segment, f.cursor = seg, 0
	if seg != nil {
		seg.freed = 0
	}
}

// mostFreed returns the blob file that is most worth searching for gaps, or nil if none is.
func (s *space) mostFreed(l life) (best *segment) {
	for _, seg := range s.segments {
		if !seg.takesValues() || seg.life != l || seg.freed <= len(seg.pages)/32 {
			continue
		}
		if best == nil || seg.freed > best.freed || seg.freed == best.freed && seg.id < best.id {
			best = seg
		}
	}
	return best
}

func (seg *segment) takesValues() bool {
	//guard:disk-walk-keeps-its-files-as-they-are seg.walks == 0 => true
	return seg.id.isBlob() && !seg.draining && !seg.purging && seg.walks == 0
}

// freeRun returns the first run of at least n free pages from a page on, or an empty one.
func (seg *segment) freeRun(from, n int) (first, end int) {
	for first = from; first < len(seg.pages); first = end + 1 {
		for end = first; end < len(seg.pages) && seg.pages[end] == 0; {
			end++
		}
		if end-first >= n {
			return first, end
		}
	}
	return 0, 0
}

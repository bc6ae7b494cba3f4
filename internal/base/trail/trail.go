// Package trail reads a log page by page, and notices if it goes back meanwhile.
//
// A log may leave any index out, so its entries show neither where it ends nor how far a reader has come.
// Each page says both, and of which lineage it is. That changes whenever entries may have been taken back.
// A reader goes on in a new lineage only if that has the last entry which it was given, and so all before.
package trail

import (
	"errors"
	"iter"
	"math"
)

// ErrRewound means that the log has been taken back, and cannot be shown to have the last entry that was read from it.
var ErrRewound = errors.New("the log has gone back, as after a restore or an accepted loss, since it was last read")

// A Page has every entry from the index that was asked for up to Next. That may be none, wherever it is.
type Page[E any] struct {
	Entries []E
	Next    uint64
	End     uint64 // the log's last index, unless the page is pushed
	Lineage string
}

// A Log is how to read entries of type E.
type Log[E any] struct {
	// Read returns the page at an index, which is never stale. With one, a single entry will do.
	Read func(from uint64, one bool) (Page[E], error)
	// Tail, unless it is nil, yields the pages from an index on as they come. It may end at any time, but not at once for ever.
	Tail func(from uint64) iter.Seq[Page[E]]
	// Trimmed reports whether an error says that the log no longer reaches back so far.
	Trimmed func(error) bool
	Index   func(E) uint64
	Same    func(a, b E) bool
}

// From yields the entries from an index on. With Tail it follows the log, and without it ends where
// the log did at the first page. An error is the last thing yielded.
func (l Log[E]) From(from uint64) iter.Seq2[E, error] {
	return func(yield func(E, error) bool) {
		r := reader[E]{Log: l, yield: yield, next: max(from, 1), end: math.MaxUint64}
		for r.page() && (l.Tail == nil || r.follow()) {
		}
	}
}

type reader[E any] struct {
	Log[E]
	yield     func(E, error) bool
	next, end uint64 // the indexes that are still wanted
	lineage   string // of the entries so far
	last      *E     // of those, if there has been one
}

// page reads and yields one page, and reports whether to go on.
func (r *reader[E]) page() bool {
	page, err := r.read()
	if err != nil {
		r.yield(*new(E), err)
		return false
	}
	if r.Tail != nil {
		return r.give(page)
	}
	r.end = min(r.end, page.End)
	//guard:reader-ends-only-where-log-does r.next <= r.end => len(page.Entries) > 0
	return r.give(page) && r.next <= r.end
}

// follow yields what one Tail brings, and reports whether to go on.
func (r *reader[E]) follow() bool {
	for page := range r.Tail(r.next) {
		//guard:follower-takes-only-what-its-lineage-pushes false
		if page.Lineage != r.lineage {
			break
		}
		if !r.give(page) {
			return false
		}
	}
	return true
}

// give yields a page's entries, and reports whether more are wanted.
func (r *reader[E]) give(page Page[E]) bool {
	r.next = max(r.next, page.Next)
	if n := len(page.Entries); n > 0 {
		r.last = new(page.Entries[n-1])
	}
	for _, e := range page.Entries {
		if r.Index(e) > r.end || !r.yield(e, nil) {
			return false
		}
	}
	return true
}

// read returns the next page of a log that still has all the entries so far.
func (r *reader[E]) read() (Page[E], error) {
	for {
		page, err := r.Read(r.next, false)
		if err != nil {
			return page, err
		}
		if r.lineage == "" {
			r.lineage = page.Lineage
		}
		keptIn, err := r.findLast()
		switch {
		//guard:reader-goes-on-only-in-its-lineage err != nil || page.Lineage == r.lineage => true
		case err != nil || page.Lineage == r.lineage:
			return page, err
		case keptIn == "":
			return page, ErrRewound
		}
		r.lineage, r.next = keptIn, r.Index(*r.last)+1
	}
}

// findLast returns a lineage that has the last entry, or "" if there is none to look for. It is asked
// at every page, since a cluster that is started on an old copy of its disks keeps its lineage.
func (r *reader[E]) findLast() (lineage string, _ error) {
	if r.last == nil {
		return "", nil
	}
	switch page, err := r.Read(r.Index(*r.last), true); {
	case r.Trimmed(err):
		return "", nil
	case err != nil:
		return "", err
	//guard:follower-checks-last-entry-that-it-saw !r.Same(page.Entries[0], *r.last) => false
	case len(page.Entries) == 0 || !r.Same(page.Entries[0], *r.last):
		return "", ErrRewound
	default:
		return page.Lineage, nil
	}
}

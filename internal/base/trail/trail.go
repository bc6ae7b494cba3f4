// Package trail reads a log page by page, and notices if it goes back meanwhile.
//
// After a restore or an accepted loss a reader that only counted would never learn that entries
// are gone. If the log gives their indexes out again, it would skip the new ones too.
// Each page is therefore read from the last entry that was seen, which must still be there.
// What is pushed to a follower has no such check, so it counts only after a page has been read that way.
package trail

import (
	"errors"
	"iter"
)

// ErrRewound means that the log no longer has an entry that was read from it, or has a new one behind the reader.
var ErrRewound = errors.New("the log has gone back, as after a restore or an accepted loss, since it was last read")

// A Page is a stretch of a log.
type Page[E any] struct {
	Entries []E
	Next    uint64 // the index after the stretch
	Last    bool   // there is no need to read on
}

// A Log is how to read entries of type E.
type Log[E any] struct {
	// Read returns the page at an index. It is never stale, and has two entries if the log has.
	Read func(from uint64) (Page[E], error)
	// Tail, unless it is nil, yields the entries from an index on as they come, and may yield none. All are
	// of one history: the log's, at some moment before the first yield. It may end at any time, but not at once for ever.
	Tail func(from uint64) iter.Seq2[[]E, error]
	// Trimmed returns the index at which the log now starts, if err says that it no longer reaches back so far.
	Trimmed func(err error) (first uint64, ok bool)
	Index   func(E) uint64
	Same    func(a, b E) bool
}

// From yields the entries from an index on. With Tail it follows the log, and without it ends at the
// last page. An error is the last thing yielded.
func (l Log[E]) From(from uint64) iter.Seq2[E, error] {
	return func(yield func(E, error) bool) {
		// The entry before the first is read too, so that a quiet log has one to be known by.
		r := reader[E]{Log: l, yield: yield, from: from, at: max(from, 2) - 1, next: max(from, 1)}
		for r.page() && (l.Tail == nil || r.follow()) {
		}
	}
}

type reader[E any] struct {
	Log[E]
	yield  func(E, error) bool
	passed uint64 // the furthest that reading has come
	from   uint64 // the first index that is wanted
	seen   *E     // the last entry, if there has been one
	at     uint64 // its index, or else where reading began
	next   uint64 // the log had no later entry before this index
	cut    uint64 // the last index that was trimmed before there was an entry, or 0
	oldest bool   // nothing before at can be read
}

// page reads and yields one page, and reports whether to go on.
func (r *reader[E]) page() bool {
	page, err := r.read()
	//guard:follower-finds-entry-to-know-log-by err == nil && r.unanchored() => false
	for back := uint64(1); err == nil && r.unanchored(); back = min(back, 1<<59) * 16 {
		r.at -= min(back, r.at-1)
		page, err = r.read()
	}
	// An index that had no entry has one now, and it would be left out for coming before from.
	//guard:follower-notices-new-entry-behind-it r.from => 0
	if len(page.Entries) > 0 && r.Index(page.Entries[0]) < min(r.passed, r.from) {
		page, err = Page[E]{}, ErrRewound
	}
	return r.give(page.Entries, err) && (r.Tail != nil || !page.Last)
}

// follow yields what one Tail brings, and reports whether to go on.
func (r *reader[E]) follow() bool {
	start, checked := r.next, false
	for entries, err := range r.Tail(start) {
		if _, trimmed := r.Trimmed(err); trimmed {
			return true // the next read finds out whether anything is missed
		} else if err != nil {
			return r.give(nil, err)
		}
		//guard:follower-reads-before-it-takes-what-is-pushed false
		if !checked {
			if checked = true; !r.page() {
				return false
			}
		}
		if r.next < start {
			return true
		}
		for len(entries) > 0 && r.Index(entries[0]) < r.next {
			entries = entries[1:]
		}
		if n := len(entries); n > 0 {
			r.seen, r.at = new(entries[n-1]), r.Index(entries[n-1])
			r.next = r.at + 1
		}
		if !r.give(entries, nil) {
			return false
		}
	}
	return true
}

// give yields the entries that are wanted, and then any error. It reports whether to go on.
func (r *reader[E]) give(entries []E, err error) bool {
	r.passed = max(r.passed, r.next)
	for _, e := range entries {
		if r.Index(e) >= r.from && !r.yield(e, nil) {
			return false
		}
	}
	if err != nil {
		r.yield(*new(E), err)
	}
	return err == nil
}

// unanchored reports whether a follower has no entry to know the log by, and may find one further
// back. Not every index has an entry, so the one before its first may have none.
func (r *reader[E]) unanchored() bool { return r.Tail != nil && r.seen == nil && r.at > 1 && !r.oldest }

// read returns the entries after the last that was seen.
func (r *reader[E]) read() (Page[E], error) {
	page, err := r.Read(r.at)
	first, trimmed := r.Trimmed(err)
	r.oldest = trimmed
	switch {
	case trimmed && first <= max(r.next, r.from): // nothing is missed, but there is nothing to compare
		for {
			page, err = r.Read(first)
			further, again := r.Trimmed(err)
			if !again || further <= first || further > max(r.next, r.from) {
				break
			}
			first = further // it has been trimmed meanwhile, as by a new leader
		}
		if r.seen == nil {
			r.at, r.cut = max(first, 2)-1, first-1
		}
	case err != nil || r.seen == nil && r.cut == 0:
	case r.seen == nil && (len(page.Entries) == 0 || r.Index(page.Entries[0]) != r.cut || r.cut >= r.from):
		err = ErrRewound // what was trimmed can be read again, and is not as it was
	case r.seen == nil:
		// A new leader has yet to trim what the last one did. The log can be known by that entry.
		r.seen, page.Entries = new(page.Entries[0]), page.Entries[1:]
	//guard:follower-checks-last-entry-that-it-saw !r.Same(page.Entries[0], *r.seen) => false
	case len(page.Entries) == 0 || !r.Same(page.Entries[0], *r.seen):
		err = ErrRewound
	default:
		page.Entries = page.Entries[1:]
	}
	if err != nil {
		return Page[E]{}, err
	}
	if n := len(page.Entries); n > 0 {
		r.seen, r.at = new(page.Entries[n-1]), r.Index(page.Entries[n-1])
	}
	r.next = page.Next
	page.Last = page.Last || len(page.Entries) == 0
	return page, nil
}

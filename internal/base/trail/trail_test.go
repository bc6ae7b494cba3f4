package trail

import (
	"errors"
	"iter"
	"strings"
	"testing"
)

// In these logs each letter is an entry, a dot is an index without one, and a dash has been trimmed.
// A log that begins with a digit and a colon is of that lineage.
type entry struct {
	index  uint64
	letter byte
}

var errEnd, errTrimmed = errors.New("the story ends"), errors.New("trimmed")

// pageOf returns a page of so many indexes, whether they have entries or not.
func pageOf(log string, from, indexes uint64) (Page[entry], error) {
	page := Page[entry]{Next: from, Lineage: "1"}
	if lineage, rest, named := strings.Cut(log, ":"); named {
		page.Lineage, log = lineage, rest
	}
	if from <= uint64(strings.Count(log, "-")) {
		return page, errTrimmed
	}
	for page.End = uint64(len(log)); page.Next <= page.End && page.Next < from+indexes; page.Next++ {
		if letter := log[page.Next-1]; letter != '.' {
			page.Entries = append(page.Entries, entry{page.Next, letter})
		}
	}
	return page, nil
}

// logOf reads the first of the logs, two indexes at a time.
func logOf(logs *[]string) Log[entry] {
	return Log[entry]{
		Read:    func(from uint64, _ bool) (Page[entry], error) { return pageOf((*logs)[0], from, 2) },
		Trimmed: func(err error) bool { return err == errTrimmed },
		Index:   func(e entry) uint64 { return e.index },
		Same:    func(a, b entry) bool { return a == b },
	}
}

// follow reads a log that becomes the next of the logs each time that its reader waits at the end.
// The new log's entries are pushed to the reader, or else it is only woken.
func follow(pushed bool, from uint64, logs ...string) (seen string, _ error) {
	l := logOf(&logs)
	read := l.Read
	l.Read = func(from uint64, one bool) (Page[entry], error) {
		if len(logs) == 0 {
			return Page[entry]{}, errEnd
		}
		return read(from, one)
	}
	l.Tail = func(from uint64) iter.Seq[Page[entry]] {
		return func(yield func(Page[entry]) bool) {
			if page, _ := pageOf(logs[0], from, 1); from > page.End {
				logs = logs[1:]
			}
			for pushed && len(logs) > 0 {
				page, err := pageOf(logs[0], from, 1)
				if err != nil || from > page.End || !yield(page) {
					return
				}
				from = page.Next
			}
		}
	}
	for e, err := range l.From(from) {
		if err != nil {
			return seen, err
		}
		seen += string(e.letter)
	}
	return seen, nil
}

func TestAFollowerSkipsNothingInSilence(t *testing.T) {
	for _, tc := range []struct {
		name string
		from uint64
		logs []string
		want string
		err  error
	}{
		{"it grows", 0, []string{"", "ab.c", "ab.c..", "ab.c..def"}, "abcdef", errEnd},
		{"from the middle", 3, []string{"abcd", "abcde"}, "cde", errEnd},
		{"from beyond the end", 4, []string{"a", "abc", "abcde"}, "de", errEnd},
		{"a new leader has yet to trim what the last did", 4, []string{"---", "abc", "---d"}, "d", errEnd},
		{"the same, before indexes without entries", 7, []string{"---...", "abc...", "---...d"}, "d", errEnd},
		{"the same, and the last that was trimmed has no entry (BE6)", 4, []string{"---", "ab.", "---d"}, "d", errEnd},
		{"it goes back to before what was trimmed", 4, []string{"---", "2:ab"}, "", ErrRewound},
		{"it goes back to what was trimmed, and grows behind the reader", 7, []string{"---...", "2:abcwxyz"}, "", ErrRewound},
		{"it goes back to before what was trimmed, and leaps", 7, []string{"---...", "2:ab......z"}, "", ErrRewound},
		{"the same, for a reader at its first index", 4, []string{"---", "2:ab......z"}, "", ErrRewound},
		{"indexes that had no entries are trimmed, and then have some", 1, []string{"...", "---", "2:abc"}, "", ErrRewound},
		{"it goes back", 1, []string{"abc", "2:a"}, "abc", ErrRewound},
		{"it goes back and grows past the reader", 1, []string{"abc", "2:awxyz"}, "abc", ErrRewound},
		{"it goes back before the reader has had an entry", 4, []string{"abc", "2:awxyz"}, "", ErrRewound},
		{"the same, after indexes without entries", 7, []string{"abc...", "2:awxyz"}, "", ErrRewound},
		{"indexes without entries, and then more", 7, []string{"abc...", "abc...de"}, "de", errEnd},
		{"only indexes without entries are left", 7, []string{"---...", "---...de"}, "de", errEnd},
		{"it loses only indexes without entries", 1, []string{"ab...", "2:abwxyz"}, "abwxyz", errEnd},
		{"the same, before the reader's first index", 7, []string{"abc...", "2:abcwxyz"}, "", ErrRewound},
		{"the same, and it is read before it grows", 7, []string{"abc...", "2:abc", "2:abcwxyz"}, "", ErrRewound},
		{"the same, in a log that had no entry", 4, []string{"...", "2:.wxyz"}, "", ErrRewound},
		{"the same, in a log whose entries were trimmed", 7, []string{"---...", "2:abwxyz"}, "", ErrRewound},
		{"from far beyond the end", 9, []string{"a..", "a..bc.", "a..bc.defg"}, "fg", errEnd},
		{"what was read is trimmed", 1, []string{"ab..", "--..", "--..cd"}, "abcd", errEnd},
		{"what was left out is trimmed (BE12)", 1, []string{"ab", "ab.", "---", "---c"}, "abc", errEnd},
		{"it is trimmed, and then goes back", 1, []string{"abc", "---", "2:awxyz"}, "abc", ErrRewound},
		{"it goes back, and is trimmed", 1, []string{"abc", "2:---..z"}, "abc", ErrRewound},
		{"it starts where the reader does", 3, []string{"--cd"}, "cd", errEnd},
		{"what comes before the reader's first index is trimmed", 7, []string{"a..", "-----bcd"}, "cd", errEnd},
		{"the same, and its first index too", 7, []string{"a..", "-------d"}, "", errTrimmed},
		{"what was not read is trimmed", 1, []string{"ab", "---d"}, "ab", errTrimmed},
	} {
		for _, pushed := range []bool{false, true} {
			if got, err := follow(pushed, tc.from, tc.logs...); got != tc.want || err != tc.err {
				t.Errorf("pushed %v: %s: got %q and %v, want %q and %v", pushed, tc.name, got, err, tc.want, tc.err)
			}
		}
	}
}

// The log becomes the next of the logs after each entry, as far as there are any.
func TestAnExportEndsWhereTheLogDid(t *testing.T) {
	for _, tc := range []struct {
		name string
		logs []string
		want string
		err  error
	}{
		{"pages have no entry (BE1)", []string{"a......b....c.."}, "abc", nil},
		{"it grows", []string{"abc", "abcdef"}, "abc", nil},
		{"it is restored with what was read", []string{"abcd", "2:abc....z"}, "abc", nil},
		{"it is restored without", []string{"abcd", "2:a......z"}, "ab", ErrRewound},
		{"it is started on an old copy of its disks", []string{"abcd", "axyz"}, "ab", ErrRewound},
	} {
		got, end := "", error(nil)
		for e, err := range logOf(&tc.logs).From(1) {
			if end = err; err == nil {
				got += string(e.letter)
			}
			tc.logs = tc.logs[min(1, len(tc.logs)-1):]
		}
		if got != tc.want || end != tc.err {
			t.Errorf("%s: got %q and %v, want %q and %v", tc.name, got, end, tc.want, tc.err)
		}
	}
}

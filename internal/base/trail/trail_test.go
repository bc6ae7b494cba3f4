package trail

import (
	"errors"
	"iter"
	"strings"
	"testing"
)

// In these logs each letter is an entry, a dot is an index without one, and a dash has been trimmed.
type entry struct {
	index  uint64
	letter byte
}

type trimmedError uint64

func (trimmedError) Error() string { return "trimmed" }

var errEnd = errors.New("the story ends")

// follow reads a log that becomes the next of the logs each time that its reader waits at the end.
// The new log's entries are pushed to the reader, or else it is only woken.
func follow(pushed bool, from uint64, logs ...string) (seen string, _ error) {
	l := Log[entry]{
		Read: func(from uint64) (Page[entry], error) {
			log := logs[0]
			if first := uint64(strings.Count(log, "-") + 1); from < first {
				return Page[entry]{}, trimmedError(first)
			}
			page := Page[entry]{Next: from}
			for ; page.Next <= uint64(len(log)) && len(page.Entries) < 2; page.Next++ {
				if letter := log[page.Next-1]; letter != '.' {
					page.Entries = append(page.Entries, entry{page.Next, letter})
				}
			}
			return page, nil
		},
		Tail: func(from uint64) iter.Seq2[[]entry, error] {
			return func(yield func([]entry, error) bool) {
				if from > uint64(len(logs[0])) {
					if logs = logs[1:]; len(logs) == 0 {
						yield(nil, errEnd)
						return
					}
				}
				if first := uint64(strings.Count(logs[0], "-") + 1); from < first {
					yield(nil, trimmedError(first))
					return
				}
				for index := from; pushed && index <= uint64(len(logs[0])); index++ {
					if letter := logs[0][index-1]; letter != '.' && !yield([]entry{{index, letter}}, nil) {
						return
					}
				}
			}
		},
		Trimmed: func(err error) (uint64, bool) { first, ok := err.(trimmedError); return uint64(first), ok },
		Index:   func(e entry) uint64 { return e.index },
		Same:    func(a, b entry) bool { return a == b },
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
		{"it goes back to before what was trimmed", 4, []string{"---", "ab"}, "", ErrRewound},
		{"it goes back to what was trimmed, and grows behind the reader", 7, []string{"---...", "abcwxyz"}, "", ErrRewound},
		{"it goes back to before what was trimmed, and leaps", 7, []string{"---...", "ab......z"}, "", ErrRewound},
		{"the same, for a reader at its first index", 4, []string{"---", "ab......z"}, "", ErrRewound},
		{"indexes that had no entries are trimmed, and then have some", 1, []string{"...", "---", "abc"}, "", ErrRewound},
		{"it goes back", 1, []string{"abc", "a"}, "abc", ErrRewound},
		{"it goes back and grows past the reader", 1, []string{"abc", "awxyz"}, "abc", ErrRewound},
		{"it goes back before the reader has had an entry", 4, []string{"abc", "awxyz"}, "", ErrRewound},
		{"the same, after indexes without entries", 7, []string{"abc...", "awxyz"}, "", ErrRewound},
		{"indexes without entries, and then more", 7, []string{"abc...", "abc...de"}, "de", errEnd},
		{"only indexes without entries are left", 7, []string{"---...", "---...de"}, "de", errEnd},
		{"it loses only indexes without entries", 1, []string{"ab...", "abwxyz"}, "abwxyz", errEnd},
		{"the same, before the reader's first index", 7, []string{"abc...", "abcwxyz"}, "", ErrRewound},
		{"the same, and it is read before it grows", 7, []string{"abc...", "abc", "abcwxyz"}, "", ErrRewound},
		{"the same, in a log that had no entry", 4, []string{"...", ".wxyz"}, "", ErrRewound},
		{"the same, in a log whose entries were trimmed", 7, []string{"---...", "abwxyz"}, "", ErrRewound},
		{"from far beyond the end", 9, []string{"a..", "a..bc.", "a..bc.defg"}, "fg", errEnd},
		{"what was read is trimmed", 1, []string{"ab..", "--..", "--..cd"}, "abcd", errEnd},
		{"it is trimmed, and then goes back", 1, []string{"abc", "---", "awxyz"}, "abc", ErrRewound},
		{"it starts where the reader does", 3, []string{"--cd"}, "cd", errEnd},
		{"what comes before the reader's first index is trimmed", 7, []string{"a..", "-----bcd"}, "cd", errEnd},
		{"the same, and its first index too", 7, []string{"a..", "-------d"}, "", trimmedError(8)},
		{"what was not read is trimmed", 1, []string{"ab", "---d"}, "ab", trimmedError(4)},
	} {
		for _, pushed := range []bool{false, true} {
			if got, err := follow(pushed, tc.from, tc.logs...); got != tc.want || err != tc.err {
				t.Errorf("pushed %v: %s: got %q and %v, want %q and %v", pushed, tc.name, got, err, tc.want, tc.err)
			}
		}
	}
}

// Bug Z74. The log is trimmed further between the refusal that names its first index and the read of that.
func TestAReaderThatMissesNothingOutlastsASecondTrim(t *testing.T) {
	for last, want := range map[uint64]error{8: nil, 9: nil, 10: trimmedError(10)} {
		firsts := []uint64{last - 1, last}
		l := Log[entry]{
			Read: func(from uint64) (Page[entry], error) {
				first := firsts[0]
				if len(firsts) > 1 {
					firsts = firsts[1:]
				}
				if from < first {
					return Page[entry]{}, trimmedError(first)
				}
				return Page[entry]{Next: 10}, nil
			},
			Trimmed: func(err error) (uint64, bool) { first, ok := err.(trimmedError); return uint64(first), ok },
		}
		r := reader[entry]{Log: l, from: 9, at: 1, next: 9}
		if _, err := r.read(); err != want {
			t.Errorf("trimmed up to %d: %v", last, err)
		}
	}
}

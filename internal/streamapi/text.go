package streamapi

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/ferrybook/mayfly/internal/streams"
)

// An append may end within a character, or between CR and LF. An event must not, since readers decode each by itself.

// seamBytes is the most of a character that can lie before an offset.
const seamBytes = utf8.UTFMax - 1

// A seam is the last bytes before the next page of a text stream.
type seam []byte

// join returns the text of the event for the next page. A character is sent with
// its last byte, and a line end with its first. So a reader can resume at any offset.
func (s *seam) join(data []byte, last bool) (text []byte) {
	before := *s
	*s = slices.Concat(before, data[max(len(data)-seamBytes, 0):])
	*s = (*s)[max(len(*s)-seamBytes, 0):]
	if text = data; bytes.HasSuffix(before, []byte("\r")) {
		text = bytes.TrimPrefix(data, []byte("\n"))
	} else if begun := before[finished(before):]; len(begun) > 0 {
		text = slices.Concat(begun, data)
	}
	if last {
		return text
	}
	return text[:finished(text)]
}

// finished returns the length of text without a character that it only begins.
func finished(text []byte) int {
	for i := max(len(text)-seamBytes, 0); i < len(text); i++ {
		if !utf8.FullRune(text[i:]) {
			return i
		}
	}
	return len(text)
}

// seamBefore reads the seam at which a page begins. Its bytes may be of several appends, and of several streams.
func (x exchange) seamBefore(p page) (s seam, err error) {
	ctx, cancel := x.context()
	defer cancel()
	for n := min(p.from.Position-p.head.First.Position, seamBytes); n > 0; {
		q := streams.Query{Kind: streams.Peek, Path: x.path, From: streams.Offset{Position: p.from.Position - n}, Limit: n}
		a, _, err := x.groupOf(x.path).ask(ctx, q)
		if a.Head.ID != p.head.ID {
			a = streams.Answer{}
		} else if q.Segment = a.Rest; a.Rest.ID != 0 {
			a, _, err = x.groups[a.Rest.Group].ask(ctx, q)
		}
		if len(a.Data) == 0 { // they have been given up or lost, but the page has not
			return nil, err
		}
		s, n = append(s, a.Data...), n-uint64(len(a.Data))
	}
	return s, nil
}

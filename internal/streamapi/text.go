package streamapi

import (
	"bytes"
	"context"
	"slices"
	"unicode/utf8"

	"github.com/ferrybook/mayfly/internal/streams"
)

// An append may end within a character, or between CR and LF. An event must not, since readers decode each by itself.
// An event's offset is before any character that it holds back, so that a reader can go on from it in any way.

// seamBytes is the most of a character that can lie before an offset.
const seamBytes = utf8.UTFMax - 1

// A seam is the last bytes before the next page of a text stream.
type seam []byte

// join returns the text of the event for the next page. A character is sent with
// its last byte, and a line end with its first.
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

// endOfEvent returns the offset that the event for a page has, given the seam after that page.
func (x exchange) endOfEvent(p page, after seam) (streams.Offset, error) {
	switch end := p.next.Position - uint64(len(after)-finished(after)); {
	case end == p.next.Position || p.ended():
		return p.next, nil
	case end == p.head.First.Position:
		return p.head.First, nil
	default:
		ctx, cancel := x.context()
		defer cancel()
		a, err := x.peek(ctx, p, end-1, 1)
		return a.Next, err
	}
}

// seamBefore reads the seam at which a page begins. Its bytes may be of several appends, and of several streams.
// A reader that has named an offset has had all before it, so only one from now is owed the start of a character.
func (x exchange) seamBefore(p page, fromNow bool) (s seam, _ error) {
	ctx, cancel := x.context()
	defer cancel()
	for n := min(p.from.Position-p.head.First.Position, seamBytes); n > 0; {
		a, err := x.peek(ctx, p, p.from.Position-n, n)
		if err == refusals[streams.Trimmed] { // they have been given up or lost, but the page has not
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		s, n = append(s, a.Data...), n-uint64(len(a.Data))
	}
	if !fromNow && !bytes.HasSuffix(s, []byte("\r")) {
		return nil, nil
	}
	return s, nil
}

// peek reads 1 to limit bytes from any position in a page's stream.
func (x exchange) peek(ctx context.Context, p page, position, limit uint64) (streams.Answer, error) {
	q := streams.Query{Kind: streams.Peek, Path: x.path, From: streams.Offset{Position: position}, Limit: limit}
	a, _, err := x.groupOf(x.path).ask(ctx, q)
	if a.Head.ID != p.head.ID {
		a = streams.Answer{}
	} else if q.Segment = a.Rest; a.Rest.ID != 0 {
		a, _, err = x.groups[a.Rest.Group].ask(ctx, q)
	}
	if err == nil && len(a.Data) == 0 {
		err = refusals[streams.Trimmed]
	}
	return a, err
}

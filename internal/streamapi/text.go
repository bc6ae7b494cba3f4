package streamapi

import (
	"bytes"
	"context"
	"mime"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/ferrybook/mayfly/internal/streams"
)

// An append may end within a character, or between CR and LF. An event must not, since readers decode each by itself.
// An event's offset is before any character that it holds back, so that a reader can go on from it in any way.

// seamBytes is the most of a character that can lie before an offset.
const seamBytes = utf8.UTFMax - 1

// A seam is the last bytes before the next page of a text stream.
type seam []byte

// seamAfter returns the seam after some bytes of a page's stream. In another charset than UTF-8, only a CR is of note.
func (p *page) seamAfter(data []byte) seam {
	if !bytes.HasSuffix(data, []byte("\r")) && !isUTF8(p.head.ContentType) {
		return nil
	}
	return data[max(len(data)-seamBytes, 0):]
}

// isUTF8 reports whether a type of text names no other charset.
func isUTF8(contentType string) bool {
	_, params, _ := mime.ParseMediaType(contentType)
	return slices.Contains([]string{"", "utf-8", "utf8", "us-ascii"}, strings.ToLower(params["charset"]))
}

// newcomersCursor is the cursor of a page from now. Its reader sends that back, and so tells that it has had nothing before the offset.
func newcomersCursor(at streams.Offset) string { return "now-" + strconv.FormatUint(at.Position, 10) }

// join returns the text of the event for the next page. A character is sent with
// its last byte, and a line end with its first.
func (s *seam) join(p page) (text []byte) {
	before, data := *s, p.data
	*s = p.seamAfter(slices.Concat(before, data[max(len(data)-seamBytes, 0):]))
	if text = data; bytes.HasSuffix(before, []byte("\r")) {
		text = bytes.TrimPrefix(data, []byte("\n"))
	} else if begun := before[finished(before):]; len(begun) > 0 {
		text = slices.Concat(begun, data)
	}
	if p.ended() || *s == nil {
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

// splits reports whether a page that begins at the seam does so within a character, or may once it has bytes.
func (s seam) splits(p page) bool {
	return finished(s) < len(s) && (len(p.data) == 0 || !utf8.RuneStart(p.data[0]))
}

// restOfCharacter cuts a page down to the end of the character within which it begins. That is no text, and goes in base64.
func (x exchange) restOfCharacter(p page) (page, error) {
	n := 0
	for n < len(p.data) && !utf8.RuneStart(p.data[n]) {
		n++
	}
	var err error
	if n < len(p.data) {
		p.next, err = x.offsetAt(p, p.from.Position+uint64(n))
	}
	p.data, p.head.ContentType = p.data[:n], defaultType
	return p, err
}

// endOfEvent returns the offset that the event for a page has, given the seam after that page.
func (x exchange) endOfEvent(p page, after seam) (streams.Offset, error) {
	held := uint64(len(after) - finished(after))
	if held == 0 || p.ended() {
		return p.next, nil
	}
	return x.offsetAt(p, p.next.Position-held)
}

// offsetAt returns the offset at any position in a page's stream.
func (x exchange) offsetAt(p page, position uint64) (streams.Offset, error) {
	if position == p.head.First.Position {
		return p.head.First, nil
	}
	ctx, cancel := x.context()
	defer cancel()
	a, err := x.peek(ctx, p, position-1, 1)
	return a.Next, err
}

// seamBefore reads the seam at which a page begins. Its bytes may be of several appends, and of several streams.
func (x exchange) seamBefore(p page) (s seam, _ error) {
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
	return p.seamAfter(s), nil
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

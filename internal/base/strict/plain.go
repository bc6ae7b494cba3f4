package strict

import (
	"bytes"
	"unsafe"

	"github.com/ferrybook/mayfly/internal/base/text"
)

// A Plain reads a body that can be read in only one way: a flat object of whole numbers, lists of them, and
// ASCII texts without escapes. That takes far less time than [Unmarshal]. It refuses nothing:
// unless Whole reports true at the end, all that it has returned is void, and the body is for Unmarshal.
type Plain struct {
	rest   []byte
	begun  bool
	unsure bool
	names  [8]string
	count  int // of those
}

// NewPlain returns a reader, whose texts point into the body.
func NewPlain(body []byte) Plain { return Plain{rest: body} }

// Next returns the name of the next member, whose value the caller must then read, or else give up.
func (p *Plain) Next() (name string, more bool) {
	if p.unsure = p.unsure || !p.begun && !p.take('{'); p.unsure || p.begun && !p.take(',') {
		return "", false
	}
	name, p.begun = p.Text(), true
	for _, earlier := range p.names[:p.count] {
		p.unsure = p.unsure || earlier == name
	}
	if p.unsure = p.unsure || !p.take(':') || p.count == len(p.names); p.unsure {
		return "", false
	}
	p.names[p.count] = name
	p.count++
	return name, true
}

// Whole reports whether all of the body has been read, and was plain.
func (p *Plain) Whole() bool {
	closed := p.take('}')
	p.skipSpace()
	return closed && !p.unsure && len(p.rest) == 0
}

// Text reads a string.
func (p *Plain) Text() string {
	if p.take('"') {
		n := bytes.IndexByte(p.rest, '"')
		if s := unsafe.String(unsafe.SliceData(p.rest), max(n, 0)); n >= 0 && text.NeedsNoEscape(s) {
			p.rest = p.rest[n+1:]
			return s
		}
	}
	p.unsure = true
	return ""
}

// Number reads one from 0 to 999,999,999.
func (p *Plain) Number() (n int) {
	p.skipSpace()
	digits := 0
	for ; digits < len(p.rest) && '0' <= p.rest[digits] && p.rest[digits] <= '9'; digits++ {
		n = 10*n + int(p.rest[digits]-'0')
	}
	p.unsure = p.unsure || digits == 0 || digits > 9 || digits > 1 && p.rest[0] == '0'
	p.rest = p.rest[digits:]
	return n
}

// Numbers reads a list that is not empty.
func (p *Plain) Numbers() []int {
	list := make([]int, 0, 4)
	for more := p.take('['); more && !p.unsure; more = p.take(',') {
		list = append(list, p.Number())
	}
	p.unsure = p.unsure || len(list) == 0 || !p.take(']')
	return list
}

// take skips a mark, if that comes next.
func (p *Plain) take(mark byte) bool {
	if p.skipSpace(); len(p.rest) == 0 || p.rest[0] != mark {
		return false
	}
	p.rest = p.rest[1:]
	return true
}

func (p *Plain) skipSpace() {
	for len(p.rest) > 0 && (p.rest[0] == ' ' || p.rest[0] == '\n' || p.rest[0] == '\t' || p.rest[0] == '\r') {
		p.rest = p.rest[1:]
	}
}

package h2

import (
	"net/textproto"
	"strconv"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"

	"github.com/ferrybook/mayfly/internal/base/text"
)

// A block is the headers that are being read.
type block struct {
	decoder decoder
	limit   int

	open    bool   // more of it is to come
	since   int    // the tick at which it began
	pending []byte // its fragments so far

	fields                []Field
	pseudo                int // how many of them are pseudo-headers
	size, encoded         int
	length                int // the content-length, or -1
	endsStream, malformed bool
}

// hopeless is how many times the limit a block may be before its connection is
// dropped. Short of that it is decoded, to keep the tables in step, and refused.
const hopeless = 8

func (b *block) init(limit int) { b.limit, b.decoder.most = limit, tableSize }

func (b *block) begin(endsStream, malformed bool, tick int) {
	b.since, b.fields, b.pseudo, b.size, b.encoded, b.length = tick, b.fields[:0], 0, 0, 0, -1
	b.endsStream, b.malformed = endsStream, malformed
}

func (b *block) add(fragment []byte, last bool) error {
	if b.encoded += frameHeader + len(fragment); b.encoded > hopeless*b.limit { // so that empty frames count too
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	b.open = !last
	if b.open {
		b.pending = append(b.pending, fragment...)
		return nil
	}
	if b.pending != nil {
		fragment, b.pending = append(b.pending, fragment...), nil
	}
	if !b.decoder.decode(fragment, b.take) {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	return nil
}

func (b *block) take(h *header) {
	if b.size += h.size + len(": \r\n"); b.size > b.limit { // as HTTP/1.1 has it
		return
	}
	ok := h.valid
	switch {
	case h.IsPseudo():
		ok = ok && b.pseudo == len(b.fields)
		b.pseudo++
	case h.Name == "content-length":
		n, err := strconv.ParseUint(h.Value, 10, 62)
		ok = err == nil && (b.length < 0 || b.length == int(n))
		b.length = int(n)
	}
	b.fields, b.malformed = append(b.fields, h.Field), b.malformed || !ok
}

// A header is a field, with what can be said of it alone. That is worked out once for one that is in a table.
type header struct {
	Field
	size  int // of its name and value, as they came
	valid bool
	// wellNamed spares a name in a table a second look. Two bytes can call for one of 4 kB.
	wellNamed bool
}

var (
	inNames  = text.AlphabetOf(func(c byte) bool { return httpguts.ValidHeaderFieldName(string([]byte{c})) && (c < 'A' || c > 'Z') })
	inValues = text.AlphabetOf(func(c byte) bool { return httpguts.ValidHeaderFieldValue(string([]byte{c})) })
)

// named returns a header that has yet to get its value.
func named(name string) header {
	h := header{Field: Field{Name: name}}
	switch name {
	case "", "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
	default:
		h.wellNamed = h.IsPseudo() || inNames.Spells(name)
	}
	return h
}

// with returns the header that has h's name and a value. Its cost does not grow with the name.
func (h header) with(value string) header {
	h.Value, h.size, h.valid = value, len(h.Name)+len(value), h.wellNamed && inValues.Spells(value)
	if !h.IsPseudo() {
		h.Value = textproto.TrimString(value) // as in HTTP/1.1, or one key could count as two
	}
	if h.Name == "te" {
		h.valid = h.Value == "trailers"
	}
	return h
}

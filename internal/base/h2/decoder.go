package h2

import (
	"encoding/binary"
	"strings"

	"golang.org/x/net/http2/hpack"
)

// A decoder reads whole blocks of HPACK (RFC 7541). The library's allocates each string by itself, and keeps nothing
// beside a field, so each was judged again in every request. That was a fifth of a refusal. A test compares the two.
type decoder struct {
	table      []header // oldest first
	size, most int      // of the table

	// Of the block that is being read.
	rest    []byte
	text    strings.Builder // its literals
	literal header
	broken  bool
}

// entryOverhead is what the protocol counts for a header in a table, besides its name and value.
const entryOverhead = 32

var staticTable = func() (table [61]header) {
	for i := range table {
		f, _ := hpack.NewDecoder(0, nil).DecodeFull([]byte{0x81 + byte(i)})
		table[i] = named(f[0].Name).with(f[0].Value)
	}
	return table
}()

// decode lends each header to take, and reports whether the block was well formed. Strings may be kept.
func (d *decoder) decode(block []byte, take func(*header)) bool {
	d.rest, d.broken = block, false
	for begun := false; len(d.rest) > 0 && !d.broken; {
		h := &d.literal
		switch kind := d.rest[0]; {
		case kind&0x80 != 0:
			h = d.at(d.number(7))
		case kind&0x40 != 0:
			d.literal = d.field(6, strings.Clone) // the table must not keep the block's other text
			d.table, d.size = append(d.table, d.literal), d.size+h.size+entryOverhead
			d.evict()
		case kind&0x20 != 0:
			d.most = d.number(5)
			d.broken = d.broken || begun || d.most > tableSize
			d.evict()
			continue
		default:
			d.literal = d.field(4, func(s string) string { return s })
		}
		if begun = true; !d.broken {
			take(h)
		}
	}
	d.rest, d.literal = nil, header{}
	d.text.Reset()
	return !d.broken
}

func (d *decoder) evict() {
	for d.size > d.most {
		d.size -= d.table[0].size + entryOverhead
		d.table[0], d.table = header{}, d.table[1:]
	}
}

func (d *decoder) at(index int) *header {
	switch age := index - len(staticTable); {
	case index == 0 || age > len(d.table):
		d.broken = true
		return &d.literal
	case age > 0:
		return &d.table[len(d.table)-age]
	}
	return &staticTable[index-1]
}

// field reads a literal, whose strings pass through keep.
func (d *decoder) field(bits int, keep func(string) string) header {
	if index := d.number(bits); index > 0 {
		return d.at(index).with(keep(d.string()))
	}
	return named(keep(d.string())).with(keep(d.string()))
}

// number reads one that begins in so many bits of the next byte.
func (d *decoder) number(bits int) int {
	if len(d.rest) == 0 {
		d.broken = true
		return 0
	}
	full := 1<<bits - 1
	n := int(d.rest[0]) & full
	if d.rest = d.rest[1:]; n < full {
		return n
	}
	const longest, largest = 9, 1 << 30
	more, size := binary.Uvarint(d.rest[:min(len(d.rest), longest)])
	if size <= 0 || more > largest {
		d.broken = true
		return 0
	}
	d.rest = d.rest[size:]
	return n + int(more)
}

func (d *decoder) string() string {
	coded := len(d.rest) > 0 && d.rest[0]&0x80 != 0
	n := d.number(7)
	if n > len(d.rest) {
		d.broken = true
		return ""
	}
	const usual = 512
	if d.text.Cap() == 0 {
		d.text.Grow(min(len(d.rest), usual))
	}
	start := d.text.Len()
	if !coded {
		d.text.Write(d.rest[:n])
	} else if _, err := hpack.HuffmanDecode(&d.text, d.rest[:n]); err != nil {
		d.broken = true
	}
	d.rest = d.rest[n:]
	return d.text.String()[start:]
}

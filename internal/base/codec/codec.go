// Package codec writes and reads the bytes that Mayfly stores and mails:
// varints and length-prefixed strings, sealed with a version and a checksum.
//
// Reading never copies, never panics, and never allocates by a length that the
// input merely claims.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"unsafe"
)

// ErrDamaged means that bytes are not what was written. They must not be used.
var ErrDamaged = errors.New("damaged data")

// ErrVersion means that bytes are intact but were written by a newer program.
var ErrVersion = errors.New("unknown format version")

// A Writer appends values to a byte slice.
type Writer []byte

func (w *Writer) Byte(v byte)     { *w = append(*w, v) }
func (w *Writer) Uint(v uint64)   { *w = binary.AppendUvarint(*w, v) }
func (w *Writer) Int(v int64)     { *w = binary.AppendVarint(*w, v) }
func (w *Writer) Fixed(v uint64)  { *w = binary.BigEndian.AppendUint64(*w, v) }
func (w *Writer) Bytes(v []byte)  { w.Uint(uint64(len(v))); *w = append(*w, v...) }
func (w *Writer) String(v string) { w.Uint(uint64(len(v))); *w = append(*w, v...) }

func (w *Writer) Bool(v bool) {
	if v {
		w.Byte(1)
	} else {
		w.Byte(0)
	}
}

// A Reader takes values off a byte slice. After the first failure every value
// is zero, so a decoder checks Err once, at the end.
type Reader struct {
	input  []byte
	at     int
	failed bool
	views  bool
}

// NewReader returns a reader of b.
func NewReader(b []byte) Reader { return Reader{input: b} }

// NewViewer returns a reader of b whose String is View.
func NewViewer(b []byte) Reader { return Reader{input: b, views: true} }

// Fail marks the input as damaged.
func (r *Reader) Fail() { r.at, r.failed = len(r.input), true }

// Len returns how many bytes are left.
func (r *Reader) Len() int { return len(r.input) - r.at }

// Err returns ErrDamaged if a read has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrDamaged
	}
	return nil
}

func (r *Reader) take(n uint64) []byte {
	if n > uint64(r.Len()) {
		r.Fail()
		return nil
	}
	from := r.at
	r.at += int(n)
	return r.input[from:r.at:r.at]
}

// Skip passes over so many bytes.
func (r *Reader) Skip(n int) { r.take(uint64(n)) }

func (r *Reader) Byte() byte {
	if uint(r.at) >= uint(len(r.input)) {
		r.failed = true
		return 0
	}
	r.at++
	return r.input[r.at-1]
}

// Uint takes up to eight bytes in one step. A loop's end would be mispredicted for most numbers.
func (r *Reader) Uint() uint64 {
	if at := r.at; uint(at) < uint(len(r.input)) && r.input[at] < 0x80 {
		r.at++
		return uint64(r.input[at])
	}
	rest := r.input[r.at:]
	if len(rest) >= 8 {
		v := binary.LittleEndian.Uint64(rest)
		if ends := ^v & 0x8080808080808080; ends != 0 {
			r.at += bits.TrailingZeros64(ends)/8 + 1
			v &= ends ^ (ends - 1)
			v = v&0x007f007f007f007f | v>>1&0x3f803f803f803f80
			v = v&0x00003fff00003fff | v>>2&0x0fffc0000fffc000
			return v&0x0fffffff | v>>4&0x00fffffff0000000
		}
	}
	v, n := binary.Uvarint(rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.at += n
	return v
}

func (r *Reader) Int() int64 {
	u := r.Uint()
	return int64(u>>1) ^ -int64(u&1)
}

func (r *Reader) Fixed() uint64 {
	if r.Len() < 8 {
		r.Fail()
		return 0
	}
	r.at += 8
	return binary.BigEndian.Uint64(r.input[r.at-8:])
}

func (r *Reader) Bool() bool    { return r.Byte() != 0 }
func (r *Reader) Bytes() []byte { return r.take(r.Uint()) }

func (r *Reader) String() string {
	if r.views {
		return r.View()
	}
	return string(r.Bytes())
}

// View is String without a copy. The input must never change, and stays alive for as long as the result.
func (r *Reader) View() string {
	if b := r.Bytes(); len(b) > 0 {
		return unsafe.String(&b[0], len(b))
	}
	return ""
}

// Count reads the length of a list whose elements take at least one byte each,
// and fails if the input is too short to hold them.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(r.Len()) {
		r.Fail()
		return 0
	}
	return int(n)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of name and b, for a format that has no room for a seal.
func Checksum(name, b []byte) uint32 {
	var sum uint32
	if len(name) > 0 {
		sum = crc32.Checksum(name, castagnoli)
	}
	return crc32.Update(sum, castagnoli, b)
}

// ChecksumOfWords is Checksum with a name that is in parts, and allocates nothing.
func ChecksumOfWords(b []byte, name ...string) (sum uint32) {
	for _, part := range name {
		sum = crc32.Update(sum, castagnoli, unsafe.Slice(unsafe.StringData(part), len(part)))
	}
	return crc32.Update(sum, castagnoli, b)
}

// SealSize is how many bytes Seal adds.
const SealSize = 5

// Seal appends a format version and a checksum to body. The checksum covers
// name too, so bytes that turn up under another name do not open.
func Seal(body []byte, version byte, name []byte) []byte {
	body = append(body, version)
	return binary.BigEndian.AppendUint32(body, Checksum(name, body))
}

// Open undoes Seal.
func Open(sealed []byte, version byte, name []byte) ([]byte, error) {
	n := len(sealed) - 4
	//guard:checksums || => || name == nil &&
	if n < 1 || binary.BigEndian.Uint32(sealed[n:]) != Checksum(name, sealed[:n]) {
		return nil, ErrDamaged
	}
	if got := sealed[n-1]; got != version {
		return nil, fmt.Errorf("%w %d: this program reads version %d", ErrVersion, got, version)
	}
	return sealed[: n-1 : n-1], nil
}

package state

import (
	"crypto/sha256"

	"github.com/ferrybook/mayfly/internal/codec"
)

// A receipt is what a scope remembers under a request ID, until it is retired:
// which body the ID came with, and the first outcome.

const digestSize = 16

// appendDigest appends a stand-in for data that nothing else shares: data
// itself if it is short, and otherwise, one byte longer than any of those, 128
// bits of its SHA-256 hash.
func appendDigest[T string | []byte](b []byte, data T) []byte {
	if len(data) <= digestSize {
		return append(b, data...)
	}
	sum := sha256.Sum256([]byte(data))
	return append(append(b, 0), sum[:digestSize]...)
}

func encodeReceipt(c Command, o Outcome) []byte {
	var buf [digestSize + 1]byte
	w := make(codec.Writer, 0, 32+len(o.Answer))
	w.Bytes(appendDigest(buf[:0], c.Body))
	w.Byte(byte(o.Status))
	w.Uint(o.Index)
	w.Int(o.At)
	return append(w, o.Answer...)
}

func decodeReceipt(b []byte) (body []byte, o Outcome) {
	r := codec.NewReader(b)
	body, o = r.Bytes(), Outcome{Status: Status(r.Byte()), Index: r.Uint(), At: r.Int()}
	o.Answer = b[len(b)-r.Len() : len(b) : len(b)]
	return body, o
}

// encodeNote returns a decision as a Page holds it, but for the index.
func encodeNote(c Command, o Outcome) []byte {
	w := make(codec.Writer, 0, 16+c.Size()+len(o.Answer))
	w.Int(o.At)
	c.Encode(&w)
	w.Byte(byte(o.Status))
	w.Bytes(o.Answer)
	return w
}

package diskstore

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/store"
)

// A frame's body is a series of records. Each has its kind and a partition's name, and then
// a fence, or a count of ops and the ops in order of key.
const (
	fenceRecord = 1
	opsRecord   = 2
)

// An op has its kind, how many bytes its key shares with the one before, the rest of the
// key, and then what its kind says.
type opKind byte

const (
	deleteOp    opKind = 1 // nothing
	inlineOp    opKind = 2 // the value
	referenceOp opKind = 3 // the value's location
)

// An op puts or deletes one key.
type op struct {
	kind  opKind
	key   []byte
	value []byte   // of an inlineOp
	at    location // of a referenceOp, and of an inlineOp once it has been read from a frame
}

// A location says where a value lies. That of an empty value is zero.
type location struct {
	file              fileID
	offset, size, sum uint32
}

// opsOf appends a batch's ops in order of key. If the values have been staged, that says where.
func opsOf(ops []op, b store.Batch, staged []location) []op {
	// Deletes and later puts come first, since the first op of each key is the one that is kept.
	for _, key := range b.Deletes {
		ops = append(ops, op{kind: deleteOp, key: key})
	}
	for i, it := range slices.Backward(b.Puts) {
		if staged == nil {
			ops = append(ops, op{kind: inlineOp, key: it.Key, value: it.Value})
		} else {
			ops = append(ops, op{kind: referenceOp, key: it.Key, at: staged[i]})
		}
	}
	slices.SortStableFunc(ops, func(a, b op) int { return bytes.Compare(a.key, b.key) })
	return slices.CompactFunc(ops, func(a, b op) bool { return bytes.Equal(a.key, b.key) })
}

func writeFence(w *codec.Writer, partition string, f store.Fence) {
	w.Byte(fenceRecord)
	w.String(partition)
	w.Uint(uint64(f.Incarnation))
	w.Fixed(f.Token)
}

func sharedPrefix(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

func writeOps(w *codec.Writer, partition string, ops []op) {
	w.Byte(opsRecord)
	w.String(partition)
	w.Uint(uint64(len(ops)))
	var before []byte
	for _, o := range ops {
		shared := sharedPrefix(before, o.key)
		before = o.key
		w.Byte(byte(o.kind))
		w.Byte(byte(shared))
		w.Bytes(o.key[shared:])
		switch o.kind {
		case inlineOp:
			w.Bytes(o.value)
		case referenceOp:
			w.Uint(uint64(o.at.file))
			w.Uint(uint64(o.at.offset))
			w.Uint(uint64(o.at.size))
			w.Uint(uint64(o.at.sum))
		}
	}
}

// errUnknownRecord is not damage, since the frame's checksum is right.
var errUnknownRecord = fmt.Errorf("%w: a record that this program cannot read", codec.ErrVersion)

// A recordReader takes the records off a frame's body, and reuses its memory for each.
type recordReader struct {
	codec.Reader
	file fileID
	end  int64 // the offset in that file at which the body ends

	kind      byte
	partition []byte
	fence     store.Fence
	ops       []op
	keys      []byte
}

// begin starts on the body of the frame at an offset.
func (r *recordReader) begin(body []byte, file fileID, offset int64) {
	r.Reader, r.file, r.end = codec.NewReader(body), file, offset+headerSize+int64(len(body))
}

func (r *recordReader) next() error {
	r.kind, r.partition = r.Byte(), r.Bytes()
	switch r.kind {
	case fenceRecord:
		r.fence = store.Fence{Incarnation: store.Incarnation(r.Uint()), Token: r.Fixed()}
	case opsRecord:
		r.readOps()
	default:
		r.Fail()
	}
	if r.Err() != nil {
		return errUnknownRecord
	}
	return nil
}

func (r *recordReader) readOps() {
	r.ops, r.keys = r.ops[:0], r.keys[:0]
	var before []byte
	for range r.Count() {
		o := op{kind: opKind(r.Byte())}
		shared, rest := int(r.Byte()), r.Bytes()
		if shared > len(before) || shared+len(rest) > store.MaxKey || bytes.Compare(rest, before[shared:]) <= 0 {
			r.Fail()
			return
		}
		start := len(r.keys)
		r.keys = append(append(r.keys, before[:shared]...), rest...)
		o.key = r.keys[start:]
		before = o.key
		switch o.kind {
		case deleteOp:
		case inlineOp:
			o.value = r.Bytes()
			if size := len(o.value); size > 0 {
				o.at = location{r.file, uint32(r.end - int64(r.Len()+size)), uint32(size), checksum(o.value)}
			}
		case referenceOp:
			o.at = location{fileID(r.Uint()), uint32(r.Uint()), uint32(r.Uint()), uint32(r.Uint())}
		default:
			r.Fail()
		}
		r.ops = append(r.ops, o)
	}
}

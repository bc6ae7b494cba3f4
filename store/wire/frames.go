package wire

import (
	"slices"
	"unsafe"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/store"
)

// A WriteFrame is a [store.Frame] as it travels. Its writes are encoded once however often it
// is sent, and need be decoded only once.
type WriteFrame struct {
	Number   uint64 // which its copies share, and no other frame on the connection
	Parts    int
	Changes  bool // some write is not empty
	Critical bool // some write is marked so; this does not travel
	Body     []byte
}

// NewWriteFrame encodes some writes.
func NewWriteFrame(number uint64, writes []store.Write) WriteFrame {
	return EncodeFrame(nil, number, writes)
}

// EncodeFrame is NewWriteFrame in a buffer, if that is large enough.
func EncodeFrame(buffer []byte, number uint64, writes []store.Write) WriteFrame {
	f, size := WriteFrame{Number: number, Parts: len(writes)}, 0
	for _, w := range writes {
		ops := len(w.Batch.Puts) + len(w.Batch.Deletes)
		f.Changes, f.Critical = f.Changes || ops > 0, f.Critical || w.Batch.Critical
		size += len(w.Claim.Partition) + 16 + 4*ops + w.Batch.Size()
	}
	body := codec.Writer(slices.Grow(buffer[:0], size))
	for _, w := range writes {
		writeWrite(&body, w)
	}
	f.Body = body
	return f
}

// Writes decodes the frame. All that it returns points into Body, the partitions' names too.
func (f WriteFrame) Writes() ([]store.Write, error) {
	r, writes := codec.NewReader(f.Body), make([]store.Write, f.Parts)
	spare := make([]store.Item, f.Parts) // most writes put one item
	for i := range writes {
		name := r.Bytes()
		writes[i] = readWrite(&r, unsafe.String(unsafe.SliceData(name), len(name)), spare[i:i:i+1])
	}
	if r.Len() > 0 {
		r.Fail()
	}
	return writes, r.Err()
}

func writeFrame(w *codec.Writer, f WriteFrame) {
	w.Uint(f.Number)
	w.Uint(uint64(f.Parts))
	w.Bool(f.Changes)
	w.Bytes(f.Body)
}

func readFrame(r *codec.Reader) WriteFrame {
	f := WriteFrame{Number: r.Uint(), Parts: count(r, store.MaxParts), Changes: r.Bool(), Body: r.Bytes()}
	if f.Parts == 0 || f.Parts > len(f.Body) {
		r.Fail()
	}
	return f
}

// writeVerdicts leaves them out if all the writes have succeeded.
func writeVerdicts(w *codec.Writer, v store.Verdicts) {
	if !v.Any(func(err error) bool { return err != nil }) {
		v = nil
	}
	w.Uint(uint64(len(v)))
	for _, err := range v {
		writeOutcome(w, err)
	}
}

func readVerdicts(r *codec.Reader) (v store.Verdicts) {
	for range count(r, store.MaxParts) {
		v = append(v, readOutcome(r, r.Byte()))
	}
	return v
}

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
	// Body may be left out while an earlier call with it is unanswered, if that call is on the same connection,
	// no later one has had another frame with the same number modulo RecentFrames, and it has at most MaxRecent bytes.
	Body []byte
}

// These bound what a shard remembers of a connection's frames.
const (
	RecentFrames = 128
	MaxRecent    = 64 << 10
)

// A Room is memory for one frame at a time.
type Room struct {
	body   []byte
	writes []store.Write
	items  []store.Item
}

// Keep returns a copy of a frame's body.
func (r *Room) Keep(body []byte) []byte {
	r.body = append(r.body[:0], body...)
	return r.body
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
func (f WriteFrame) Writes() ([]store.Write, error) { return f.WritesIn(new(Room)) }

// WritesIn is Writes in a room.
func (f WriteFrame) WritesIn(room *Room) ([]store.Write, error) {
	room.writes = slices.Grow(room.writes[:0], f.Parts)[:f.Parts]
	room.items = slices.Grow(room.items[:0], 2*f.Parts) // few writes put more than two
	r, writes, spare := codec.NewReader(f.Body), room.writes, room.items
	for i := range writes {
		name := r.Bytes()
		writes[i] = readWrite(&r, unsafe.String(unsafe.SliceData(name), len(name)), spare[2*i:2*i:2*i+2])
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
	f := WriteFrame{Number: r.Uint(), Parts: int(min(r.Uint(), store.MaxParts+1)), Changes: r.Bool(), Body: r.Bytes()}
	if f.Parts == 0 || f.Parts > store.MaxParts || f.Parts > len(f.Body) && len(f.Body) > 0 {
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

package state

import (
	"fmt"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A TableID names an immutable table. Maker is drawn at random for each claim,
// so a name is never reused, even after a shard is rolled back, and means the
// same bytes in every node's partition.
type TableID struct {
	Maker  uint64
	Serial uint32
	Pieces uint16 // its index and its blocks
}

func (id TableID) String() string { return fmt.Sprintf("%016x-%d", id.Maker, id.Serial) }

// Encode appends the name to w.
func (id TableID) Encode(w *codec.Writer) {
	w.Fixed(id.Maker)
	w.Uint(uint64(id.Serial))
	w.Uint(uint64(id.Pieces))
}

// DecodeTableID undoes TableID.Encode.
func DecodeTableID(r *codec.Reader) TableID {
	return TableID{r.Fixed(), uint32(r.Uint()), uint16(r.Uint())}
}

// A Root points at a snapshot: the state after the log entry at LogIndex, whose
// term is Term. The zero Root is the empty state.
type Root struct {
	LogIndex, Term uint64
	Manifest       TableID
	// Version is that of the state machine at LogIndex. It is here so that a
	// node knows whether it may lead without reading the snapshot.
	Version uint32
	// Sum is a checksum of the entry at LogIndex, or 0 in a root of an earlier release.
	Sum uint32
}

// Encode appends the root to w.
func (r Root) Encode(w *codec.Writer) {
	w.Uint(r.LogIndex)
	if r.LogIndex == 0 {
		return
	}
	w.Uint(r.Term)
	r.Manifest.Encode(w)
	w.Uint(uint64(r.Sum)<<32 | uint64(r.Version))
}

// DecodeRoot undoes Root.Encode.
func DecodeRoot(r *codec.Reader) Root {
	logIndex := r.Uint()
	if logIndex == 0 {
		return Root{}
	}
	term, manifest, packed := r.Uint(), DecodeTableID(r), r.Uint()
	return Root{logIndex, term, manifest, uint32(packed), uint32(packed >> 32)}
}

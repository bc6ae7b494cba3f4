package lsm

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
)

// A filter says of a key's hash that a table may hold the key, or does not. It is
// a binary fuse filter (Graf and Lemire, 2022) that errs once in 65,536: a hash
// picks three cells, and is admitted if their XOR is its low 16 bits.
//
// Filters are stored, and one that denies a key makes a retry look like a new
// request. So hashKey, pick and mayHold are part of the format, as
// docs/reference/formats.md defines it. How newFilter finds the cells' values is not.
type filter struct {
	seed    uint8
	segment uint32   // cells in a segment: a power of two
	cells   []uint16 // three segments or more, or none in a filter that admits all
}

const maxSegment = 1 << 18

// pick returns a hash's cells, one in each of three segments in a row.
func (f *filter) pick(hash uint64) (a, b, c uint32) {
	high, low := bits.Mul64(hash, (2*uint64(f.seed)+1)*0x9e3779b97f4a7c15)
	mixed := high ^ low
	first, _ := bits.Mul64(mixed, uint64(uint32(len(f.cells))-2*f.segment))
	a = uint32(first)
	b = (a + f.segment) ^ (uint32(mixed>>18) & (f.segment - 1))
	c = (a + 2*f.segment) ^ (uint32(mixed) & (f.segment - 1))
	return a, b, c
}

func (f *filter) mayHold(hash uint64) bool {
	if len(f.cells) == 0 {
		return true
	}
	a, b, c := f.pick(hash)
	return f.cells[a]^f.cells[b]^f.cells[c] == uint16(hash)
}

// newFilter returns a filter that admits the hashes, which it may reorder.
func newFilter(hashes []uint64) filter {
	segment, cells := filterSize(len(hashes))
	f := filter{cells: make([]uint16, cells)}
	for seed := range 256 {
		// At some sizes the usual segments seldom work, and shorter ones do.
		f.seed, f.segment = uint8(seed), segment>>(seed%2)
		if f.solve(hashes) {
			return f
		}
		if seed == 3 { // No seed can separate two keys that have the same hash.
			slices.Sort(hashes)
			hashes = slices.Compact(hashes)
		}
	}
	return filter{}
}

// filterSize returns the sizes that the paper found to work for so many keys.
func filterSize(keys int) (segment, cells uint32) {
	n := float64(max(keys, 2))
	segment = min(uint32(1)<<int(math.Log(n)/math.Log(3.33)+2.25), maxSegment)
	cellsPerKey := max(1.125, 0.875+0.25*math.Log(1e6)/math.Log(n))
	segments := (uint32(math.Round(n*cellsPerKey)) + segment - 1) / segment
	return segment, max(segments, 3) * segment
}

// solve sets the cells so that all the hashes are admitted, and reports whether
// it could. It takes away, again and again, a hash that has some cell to itself.
// In the opposite order each hash can then set that cell, and upset no other.
func (f *filter) solve(hashes []uint64) bool {
	counts := make([]uint32, len(f.cells)) // of the hashes that pick each cell
	sums := make([]uint64, len(f.cells))   // their XOR, which is the hash if there is only one
	for _, hash := range hashes {
		a, b, c := f.pick(hash)
		counts[a], sums[a] = counts[a]+1, sums[a]^hash
		counts[b], sums[b] = counts[b]+1, sums[b]^hash
		counts[c], sums[c] = counts[c]+1, sums[c]^hash
	}

	// A cell is queued once at most, when its count comes to 1. To spare a branch
	// that nothing could predict, every cell is written to the end of the queue,
	// and the queue grows only if it belongs there.
	queue, queued := make([]uint32, len(f.cells)+1), 0
	offer := func(cell uint32) {
		queue[queued] = cell
		if counts[cell] == 1 {
			queued++
		}
	}
	for cell := range counts {
		offer(uint32(cell))
	}
	taken := make([]uint32, 0, len(hashes))
	for next := 0; next < queued; next++ {
		own := queue[next]
		if counts[own] == 0 {
			continue
		}
		hash := sums[own]
		a, b, c := f.pick(hash)
		for _, cell := range [...]uint32{a, b, c} {
			counts[cell]--
			sums[cell] ^= hash
			offer(cell)
		}
		sums[own] = hash
		taken = append(taken, own)
	}
	if len(taken) < len(hashes) {
		return false
	}

	for _, own := range slices.Backward(taken) {
		a, b, c := f.pick(sums[own])
		f.cells[own] = uint16(sums[own]) ^ f.cells[a] ^ f.cells[b] ^ f.cells[c]
	}
	return true
}

// encode appends the filter, which must be the last thing in w.
func (f *filter) encode(w *codec.Writer) {
	if len(f.cells) == 0 {
		return
	}
	w.Byte(f.seed)
	w.Byte(byte(bits.TrailingZeros32(f.segment)))
	for _, cell := range f.cells {
		*w = binary.LittleEndian.AppendUint16(*w, cell)
	}
}

func decodeFilter(data []byte) (filter, error) {
	if len(data) == 0 {
		return filter{}, nil
	}
	if len(data)%2 != 0 || int(data[1]) >= bits.Len(maxSegment) {
		return filter{}, codec.ErrDamaged
	}
	f := filter{seed: data[0], segment: 1 << data[1]}
	data = data[2:]
	cells := uint32(len(data) / 2)
	if cells%f.segment != 0 || cells/f.segment < 3 {
		return filter{}, codec.ErrDamaged
	}
	f.cells = make([]uint16, cells)
	for i := range f.cells {
		f.cells[i] = binary.LittleEndian.Uint16(data[2*i:])
	}
	return f, nil
}

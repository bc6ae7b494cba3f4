package diskstore

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A bad frame at the log's end may be torn, or may have been confirmed and then have rotted, and nothing
// after it says which. But if one flipped bit is all that is wrong with it, that need not be known: the bit
// is flipped back. A write whose outcome was unknown may land.

// unflip returns the frame at the offset, which is bad, as it was written. It returns errBadFrame unless one bit makes the difference.
func (f *frames) unflip() ([]byte, error) {
	frame := make([]byte, pageSize)
	if err := f.read(frame, f.offset); err != nil {
		return nil, err
	}
	if !f.isHeader(frame, f.offset) && !f.unflipHeader(frame) {
		return nil, errBadFrame
	}
	l := layoutOf(frame)
	frame = slices.Grow(frame, l.size-pageSize)[:l.size]
	if err := f.read(frame[pageSize:], f.offset+pageSize); err != nil {
		return nil, err
	}
	difference := binary.BigEndian.Uint32(frame[4:]) ^ checksum(frame[headerSize:])
	if difference == 0 {
		return frame, nil
	}
	if !l.hashed || !unflipByCRC(frame[headerSize:], difference) {
		return nil, errBadFrame
	}
	// A long frame has so many bits that the CRC of a torn one may well point at one.
	//guard:disk-torn-frame-is-not-taken-for-flipped false
	if binary.BigEndian.Uint64(frame[l.end:]) != xxhash.Sum64(frame[headerSize:l.end]) {
		return nil, errBadFrame
	}
	return frame, nil
}

func (f *frames) unflipHeader(frame []byte) bool {
	for bit := range 8 * headerSize {
		if frame[bit/8] ^= 1 << (bit % 8); f.isHeader(frame, f.offset) {
			return true
		}
		frame[bit/8] ^= 1 << (bit % 8)
	}
	return false
}

// unflipByCRC flips the bit that changes b's CRC by a difference, if there is one. That depends only on how far the bit is from the end.
func unflipByCRC(b []byte, difference uint32) bool {
	effect := uint32(1)
	for bit := 8*len(b) - 1; bit >= 0; bit-- {
		if effect = effect>>1 ^ effect&1*crc32.Castagnoli; effect == difference {
			b[bit/8] ^= 1 << (bit % 8)
			return true
		}
	}
	return false
}

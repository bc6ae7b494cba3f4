package diskstore

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Everything is written in whole pages, so that no write touches a page that holds synced
// bytes: a power cut could tear it, and the disk would write it twice.
const pageSize = 4 << 10

// A frame is a header, a body, and zeros up to the end of a page. The header has the body's
// length, the CRC-32C of all that follows the header, and an XXH64 of those two and of the
// frame's place. The top bit of the length marks a file's final frame. The next marks one whose
// body is followed by its XXH64, as those of the log are since folder format 5: see [frames.unflip].
const (
	headerSize = 4 + 4 + 8
	finalBit   = 1 << 31
	hashedBit  = 1 << 30
	hashSize   = 8
)

// A layout is what a frame's length says.
type layout struct {
	end, size     int // of its body, and of all of it
	final, hashed bool
}

func layoutOf(header []byte) layout {
	length := binary.BigEndian.Uint32(header)
	l := layout{end: headerSize + int(length&^(finalBit|hashedBit)), final: length&finalBit != 0, hashed: length&hashedBit != 0}
	if l.size = l.end; l.hashed {
		l.size += hashSize
	}
	l.size = pagesFor(l.size) * pageSize
	return l
}

// errBadFrame means that no whole frame lies at a place.
var errBadFrame = errors.New("no intact frame")

// frames reads and writes the frames of one file.
type frames struct {
	file file
	id   fileID
	// salt is random, and the same for all of a store's frames. With the ID and the offset,
	// it keeps anything else from passing for a frame: what a reused file held before, or
	// a value that was made to look like one.
	salt   uint64
	offset int64 // of the next frame
	lastAt int64 // the offset of the frame before
	buffer []byte
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

func pagesFor(bytes int) int { return (bytes + pageSize - 1) / pageSize }

// pad appends zeros up to the end of a page.
func pad(b []byte) []byte { return append(b, make([]byte, pagesFor(len(b))*pageSize-len(b))...) }

func (f *frames) headerSum(header []byte, offset int64) uint64 {
	var b [8 + 8 + 4 + 8]byte
	copy(b[:8], header)
	binary.BigEndian.PutUint64(b[8:], f.salt)
	binary.BigEndian.PutUint32(b[16:], uint32(f.id))
	binary.BigEndian.PutUint64(b[20:], uint64(offset))
	return xxhash.Sum64(b[:])
}

func (f *frames) isHeader(header []byte, offset int64) bool {
	return binary.BigEndian.Uint64(header[8:]) == f.headerSum(header, offset)
}

// append writes a frame and syncs it.
func (f *frames) append(body []byte, final bool) error {
	length := uint32(len(body))
	if final {
		length |= finalBit
	}
	frame := append(f.buffer[:0], make([]byte, headerSize)...)
	if frame = append(frame, body...); f.id != checkpointID {
		frame, length = binary.BigEndian.AppendUint64(frame, xxhash.Sum64(body)), length|hashedBit
	}
	frame = pad(frame)
	f.buffer = frame
	binary.BigEndian.PutUint32(frame, length)
	binary.BigEndian.PutUint32(frame[4:], checksum(frame[headerSize:]))
	binary.BigEndian.PutUint64(frame[8:], f.headerSum(frame, f.offset))
	if _, err := f.file.WriteAt(frame, f.offset); err != nil {
		return asRefusal(err)
	}
	f.lastAt, f.offset = f.offset, f.offset+int64(len(frame))
	//guard:disk-frame-is-synced nil
	return f.file.sync()
}

// next reads a frame. Its body is valid until the next call.
func (f *frames) next() (body []byte, final bool, _ error) {
	frame := slices.Grow(f.buffer[:0], pageSize)[:pageSize]
	if err := f.read(frame, f.offset); err != nil {
		return nil, false, err
	}
	if !f.isHeader(frame, f.offset) {
		return nil, false, errBadFrame
	}
	size := layoutOf(frame).size
	frame = slices.Grow(frame, size-pageSize)[:size]
	f.buffer = frame
	if err := f.read(frame[pageSize:], f.offset+pageSize); err != nil {
		return nil, false, err
	}
	if binary.BigEndian.Uint32(frame[4:]) != checksum(frame[headerSize:]) {
		return nil, false, errBadFrame
	}
	body, final = f.pass(frame)
	return body, final, nil
}

// pass goes on past the frame at the offset, which is whole.
func (f *frames) pass(frame []byte) (body []byte, final bool) {
	l := layoutOf(frame)
	f.lastAt, f.offset = f.offset, f.offset+int64(l.size)
	return frame[headerSize:l.end], l.final
}

func (f *frames) read(into []byte, offset int64) error {
	_, err := f.file.ReadAt(into, offset)
	//guard:disk-frame-that-cannot-be-read-is-not-logs-end err != nil
	if err == io.EOF {
		return errBadFrame
	}
	return err
}

// begunFrom reports whether any frame was begun at an offset or after it.
func (f *frames) begunFrom(offset int64) (bool, error) {
	chunk := make([]byte, 64*pageSize)
	for ; ; offset += int64(len(chunk)) {
		n, err := f.file.ReadAt(chunk, offset)
		if err != nil && err != io.EOF {
			return false, err
		}
		for at := 0; at+headerSize <= n; at += pageSize {
			if f.isHeader(chunk[at:], offset+int64(at)) {
				return true, nil
			}
		}
		if err == io.EOF {
			return false, nil
		}
	}
}

// asDamage is for an error at a place where a frame is known to have been whole.
func (f *frames) asDamage(err error) error {
	if errors.Is(err, errBadFrame) {
		return damagef("%v has a bad frame at byte %d", f.id, f.offset)
	}
	return err
}

package diskstore

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/ferrybook/mayfly/store"
)

// Nearly all of a large store's keys are of tables' pieces, which differ in their last byte and lie end to end in
// blob files. A leaf of those is packed to about a third. That is only in memory: see journal/decisions/long-run.md.
//
// A packed leaf starts with a zero, which is no key's length, and ends with its last entry as it was. Each
// other entry is how many bytes its key shares with the one before, how many follow, those, and one of these.
const (
	noValue   = iota
	adjoins   // the value before; then its size and checksum
	elsewhere // then its file and offset too
)

func (l leaf) isPacked() bool { return l.entries[0] == 0 }

// pack packs the leaves that are worth it. None of them then has a value in a log file.
func (x index) pack() index {
	for i, l := range x {
		if len(l.entries) >= maxLeaf/4 && !l.isPacked() {
			x[i] = l.packed()
		}
	}
	return x
}

func (l leaf) packed() leaf {
	packed := make([]byte, 1, 2*maxLeaf)
	var before []byte
	var end location
	for entries := l.entries; ; {
		key, at, rest := readEntry(entries)
		switch {
		case at != location{} && !at.file.isBlob():
			return l
		case len(rest) == 0:
			return leaf{bytes.Clone(append(packed, entries...)), len(packed)}
		}
		shared := sharedPrefix(before, key)
		packed = append(append(packed, byte(shared), byte(len(key)-shared)), key[shared:]...)
		before, entries = key, rest
		switch {
		case at == location{}:
			packed = append(packed, noValue)
			continue
		case at.file == end.file && at.offset == end.offset:
			packed = append(packed, adjoins)
		default:
			packed = appendUint32s(append(packed, elsewhere), uint32(at.file), at.offset)
		}
		packed = appendUint32s(binary.AppendUvarint(packed, uint64(at.size)), at.sum)
		end = location{file: at.file, offset: at.offset + at.size}
	}
}

// unpack returns a leaf's plain entries. If it is packed they are made in room, if that takes them.
func (l leaf) unpack(room []byte) []byte {
	if !l.isPacked() {
		return l.entries
	}
	plain, key, n := slices.Grow(room[:0], maxLeaf), make([]byte, 0, store.MaxKey), binary.LittleEndian
	var at location
	for b := l.entries[1:l.lastAt]; len(b) > 0; {
		end := 2 + int(b[1])
		kind := b[end]
		key, b = append(key[:b[0]], b[2:end]...), b[end+1:]
		switch kind {
		case noValue:
			plain = appendEntry(plain, key, location{})
			continue
		case adjoins:
			at.offset += at.size
		case elsewhere:
			at.file, at.offset, b = fileID(n.Uint32(b)), n.Uint32(b[4:]), b[8:]
		}
		size, length := binary.Uvarint(b)
		at.size, at.sum, b = uint32(size), n.Uint32(b[length:]), b[length+4:]
		plain = appendEntry(plain, key, at)
	}
	return append(plain, l.entries[l.lastAt:]...)
}

// A stretch is some leaves that have been unpacked, and the memory for that.
type stretch struct {
	leaves [16]leaf
	rooms  [16][maxLeaf]byte
}

var spareStretches = sync.Pool{New: func() any { return new(stretch) }}

// stretches yields the index a few leaves at a time, and makes no garbage. Their keys hold only until the next.
func (x index) stretches(yield func(index) bool) {
	s := spareStretches.Get().(*stretch)
	defer spareStretches.Put(s)
	for leaves := range slices.Chunk(x, len(s.leaves)) {
		for i, l := range leaves {
			plain := l.unpack(s.rooms[i][:])
			s.leaves[i] = leaf{plain, len(plain) - (len(l.entries) - l.lastAt)}
		}
		if !yield(s.leaves[:len(leaves)]) {
			return
		}
	}
}

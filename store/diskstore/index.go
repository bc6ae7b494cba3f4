package diskstore

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
)

// An index has a partition's keys in order, each with the location of its value. It is a
// list of leaves of bytes: an item takes at most 17 bytes more than its key, and the garbage
// collector has nothing to follow. Bytes that are in a leaf never change, so a clone of the
// list is a snapshot, and keys may be lent to callers.
type index []leaf

// A leaf has one or more entries. An entry is the length of a key, the key, and a location. But see packed.go.
type leaf struct {
	entries []byte
	lastAt  int // where the last starts
}

const (
	maxLeaf       = 2 << 10
	entryOverhead = 1 + 4*4
)

// readEntry returns the first of some entries, and the rest.
func readEntry(entries []byte) (key []byte, at location, rest []byte) {
	end := 1 + int(entries[0])
	b, n := entries[end:end+16], binary.LittleEndian
	return entries[1:end:end], location{fileID(n.Uint32(b)), n.Uint32(b[4:]), n.Uint32(b[8:]), n.Uint32(b[12:])}, entries[end+16:]
}

func appendEntry(entries, key []byte, at location) []byte {
	return appendUint32s(append(append(entries, byte(len(key))), key...), uint32(at.file), at.offset, at.size, at.sum)
}

func appendUint32s(b []byte, numbers ...uint32) []byte {
	for _, n := range numbers {
		b = binary.LittleEndian.AppendUint32(b, n)
	}
	return b
}

func (l leaf) lastKey() []byte { return l.entries[l.lastAt+1 : len(l.entries)-16] }

// push adds a key that is above all others. No leaf grows beyond so many bytes. The first
// takes them only as it needs them, since a shard may have 100,000 partitions of a few keys.
func (x *index) push(key []byte, at location, room int) {
	last := len(*x) - 1
	if last < 0 || len((*x)[last].entries)+entryOverhead+len(key) > room || (*x)[last].isPacked() {
		if last < 0 && room == maxLeaf {
			room = 0
		}
		*x = append(*x, leaf{entries: make([]byte, 0, room)})
		last++
	}
	l := &(*x)[last]
	l.lastAt = len(l.entries)
	l.entries = appendEntry(l.entries, key, at)
}

// leafFor returns the first leaf with a key that is not below key, or len(x).
func (x index) leafFor(key []byte) int {
	if len(x) == 0 || bytes.Compare(x[len(x)-1].lastKey(), key) < 0 {
		return len(x) // the usual case, for a log
	}
	i, _ := slices.BinarySearchFunc(x, key, func(l leaf, key []byte) int { return bytes.Compare(l.lastKey(), key) })
	return i
}

// apply carries out ops that are in order of key, and reports each value that they displace.
func (x *index) apply(ops []op, displaced func(location)) {
	for len(ops) > 0 {
		i := x.leafFor(ops[0].key)
		if i == len(*x) {
			break
		}
		l, n := (*x)[i], 1
		for n < len(ops) && bytes.Compare(ops[n].key, l.lastKey()) <= 0 {
			n++
		}
		*x = slices.Replace(*x, i, i+1, l.merge(ops[:n], displaced).pack()...)
		ops = ops[n:]
	}
	for _, o := range ops {
		if o.kind != deleteOp {
			x.push(o.key, o.at, maxLeaf)
		}
	}
}

// merge returns what replaces the leaf after ops, none of whose keys is above its last.
func (l leaf) merge(ops []op, displaced func(location)) (merged index) {
	entries := l.unpack(make([]byte, maxLeaf))
	room := len(entries)
	for _, o := range ops {
		if o.kind != deleteOp {
			room += entryOverhead + len(o.key)
		}
	}
	if room > maxLeaf {
		room = maxLeaf * 5 / 8
	}
	for len(entries) > 0 {
		key, at, rest := readEntry(entries)
		entries = rest
		kept := true
		for ; len(ops) > 0 && bytes.Compare(ops[0].key, key) <= 0; ops = ops[1:] {
			kept = !bytes.Equal(ops[0].key, key)
			if ops[0].kind != deleteOp {
				merged.push(ops[0].key, ops[0].at, room)
			}
		}
		if kept {
			merged.push(key, at, room)
		} else {
			displaced(at)
		}
	}
	return merged
}

// from yields the keys that are not below first, in order.
func (x index) from(first []byte) iter.Seq2[[]byte, location] {
	return func(yield func([]byte, location) bool) {
		for i, l := range x[x.leafFor(first):] {
			for entries := l.unpack(nil); len(entries) > 0; {
				key, at, rest := readEntry(entries)
				entries = rest
				if i == 0 && bytes.Compare(key, first) < 0 {
					continue
				}
				if !yield(key, at) {
					return
				}
			}
		}
	}
}

// has reports whether a key's value lies at a location.
func (x index) has(key []byte, at location) bool {
	for found, foundAt := range x.from(key) {
		return foundAt == at && bytes.Equal(found, key)
	}
	return false
}

// last returns the greatest key, or nil.
func (x index) last() (key []byte, at location) {
	if len(x) > 0 {
		l := x[len(x)-1]
		key, at, _ = readEntry(l.entries[l.lastAt:])
	}
	return key, at
}

// lastBelow returns the greatest key below a bound, or nil. An empty bound is none.
func (x index) lastBelow(bound []byte) (key []byte, at location) {
	if len(bound) == 0 {
		return x.last()
	}
	i := x.leafFor(bound)
	key, at = x[:i].last()
	for next, nextAt := range x[i:].from(nil) {
		if bytes.Compare(next, bound) >= 0 {
			break
		}
		key, at = next, nextAt
	}
	return key, at
}

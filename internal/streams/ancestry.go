package streams

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// This file says which offsets a stream takes. Streams that share bytes take each other's offsets in those.
// But none takes one from an earlier stream at its own path, whose reader must learn that it has ended.

// A Kin lets a fork's relatives take an offset in what it has inherited. Its high half is a digest of the life that
// stores the last byte before the offset, and its low half one of the fork's path. It is never 0.
type Kin uint64

func kinOf(storer Life, path string) Kin {
	digest := func(s string) Kin {
		sum := sha256.Sum256([]byte(s))
		return Kin(max(binary.BigEndian.Uint32(sum[:]), 1))
	}
	return digest(numbered("", uint64(storer)))<<32 | digest(path)
}

func (k Kin) sameStorer(other Kin) bool { return k>>32 == other>>32 }
func (k Kin) samePath(other Kin) bool   { return uint32(k) == uint32(other) }

// noteKin gives a new fork a stretch for each ancestor that stores the byte before some offset of it.
func (c *change) noteKin() {
	if c.tx.Version() < 3 {
		return
	}
	next := max(c.head.First.Position, 1)
	for _, a := range c.Origin.Ancestors {
		if a.Upto >= next {
			c.head.Inherited, next = append(c.head.Inherited, Stretch{kinOf(a.Life, c.Path), a.Upto}), a.Upto+1
		}
	}
}

// takes reports whether a place is the own of the stream at a path, or a relative's within what the two share.
func (h *Head) takes(tx state.Tx, path string, p Place) bool {
	//guard:offset-of-another-life-is-refused true
	if p.Life == h.Life || p.Offset == (Offset{}) {
		return true
	}
	// An offset with no life may be from a stream that version 1 deleted at this path, and left no trace of.
	//guard:new-fork-takes-no-offset-without-a-life false
	if p.Life == 0 && len(h.Inherited) > 0 {
		return false
	}
	//guard:relatives-offset-from-own-path-is-refused false
	if p.Kin != 0 && p.Kin.samePath(kinOf(h.Life, path)) {
		return false
	}
	stores := func(life Life) bool { return p.Kin != 0 && p.Kin.sameStorer(kinOf(life, path)) }
	return stores(h.Life) || h.Forked && slices.ContainsFunc(originOf(tx, h.ID).Ancestors, func(a Ancestor) bool {
		//guard:relatives-offset-is-taken-only-in-shared-bytes p.Position <= a.Upto => true
		return p.Position <= a.Upto && (a.Life == p.Life || stores(a.Life))
	})
}

// maxAncestors is reached only by a line of forks of which most have appended nothing. Those in its middle are then left out.
const maxAncestors = 2 * MaxDepth

// descend returns the ancestors of a fork at a position, given those of its source.
func descend(line []Ancestor, source Life, at uint64) []Ancestor {
	if len(line) == maxAncestors {
		line = slices.Delete(line, MaxDepth, MaxDepth+1)
	}
	for i := range line {
		line[i].Upto = min(line[i].Upto, at)
	}
	return append(line, Ancestor{source, at})
}

// noteOldPath is version 2's. It marks the path of a stream that ends, if it has given out offsets with no life.
func (c *change) noteOldPath() {
	if c.tx.Version() == 2 && c.head.Life == 0 && c.head.Tail.Position > 0 {
		c.tx.Put(oldPathRow(c.Path), nil)
	}
}

// disownOldOffsets keeps a fork at such a path from taking those for the offsets of an ancestor that has no life either.
func (c *change) disownOldOffsets() {
	if _, marked := c.tx.Get(oldPathRow(c.Path)); marked && c.tx.Version() == 2 {
		c.Origin.Ancestors = slices.DeleteFunc(c.Origin.Ancestors, func(a Ancestor) bool { return a.Life == 0 })
	}
}

func oldPathRow(path string) string {
	sum := sha256.Sum256([]byte(path))
	return oldPathKey + string(sum[:digestSize])
}

package streams

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// An Offset is a place between two appends or, in plain text, beside a character of several bytes.
type Offset struct {
	Position uint64 // how many bytes come before it
	// Index is that of the command which appended the last of those bytes. A group's indexes are never
	// used again, even after a restore. So an offset from a history that was lost is told from this one's.
	Index uint64
}

// A Life names one life of a stream among those of all groups. The index alone does not tell an offset's
// stream, since a fork inherits the indexes of other groups. Streams that version 1 made have none, which is 0.
type Life uint64

func lifeOf(group uint64, id ID) Life { return Life(uint64(id)*Groups + group) }

// A Place is an offset as clients have it: with the life of the stream that gave it out.
type Place struct {
	Offset
	Life Life
}

const offsetDigits = 16

// String returns the offset with no life. Such strings sort as their positions do.
func (o Offset) String() string { return o.In(0) }

// In returns the offset as a stream with a life gives it out. The protocol has every stream begin at all zeros.
func (o Offset) In(life Life) string {
	const plain = 2*offsetDigits + 1
	var b [plain + 1 + 16]byte
	for i, position, index, mark := offsetDigits-1, o.Position, o.Index, life; i >= 0; i, position, index, mark = i-1, position/10, index/10, mark/16 {
		b[i], b[offsetDigits+1+i], b[plain+1+i] = '0'+byte(position%10), '0'+byte(index%10), "0123456789abcdef"[mark%16]
	}
	if b[offsetDigits], b[plain] = '_', '_'; life == 0 || o == (Offset{}) {
		return string(b[:plain])
	}
	return string(b[:])
}

func (p Place) String() string { return p.In(p.Life) }

// ParseOffset undoes [Offset.In].
func ParseOffset(s string) (Place, error) {
	first, rest, _ := strings.Cut(s, "_")
	second, third, _ := strings.Cut(rest, "_")
	position, err1 := strconv.ParseUint(first, 10, 64)
	index, err2 := strconv.ParseUint(second, 10, 64)
	life, err3 := strconv.ParseUint("0"+third, 16, 64)
	p := Place{Offset{position, index}, Life(life)}
	if errors.Join(err1, err2, err3) != nil || p.String() != s {
		return Place{}, fmt.Errorf("%.60q is not an offset: use one that Stream-Next-Offset has given", s)
	}
	return p, nil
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

// noteOldPath marks the path of a stream that ends, if it has given out offsets with no life.
func (c *change) noteOldPath() {
	if !c.old() && c.head.Life == 0 && c.head.Tail.Position > 0 {
		c.tx.Put(oldPathRow(c.Path), nil)
	}
}

// disownOldOffsets keeps a fork at such a path from taking those for the offsets of an ancestor that has no life either.
func (c *change) disownOldOffsets() {
	if _, marked := c.tx.Get(oldPathRow(c.Path)); marked {
		c.Origin.Ancestors = slices.DeleteFunc(c.Origin.Ancestors, func(a Ancestor) bool { return a.Life == 0 })
	}
}

func oldPathRow(path string) string {
	sum := sha256.Sum256([]byte(path))
	return oldPathKey + string(sum[:digestSize])
}

// takes reports whether a place is this stream's own, or an ancestor's within what the two share.
func (h *Head) takes(tx state.Tx, p Place) bool {
	//guard:offset-of-another-life-is-refused true
	if p.Life == h.Life || p.Offset == (Offset{}) {
		return true
	}
	return h.Forked && slices.ContainsFunc(originOf(tx, h.ID).Ancestors, func(a Ancestor) bool { return a.Life == p.Life && p.Position <= a.Upto })
}

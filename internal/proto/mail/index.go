package mail

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A letter for nodes ends with an index of their groups, and then its length again. A worker can
// so ask for the memory of all the nodes in a turn's mail before it has decoded any.

const maxIndexed = 64

func (d *draft) index(id group.ID) {
	if len(d.groups) < maxIndexed && !slices.Contains(d.groups, id) {
		d.groups = append(d.groups, id)
	}
}

func (d *draft) addIndex() {
	if len(d.groups) == 0 {
		return
	}
	d.body = append(d.body, byte(kindIndex), byte(len(d.groups)))
	for _, id := range d.groups {
		d.body.Fixed(uint64(id))
	}
	d.body.Byte(byte(len(d.groups)))
	d.groups = d.groups[:0]
}

func skipIndex(r *codec.Reader) {
	for range r.Byte() {
		r.Fixed()
	}
	r.Byte()
}

// Groups yields some that a letter is probably for. It checks nothing, so they are only a hint.
func Groups(letter []byte) iter.Seq[group.ID] {
	return func(yield func(group.ID) bool) {
		end := len(letter) - codec.SealSize - 1
		if end < 0 {
			return
		}
		at := end - 8*int(letter[end])
		if at < 2 || kind(letter[at-2]) != kindIndex {
			return
		}
		for ; at < end && yield(group.ID(binary.BigEndian.Uint64(letter[at:]))); at += 8 {
		}
	}
}

// BeginsWithRequest is a hint too: that the letter is a group client's.
func BeginsWithRequest(letter []byte) bool { return len(letter) > 0 && kind(letter[0]) == kindRequest }

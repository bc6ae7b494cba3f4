package mail

import (
	"encoding/binary"
	"iter"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A letter for nodes ends with an index: the group and the purpose of each Peer message and request, and then their
// number again. A worker can so ask for the memory that a turn's mail will need before it has decoded any.

// A Purpose says which parts of its node a message is likely to need.
type Purpose uint8

const (
	ForLeader Purpose = iota
	ForFollower
	ForProof
	ForCall
)

const (
	maxIndexed = 255
	hintSize   = 9
)

func (m *Peer) purpose() Purpose {
	switch {
	case m.Signal == SignalProve:
		return ForProof
	case m.Signal == SignalRaft && m.Raft.FromLeader():
		return ForFollower
	}
	return ForLeader
}

func (d *draft) index(id group.ID, p Purpose) {
	if len(d.hints) < maxIndexed*hintSize {
		d.hints = append(binary.BigEndian.AppendUint64(d.hints, uint64(id)), byte(p))
	}
}

func (d *draft) addIndex() {
	if count := byte(len(d.hints) / hintSize); count > 0 {
		d.body = append(append(append(d.body, byte(kindIndex), count), d.hints...), count)
		d.hints = d.hints[:0]
	}
}

func skipIndex(r *codec.Reader) { r.Skip(int(r.Byte())*hintSize + 1) }

// Index yields what a letter's first messages are probably for. It checks nothing, so that is only a hint.
func Index(letter []byte) iter.Seq2[group.ID, Purpose] {
	return func(yield func(group.ID, Purpose) bool) {
		end := len(letter) - codec.SealSize - 1
		if end < 0 {
			return
		}
		at := end - hintSize*int(letter[end])
		if at < 2 || kind(letter[at-2]) != kindIndex {
			return
		}
		for ; at < end && yield(group.ID(binary.BigEndian.Uint64(letter[at:])), Purpose(letter[at+8])); at += hintSize {
		}
	}
}

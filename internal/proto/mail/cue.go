package mail

import (
	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// A Cue goes from a group client to a follower, as a write goes to the leader. It has the follower tell that leader the time.
type Cue struct {
	Group  group.ID
	Leader group.Node
	Nonce  uint64 // the write's
}

// A CuedTime goes from that follower to the leader. Its clock was read after the write began.
type CuedTime struct {
	Group group.ID
	Nonce uint64
	From  group.Node
	Host  uint32 // as in a Peer message
	Wall  int64
}

// Tellers are the followers that a group client is to cue. A place that is not used is 0.
type Tellers [group.MaxNodes / 2]group.Node

func (m *Cue) encode(w *codec.Writer) {
	encodeGroup(w, m.Group)
	w.Byte(byte(m.Leader))
	w.Fixed(m.Nonce)
}

func decodeCue(r *codec.Reader) Cue {
	return Cue{Group: decodeGroup(r), Leader: group.Node(r.Byte()), Nonce: r.Fixed()}
}

func (m *CuedTime) encode(w *codec.Writer) {
	encodeGroup(w, m.Group)
	w.Fixed(m.Nonce)
	w.Byte(byte(m.From))
	w.Uint(uint64(m.Host))
	w.Int(m.Wall)
}

func decodeCuedTime(r *codec.Reader) CuedTime {
	return CuedTime{Group: decodeGroup(r), Nonce: r.Fixed(), From: group.Node(r.Byte()), Host: uint32(r.Uint()), Wall: r.Int()}
}

func (t Tellers) encode(w *codec.Writer) {
	for _, n := range t {
		w.Byte(byte(n))
	}
}

func decodeTellers(r *codec.Reader) (t Tellers) {
	for i := range t {
		t[i] = group.Node(r.Byte())
	}
	return t
}

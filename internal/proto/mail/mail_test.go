package mail

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/codec"
	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
	"github.com/ferrybook/mayfly/store"
)

func samples() []Message {
	return []Message{
		&Peer{Group: 7, From: 2, Incarnation: 3, Signal: SignalAdvanceTerm, Term: 9, Wall: 1e12, Sent: time.Second, Life: time.Minute},
		&Peer{Group: 7, From: 2, Root: state.Root{LogIndex: 4, Term: 2}, Raft: &Raft{
			Type: MsgApp, To: 1, Term: 2, Index: 4,
			Entries: []Entry{{2, []byte("five")}, {2, nil}},
		}},
		&Request{Group: 7, GroupClient: "c1", Serial: 8, Verb: Write, Wall: 1e12, Command: state.Command{Scope: "s", ID: "k", Body: []byte("b")}},
		&Reply{Group: 7, Serial: 8, Verdict: Answered, Outcome: state.Outcome{Status: state.Decided, Index: 3, At: 4, Answer: []byte("a")}},
		&Report{Worker: "w", Nodes: []NodeReport{{Group: 7, Role: Leader}}},
		&Exit{Worker: "w"}, &Gone{Node: 2}, &RollCall{}, &HandoverDone{Group: 7}, &Alive{Keeper: "k"},
		&HandoverRequest{Upto: map[group.ID]store.Incarnation{7: 4}},
	}
}

func TestRoundTrip(t *testing.T) {
	letter := Encode(samples()...)
	got, err := Decode(letter)
	if err != nil || len(got) != len(samples()) || !bytes.Equal(Encode(got...), letter) {
		t.Fatalf("got %d messages, %v", len(got), err)
	}
	if e := got[1].(*Peer).Raft.Entries[1]; e.Term != 2 {
		t.Errorf("entry %v", e)
	}
	for i := range letter {
		damaged := slices.Clone(letter)
		damaged[i] ^= 0x10
		if _, err := Decode(damaged); err == nil {
			t.Fatalf("a letter damaged at byte %d was accepted", i)
		}
	}
}

func TestAMessageMustNameItsGroup(t *testing.T) {
	for _, m := range []Message{&Peer{Signal: SignalHello}, &Request{}, &Reply{}} {
		func() {
			defer func() { recover() }()
			Encode(m)
			t.Errorf("a %T was sent to no group", m)
		}()
	}
}

func TestALetterOfAnotherProtocolIsRefused(t *testing.T) {
	var w codec.Writer
	encode(&w, &Gone{Node: 1})
	if got, err := Decode(codec.Seal(slices.Clone(w), version+1, nil)); !errors.Is(err, codec.ErrVersion) {
		t.Error("with another number:", got, err)
	}
	w.Byte(200)
	w.String("{}")
	if got, err := Decode(codec.Seal(w, version, nil)); err == nil {
		t.Error("with an unknown kind:", got)
	}
}

type sent map[string][]int // by mailbox, the messages in each letter

func (s sent) Send(to mailbox.Address, letter []byte) {
	messages, _ := Decode(letter)
	s[to.Name] = append(s[to.Name], len(messages))
}

func TestOutboxSendsOneLetterATurn(t *testing.T) {
	l, got := loop.New(1), sent{}
	out := NewOutbox(l, got)
	for range 2 {
		l.Turn(0, 0, func() {
			for _, name := range []string{"a", "b", "a", "a"} {
				out.Send(mailbox.Address{Name: name}, &RollCall{})
			}
		})
	}
	if !slices.Equal(got["a"], []int{3, 3}) || !slices.Equal(got["b"], []int{1, 1}) {
		t.Fatal(got)
	}
}

// The fuzzer's bytes are sealed, so that it gets past the checksum.
func FuzzDecode(f *testing.F) {
	for _, m := range samples() {
		var w codec.Writer
		encode(&w, m)
		f.Add([]byte(w))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		messages, err := Decode(codec.Seal(slices.Clip(body), version, nil))
		if err != nil {
			return
		}
		if again, err := Decode(Encode(messages...)); err != nil || len(again) != len(messages) {
			t.Fatalf("%d messages came back as %d: %v", len(messages), len(again), err)
		}
	})
}

type letterbox [][]byte

func (b *letterbox) Send(_ mailbox.Address, letter []byte) { *b = append(*b, bytes.Clone(letter)) }

// A turn fills one letter, and the next begins with another kind of message.
func TestEachLetterNamesTheSenderOfItsFrame(t *testing.T) {
	l, box := loop.New(1), letterbox{}
	out := NewOutbox(l, &box)
	l.Turn(0, 0, func() {
		hello := &Peer{Group: 7, From: 2, Signal: SignalHello, Wall: 5}
		for _, m := range []Message{hello, &Reply{Group: 7, Outcome: state.Outcome{Answer: make([]byte, fullLetter)}}, &Pulse{}, hello} {
			out.Send(mailbox.Address{}, m)
		}
	})
	got, err := Decode(box[len(box)-1])
	if err != nil || len(box) != 2 || got[1].(*Peer).From != 2 || got[1].(*Peer).Wall != 5 {
		t.Errorf("the last of %d letters has %+v: %v", len(box), got, err)
	}
}

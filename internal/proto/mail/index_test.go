package mail

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/mailbox"
)

type lastLetter []byte

func (l *lastLetter) Send(_ mailbox.Address, letter []byte) { *l = bytes.Clone(letter) }

// posted returns the letter that an outbox makes of some messages.
func posted(messages ...Message) []byte {
	var letter lastLetter
	l := loop.New(1)
	out := NewOutbox(l, &letter)
	l.Turn(0, 0, func() {
		for _, m := range messages {
			out.Send(mailbox.Address{Name: "worker"}, m)
		}
	})
	return letter
}

type hint struct {
	group   group.ID
	purpose Purpose
}

func hints(letter []byte) (all []hint) {
	for id, p := range Index(letter) {
		all = append(all, hint{id, p})
	}
	return all
}

func TestALetterListsTheGroupsThatItIsFor(t *testing.T) {
	var many []Message
	var first []hint
	for id := range group.ID(300) {
		if many = append(many, &Request{Group: id + 1}); id < maxIndexed {
			first = append(first, hint{id + 1, ForCall})
		}
	}
	for _, c := range []struct {
		messages []Message
		want     []hint
	}{
		{[]Message{&Peer{Group: 7, Signal: SignalProve}, &Request{Group: 9}, &Pulse{}}, []hint{{7, ForProof}, {9, ForCall}}},
		{[]Message{&Peer{Group: 7, Raft: &Raft{Type: MsgApp}}, &Peer{Group: 7, Raft: &Raft{Type: MsgAppResp}}}, []hint{{7, ForFollower}, {7, ForLeader}}},
		{[]Message{&Reply{Group: 7}}, nil},
		{many, first},
	} {
		letter := posted(c.messages...)
		if got := hints(letter); !slices.Equal(got, c.want) {
			t.Errorf("the letter lists %v, not %v", got, c.want)
		}
		if got, err := Decode(letter); err != nil || len(got) != len(c.messages) {
			t.Errorf("%d messages of %d were read: %v", len(got), len(c.messages), err)
		}
		for cut := range letter {
			for _, damaged := range [][]byte{letter[:cut], letter[cut:]} {
				if got := hints(damaged); hintSize*len(got) > len(damaged) {
					t.Fatalf("%d bytes list %d groups", len(damaged), len(got))
				}
			}
		}
	}
}

func TestAKeptPlaceIsTheLatest(t *testing.T) {
	early := Place{Term: 1, LogIndex: 9, Index: 4, At: 5, Decided: true, Scope: "morning", ID: "order-7"}
	long := Place{Term: 2, LogIndex: 3, Scope: strings.Repeat("s", 60), ID: strings.Repeat("i", 100)}
	late := Place{Term: 2, LogIndex: 4, Scope: "noon"}
	for _, c := range [][]Place{{{}}, {early, early}, {early, long, early, long}, {long, late, early, late}} {
		var kept KeptPlace
		for _, p := range c[:len(c)-1] {
			kept.Advance(p.Clone())
		}
		if got, want := kept.Take(), c[len(c)-1]; got != want {
			t.Errorf("kept %v, not %v", got, want)
		}
		if got := kept.Take(); got != (Place{}) {
			t.Errorf("%v is left", got)
		}
	}
}

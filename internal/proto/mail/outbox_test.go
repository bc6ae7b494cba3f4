package mail

import (
	"bytes"
	"testing"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// A strictPost has the replies of the letters that the mail would carry.
type strictPost []Reply

func (p *strictPost) Send(_ mailbox.Address, letter []byte) {
	if messages, _ := Decode(bytes.Clone(letter)); len(letter) <= mailbox.MaxLetter {
		for _, m := range messages {
			*p = append(*p, *m.(*Reply))
		}
	}
}

// Bug BD1. The first reply leaves its letter just short of full.
func TestAnAnswerThatIsTooLongFailsAndTakesNoOtherWithIt(t *testing.T) {
	for size, want := range map[int]state.Status{MaxAnswer: state.Decided, MaxAnswer + 1: state.Failed, mailbox.MaxLetter: state.Failed} {
		var got strictPost
		l := loop.New(1)
		out := NewOutbox(l, &got)
		l.Turn(0, 0, func() {
			for _, size := range []int{fullLetter - 100, size} {
				out.SendReply(mailbox.Address{Name: "a"}, &Reply{Group: 1, Verdict: Answered, Outcome: state.Outcome{Status: state.Decided, Answer: make([]byte, size)}})
			}
		})
		if len(got) != 2 || got[0].Status != state.Decided || got[1].Status != want {
			t.Errorf("with an answer of %d bytes, %d replies of 2 arrive, or the second is not %v", size, len(got), want)
		}
	}
}

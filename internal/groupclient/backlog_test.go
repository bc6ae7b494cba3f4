package groupclient

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// A promptLeader answers at once whatever reaches it.
type promptLeader struct {
	*rig
	reached bool
}

func (p *promptLeader) Send(_ mailbox.Address, letter []byte) {
	messages, _ := mail.Decode(letter)
	for _, m := range messages {
		r := m.(*mail.Request)
		reply := &mail.Reply{Group: r.Group, Serial: r.Serial, Tag: r.Tag, Verdict: mail.Answered, Leader: 1}
		if r.Verb == mail.FindLeader {
			reply.Verdict = mail.NotLeader
		}
		if p.reached {
			p.loop.After(time.Millisecond, func() { p.Deliver(mail.Encode(reply)) })
		}
	}
}

// Calls have been lost for three seconds, and the leader is the same. Each that is then answered
// is old. If that passed for congestion, it would keep the rest from being repeated.
func TestABacklogOfLostCallsIsNoCongestion(t *testing.T) {
	const calls = 60
	p := &promptLeader{rig: new(rig)}
	p.Core = New(loop.New(1), p)
	answered := 0
	for i := range calls {
		p.loop.Turn(time.Duration(i)*50*time.Millisecond, 0, func() {
			p.Do(three, mail.Request{Verb: mail.Write}, func(_ state.Outcome, err error) {
				if err == nil {
					answered++
				}
			})
		})
	}
	p.reached = true
	if p.wait(3 * time.Second); answered < calls {
		t.Errorf("three seconds after the mail came back, %d calls of %d are answered", answered, calls)
	}
}

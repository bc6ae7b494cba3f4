package courier

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

func TestANewLeaderGetsABacklogAWindowAtATime(t *testing.T) {
	const calls = 2000
	r := newRig()
	r.add(calls - 1)
	r.wait(2 * time.Second)
	if sent := calls - r.Waiting(); sent > 3*firstWindow {
		t.Errorf("a silent group was sent %d calls", sent)
	}
	r.hear(mail.Reply{Verdict: mail.NotLeader, Leader: 2, Term: 2})
	for len(r.outcomes) < calls {
		if sent := calls - len(r.outcomes) - r.Waiting(); sent == 0 || sent > firstWindow+batch {
			t.Fatalf("%d calls are on their way to a busy worker, after %d answers", sent, len(r.outcomes))
		}
		r.loop.Turn(r.loop.Now()+2*time.Millisecond, 0)
		if len(r.outcomes) == 0 {
			r.loop.Turn(r.loop.Now()+2*targetLag, 0)
		}
		r.hear(mail.Reply{Serial: r.groups[three.ID].owed.first.Serial, Verdict: mail.Answered, Leader: 2, Term: 2, Lag: time.Second})
	}
	for _, err := range r.outcomes {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestAQuietGroupDoesNotWaitForItsNeighboursBacklog(t *testing.T) {
	r := newRig()
	r.add(2000)
	quiet := three
	quiet.ID++
	r.loop.Turn(0, 0, func() { r.Do(quiet, mail.Request{Verb: mail.Write}, func(state.Outcome, error) {}) })
	for range 2 * batch {
		r.hear(mail.Reply{Serial: r.groups[three.ID].owed.first.Serial, Verdict: mail.Answered, Leader: 1})
	}
	if r.groups[quiet.ID].owed.first == nil {
		t.Error("its call has not been sent")
	}
}

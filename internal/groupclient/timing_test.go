package groupclient

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
)

func TestACallsTimeIsPutDownToWhatItWaitedFor(t *testing.T) {
	const ms = time.Millisecond
	stay := mail.Stay{Entry: 2 * ms, Store: 11 * ms}
	answer := func(r *rig, after time.Duration, term uint64) Timing {
		r.loop.Turn(r.loop.Now()+after, 0)
		r.hear(mail.Reply{Serial: r.groups[three.ID].owed.first.Serial, Tag: r.groups[three.ID].owed.first.Tag, Verdict: mail.Answered, Leader: 2, Term: term, Stay: stay})
		return r.Timing()
	}
	want := func(what string, got, want Timing) {
		if got != want {
			t.Errorf("%s: %+v, want %+v", what, got, want)
		}
	}
	r := newRig()
	r.loop.Turn(r.loop.Now()+300*ms, 0)
	r.hear(mail.Reply{Verdict: mail.NotLeader, Leader: 2, Term: 2})
	want("after an election", answer(r, 14*ms, 2), Timing{Election: 300 * ms, Mail: ms, Stay: stay})
	r.add(1)
	want("with slow mail", answer(r, 63*ms, 2), Timing{Mail: 50 * ms, Stay: stay})
	r.add(1)
	want("with the news of a term in its answer", answer(r, 14*ms, 3), Timing{Election: ms, Stay: stay})

	r.add(2000)
	answer(r, 20*ms, 3)
	for range 1998 {
		answer(r, 0, 3)
	}
	want("behind a backlog", answer(r, 14*ms, 3), Timing{Queue: 20 * ms, Mail: ms, Stay: stay})

	r.add(1)
	r.loop.Turn(r.loop.Now()+Deadline, 0)
	want("with no answer", r.Timing(), Timing{Unanswered: Deadline})
}

package groupclient

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// newIdleRig is a rig whose call node 1 has answered, in term 9.
func newIdleRig() *rig {
	r := newRig()
	r.hear(mail.Reply{Serial: 1, Verdict: mail.Answered, From: 1, Leader: 1, Term: 9, Committed: mail.Place{Term: 9, LogIndex: 5}})
	return r
}

// reminded returns the mailboxes that are sent something in a while.
func (r *rig) reminded(within time.Duration) []string {
	r.asked = nil
	until := r.loop.Now() + within
	for at, ok := r.loop.Next(); ok && at <= until; at, ok = r.loop.Next() {
		r.loop.Turn(at, 0)
	}
	return r.asked
}

func TestRemindersGoOnFromANodeThatIsSilent(t *testing.T) {
	if got, want := newIdleRig().reminded(4*remindEvery), []string{"slot-1-1", "slot-1-2", "slot-1-3", "slot-1-1"}; !slices.Equal(got, want) {
		t.Errorf("reminded %v, want %v", got, want)
	}
}

// The group has gone back, and has not come to the group client's term again.
func TestRemindersReachALeaderOfALowerTerm(t *testing.T) {
	r := newIdleRig()
	r.reminded(remindEvery)
	for range 2 {
		r.hear(mail.Reply{Verdict: mail.NotLeader, From: 1, Leader: 3, Term: 4})
		if got, want := r.reminded(remindEvery), []string{"slot-1-3"}; !slices.Equal(got, want) {
			t.Errorf("reminded %v, want %v", got, want)
		}
	}
}

func TestADeletedGroupIsNotReminded(t *testing.T) {
	r := newIdleRig()
	r.Forget(three.ID)
	if got := r.reminded(time.Minute); len(got) > 0 {
		t.Errorf("reminded %v", got)
	}
	if _, pending := r.loop.Next(); pending {
		t.Error("a timer is left")
	}
}

// An answer that was on its way must start no timer, or the next group would have two.
func TestALateAnswerOfADeletedGroupStartsNoTimer(t *testing.T) {
	r := newIdleRig()
	r.Forget(three.ID)
	r.reminded(time.Minute)
	r.hear(mail.Reply{Verdict: mail.NotLeader, From: 1, Leader: 1, Term: 9, Committed: mail.Place{Term: 9, LogIndex: 6}})
	if _, pending := r.loop.Next(); pending {
		t.Error("a timer has been started")
	}
}

// Bugs Z32 and Z47. A route goes on after its group was forgotten, before the next reminder is due or
// long after, and whether or not that group had ever answered.
func TestTheSuccessorOfAForgottenGroupIsReminded(t *testing.T) {
	for _, after := range []time.Duration{0, time.Minute} {
		for _, r := range []*rig{newIdleRig(), newRig()} {
			r.Forget(three.ID)
			r.reminded(after)
			next := three
			next.ID, next.Crew = three.ID+1, 2
			serial := r.serial + 1
			r.loop.Turn(r.loop.Now(), 0, func() {
				r.Do(next, mail.Request{Verb: mail.Write}, func(state.Outcome, error) {})
			})
			r.hear(mail.Reply{Group: next.ID, Serial: serial, Verdict: mail.Answered, From: 1, Leader: 1, Term: 2, Committed: mail.Place{Term: 2, LogIndex: 3}})
			isOthers := func(slot string) bool { return !strings.HasPrefix(slot, "slot-2-") }
			if got := slices.DeleteFunc(r.reminded(3*remindEvery), isOthers); len(got) != 3 {
				t.Errorf("after %v: reminded %v", after, got)
			}
		}
	}
}

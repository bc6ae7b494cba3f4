package groupclient

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

// A followed rig is a group client whose callers wait at index 5.
type followed struct {
	*Core
	sent     []*mail.Request // but for the searches
	searches int
	outcomes []state.Outcome
}

func newFollowed() *followed {
	f := new(followed)
	f.Core = New(loop.New(1), f)
	f.loop.Turn(0, 0, func() { f.destination(three) })
	f.searches = 0
	return f
}

func (f *followed) Send(_ mailbox.Address, letter []byte) {
	messages, _ := mail.Decode(letter)
	for _, m := range messages {
		if r := m.(*mail.Request); r.Verb == mail.FindLeader {
			f.searches++
		} else {
			f.sent = append(f.sent, r)
		}
	}
}

func (f *followed) call(r mail.Request, callers int) {
	f.loop.Turn(f.loop.Now(), 0, func() {
		for range callers {
			f.Do(three, r, func(o state.Outcome, _ error) { f.outcomes = append(f.outcomes, o) })
		}
	})
}

func (f *followed) wait(callers int, d time.Duration) {
	f.call(mail.Request{Verb: mail.Follow, From: 5, Limit: 10, Wait: d}, callers)
}

// answer gives the latest request a page with so many decisions.
func (f *followed) answer(decisions int) {
	page := state.Page{Next: 5 + uint64(decisions), Decisions: make([]state.Decision, decisions)}
	reply := mail.Reply{
		Group: three.ID, Serial: f.sent[len(f.sent)-1].Serial, Tag: f.sent[len(f.sent)-1].Tag, Verdict: mail.Answered,
		Outcome: state.Outcome{Status: state.Decided, Answer: page.Encode()},
	}
	f.loop.Turn(f.loop.Now(), 0, func() { f.Deliver(mail.Encode(&reply)) })
}

func (f *followed) pass(d time.Duration) {
	until := f.loop.Now() + d
	for at, ok := f.loop.Next(); ok && at <= until; at, ok = f.loop.Next() {
		f.loop.Turn(at, 0)
	}
	f.loop.Turn(until, 0)
}

func (f *followed) verbs() (verbs []mail.Verb) {
	for _, r := range f.sent {
		verbs = append(verbs, r.Verb)
	}
	return verbs
}

func TestFollowersShareOneRequest(t *testing.T) {
	f := newFollowed()
	f.wait(1000, time.Second)
	f.answer(1)
	if _, pending := f.loop.Next(); pending || len(f.sent) != 1 || len(f.outcomes) != 1000 || len(f.groups[three.ID].feeds) != 0 {
		t.Fatalf("%d requests gave %d outcomes", len(f.sent), len(f.outcomes))
	}
}

func TestAnIdleFollowerNeedsOneConfirmationAndNoSearch(t *testing.T) {
	f := newFollowed()
	f.wait(1, 10*time.Second)
	for len(f.outcomes) == 0 {
		f.pass(mail.Hold)
		f.answer(0)
	}
	verbs := f.verbs()
	if verbs[0] != mail.Follow || slices.Contains(verbs[1:], mail.Follow) || f.searches > 0 {
		t.Errorf("it sent %v, and %d searches", verbs, f.searches)
	}
	if o := f.outcomes[0]; f.loop.Now() < 10*time.Second || o.Status != state.Decided || !state.IsEmptyPage(o.Answer) {
		t.Errorf("after %v it has %+v", f.loop.Now(), o)
	}
}

// The page may have been made before a write that the latecomer knows of.
func TestALateFollowerWaitsForTheNextRequest(t *testing.T) {
	for decisions := range 2 {
		f := newFollowed()
		f.wait(1, time.Second)
		f.wait(1, time.Second)
		f.answer(decisions)
		want := [][]mail.Verb{{mail.Follow, mail.Tail, mail.Follow}, {mail.Follow, mail.Follow}}[decisions] // the first goes on as a Tail
		if len(f.outcomes) != decisions || !slices.Equal(f.verbs(), want) {
			t.Errorf("after a page of %d, %d are answered, and it has sent %v", decisions, len(f.outcomes), f.verbs())
		}
	}
}

func TestSilenceIsNotTheEndOfTheHistory(t *testing.T) {
	f := newFollowed()
	f.wait(1, time.Minute)
	f.pass(mail.Hold + firstRetry)
	if len(f.sent) != 2 || f.searches == 0 {
		t.Errorf("%d tries and %d searches", len(f.sent), f.searches)
	}
	f.pass(Deadline)
	if len(f.outcomes) != 1 || f.outcomes[0].Status != state.Behind {
		t.Error(f.outcomes)
	}
}

func TestAFollowerDoesNotDelayTheRepeatOfAWrite(t *testing.T) {
	f := newFollowed()
	f.wait(1, time.Second)
	f.call(mail.Request{Verb: mail.Write}, 1)
	f.pass(firstRetry)
	if !slices.Equal(f.verbs(), []mail.Verb{mail.Follow, mail.Write, mail.Write}) {
		t.Error(f.verbs())
	}
}

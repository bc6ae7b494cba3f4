package groupclient

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

var three = group.Group{ID: 7, Name: "g", Number: 1, Shards: []int{0, 1, 2}, Crew: 1}

// A rig is a group client with one call under way.
type rig struct {
	*Core
	asked    []string // the mailboxes that the call went to
	group    group.ID // that the last request was for
	nudges   int
	outcomes []error
}

func (r *rig) Send(to mailbox.Address, letter []byte) {
	messages, _ := mail.Decode(letter)
	for _, m := range messages {
		r.group = m.(*mail.Request).Group
		if m.(*mail.Request).Verb == mail.FindLeader {
			r.nudges++
		} else {
			r.asked = append(r.asked, to.Name)
		}
	}
}

func newRig() *rig {
	r := new(rig)
	r.Core = New(loop.New(1), r)
	r.loop.Turn(0, 0, func() {
		r.Do(three, mail.Request{Verb: mail.Write}, func(_ state.Outcome, err error) { r.outcomes = append(r.outcomes, err) })
	})
	return r
}

func (r *rig) hear(reply mail.Reply) {
	reply.Group = cmp.Or(reply.Group, three.ID)
	if k := r.calls[reply.Serial]; k != nil {
		reply.Tag = cmp.Or(reply.Tag, k.Tag)
	}
	r.loop.Turn(r.loop.Now(), 0, func() { r.Deliver(mail.Encode(&reply)) })
}

func TestFollowsOnlyNewerLeaders(t *testing.T) {
	r := newRig()
	r.hear(mail.Reply{Serial: 1, Verdict: mail.NotLeader, Leader: 2, Term: 5})
	r.hear(mail.Reply{Serial: 1, Verdict: mail.NotLeader, Leader: 3, Term: 4}) // stale
	r.hear(mail.Reply{Verdict: mail.NotLeader, Leader: 2, Term: 5})            // no news
	r.hear(mail.Reply{Verdict: mail.NotLeader, Leader: 2, Term: 6})            // elected again, and has forgotten the call
	if want := []string{"slot-1-1", "slot-1-2", "slot-1-2"}; !slices.Equal(r.asked, want) {
		t.Fatalf("asked %v, want %v", r.asked, want)
	}
}

// The forgotten group's workers may still run, and would answer a call that named it.
func TestAGroupThatIsMadeAgainIsAnother(t *testing.T) {
	r := newRig()
	again := three
	again.ID++
	r.loop.Turn(0, 0, func() { r.Do(again, mail.Request{Verb: mail.Read}, func(state.Outcome, error) {}) })
	if r.group != again.ID {
		t.Errorf("a call for group %v is addressed to %v", again.ID, r.group)
	}
}

func TestEndsOnce(t *testing.T) {
	r := newRig()
	r.hear(mail.Reply{Serial: 1, Verdict: mail.Busy, Leader: 1, Term: 1})
	r.hear(mail.Reply{Serial: 1, Verdict: mail.Answered, Leader: 1, Term: 1})
	if _, pending := r.loop.Next(); pending || len(r.outcomes) != 1 || !errors.Is(r.outcomes[0], ErrBusy) {
		t.Fatal(r.outcomes, pending)
	}
}

func TestSilenceIsRetriedUntilTheDeadline(t *testing.T) {
	r := newRig()
	for at, ok := r.loop.Next(); ok; at, ok = r.loop.Next() {
		r.loop.Turn(at, 0)
	}
	if r.loop.Now() != Deadline || len(r.outcomes) != 1 || !errors.Is(r.outcomes[0], ErrTimeout) {
		t.Fatal(r.loop.Now(), r.outcomes)
	}
	all := len(r.asked)
	tries := len(slices.DeleteFunc(r.asked, func(name string) bool { return name == "keeper-1" }))
	if tries < int(Deadline/time.Second) || r.nudges != 3*tries || all >= 2*tries {
		t.Fatalf("%d tries, %d more through the keeper, and %d nudges", tries, all-tries, r.nudges)
	}
}

func TestCallsThatMayBeQueuedAreNotRepeated(t *testing.T) {
	const calls = 100
	r := newRig()
	for range calls - 1 {
		r.loop.Turn(0, 0, func() { r.Do(three, mail.Request{Verb: mail.Write}, func(state.Outcome, error) {}) })
	}
	pass := func(d time.Duration) (repeats int) {
		before, until := len(r.asked), r.loop.Now()+d
		for at, _ := r.loop.Next(); at <= until; at, _ = r.loop.Next() {
			r.loop.Turn(at, 0)
		}
		return len(r.asked) - before
	}
	if n := pass(2 * time.Second); n > 10 {
		t.Fatalf("%d repeats, with no sign that the mail moves", n)
	}
	r.hear(mail.Reply{Serial: r.serial, Verdict: mail.NotLeader, Leader: 1}) // to the last FindLeader
	if n := pass(lastRetry); n != calls {
		t.Fatalf("%d repeats of %d lost calls", n, calls)
	}
}

func (r *rig) wait(d time.Duration) {
	until := r.loop.Now() + d
	for at, ok := r.loop.Next(); ok && at <= until; at, ok = r.loop.Next() {
		r.loop.Turn(at, 0)
	}
}

func (r *rig) add(calls int) {
	for range calls {
		r.loop.Turn(r.loop.Now(), 0, func() { r.Do(three, mail.Request{Verb: mail.Write}, func(state.Outcome, error) {}) })
	}
}

func TestAZombiesWordMovesOnlyTheOldestCall(t *testing.T) {
	r := newRig()
	r.add(49)
	leader := mail.Reply{Verdict: mail.NotLeader, Leader: 2, Term: 5}
	zombie := mail.Reply{Verdict: mail.NotLeader, Leader: 3, Term: 4}
	r.hear(leader)
	r.wait(2 * time.Second)
	r.asked = nil
	for range 100 {
		r.hear(zombie)
		r.hear(leader)
	}
	r.wait(lastRetry)
	if want := []string{"slot-1-2", "slot-1-3"}; !slices.Equal(r.asked, want) {
		t.Fatalf("asked %d times, want %v", len(r.asked), want)
	}
}

func TestALowerTermIsBelievedOnceItsLeaderAnswers(t *testing.T) {
	r := newRig()
	r.add(2)
	r.hear(mail.Reply{Verdict: mail.NotLeader, Leader: 2, Term: 9})
	r.hear(mail.Reply{Verdict: mail.NotLeader, Leader: 3, Term: 2}) // back from a backup
	r.wait(2 * time.Second)
	if !slices.Contains(r.asked, "slot-1-3") {
		t.Fatalf("asked only %v", r.asked)
	}
	r.asked = nil
	r.hear(mail.Reply{Serial: 1, Verdict: mail.Answered, Leader: 3, Term: 2})
	if want := []string{"slot-1-3", "slot-1-3"}; !slices.Equal(r.asked, want) {
		t.Fatalf("asked %v, want %v", r.asked, want)
	}
}

func TestCallsAreRelayedWhileOnlyTheLeaderIsOutOfReach(t *testing.T) {
	r := newRig()
	for range 20 {
		r.hear(mail.Reply{Verdict: mail.NotLeader, Leader: 2, Term: 5, From: 3})
		r.wait(firstRetry)
		r.loop.Turn(r.loop.Now()+firstRetry/2, 0)
	}
	if last := r.asked[len(r.asked)-1]; last != "slot-1-3" {
		t.Fatalf("the stuck call went to %s", last)
	}
	r.hear(mail.Reply{Serial: 1, Verdict: mail.Answered, Leader: 2, Term: 5, From: 3})
	r.hear(mail.Reply{Verdict: mail.NotLeader, Leader: 2, Term: 6, From: 1}) // elected again
	r.asked = nil
	r.add(1)
	r.hear(mail.Reply{Verdict: mail.NotLeader, Leader: 2, Term: 6, From: 2}) // unasked, so it may still be deaf
	r.add(1)
	r.hear(mail.Reply{Serial: 2, Verdict: mail.NotLeader, Leader: 2, Term: 6, From: 2}) // to a FindLeader
	r.add(1)
	if want := []string{"slot-1-3", "slot-1-3", "slot-1-2"}; !slices.Equal(r.asked, want) {
		t.Fatalf("asked %v, want %v", r.asked, want)
	}
}

// A route that is followed always has a relayed call under way, so its answer comes after the leader's.
func TestARelayEndsAlthoughARelayedAnswerIsStillOnItsWay(t *testing.T) {
	r := newRig()
	for range 20 {
		r.hear(mail.Reply{Verdict: mail.NotLeader, Leader: 2, Term: 5, From: 3})
		r.wait(firstRetry)
		r.loop.Turn(r.loop.Now()+firstRetry/2, 0)
	}
	r.hear(mail.Reply{Serial: 1, Verdict: mail.Answered, Leader: 2, Term: 5, From: 3})
	r.add(1)
	relayed := r.serial
	r.hear(mail.Reply{Serial: 2, Verdict: mail.NotLeader, Leader: 2, Term: 5, From: 2}) // the leader is in reach again
	r.hear(mail.Reply{Serial: relayed, Verdict: mail.Answered, Leader: 2, Term: 5, From: 3})
	r.asked = nil
	r.add(1)
	if want := []string{"slot-1-2"}; !slices.Equal(r.asked, want) {
		t.Fatalf("asked %v, want %v", r.asked, want)
	}
}

// Bug A130.
func TestTheKeeperRelaysCallsOnlyWhileNoNodeIsHeard(t *testing.T) {
	r := newRig()
	r.add(49)
	r.wait(2 * time.Second)
	if !slices.Contains(r.asked, "keeper-1") || len(r.asked) > 50+12 {
		t.Fatalf("only the oldest call should have gone to the keeper: asked %v", r.asked)
	}
	relayed := mail.Reply{Serial: 1, Verdict: mail.Answered, Leader: 2, Term: 5, From: mail.ViaKeeper}
	r.hear(relayed)
	r.asked = nil
	r.add(1)
	r.hear(mail.Reply{Serial: 2, Verdict: mail.NotLeader, Leader: 2, Term: 5, From: 2})
	r.hear(relayed) // it was on its way
	r.add(1)
	if first, last := r.asked[0], r.asked[len(r.asked)-1]; first != "keeper-1" || last != "slot-1-2" {
		t.Fatalf("asked %v", r.asked)
	}
}

func TestSilentGroupsTakeTurnsAtAskingTheKeeper(t *testing.T) {
	r := newRig()
	g := three
	for range 100 {
		g.ID++
		r.loop.Turn(0, 0, func() { r.Do(g, mail.Request{Verb: mail.Write}, func(state.Outcome, error) {}) })
	}
	asked := func(d time.Duration) int {
		r.asked = nil
		r.wait(d)
		return len(slices.DeleteFunc(r.asked, func(name string) bool { return name != "keeper-1" }))
	}
	if n := asked(3 * time.Second); n == 0 || n > 20 {
		t.Errorf("the keeper was asked %d times", n)
	}
	r.hear(mail.Reply{Serial: 1, Verdict: mail.Answered, Leader: 2, Term: 5, From: mail.ViaKeeper})
	if n := asked(lastRetry); n < 100 {
		t.Errorf("once it had been of use, the keeper was asked for only %d groups", n)
	}
}

// A zombie shares its successor's mailbox, and a refusal is quicker than an answer.
func TestAZombiesRefusalEndsNoCall(t *testing.T) {
	r := newRig()
	r.hear(mail.Reply{Verdict: mail.NotLeader, Leader: 1, Term: 5})
	r.hear(mail.Reply{Serial: 1, Verdict: mail.Busy, Leader: 1, Term: 4})
	r.hear(mail.Reply{Serial: 1, Verdict: mail.Answered, Leader: 1, Term: 5})
	if !slices.Equal(r.outcomes, []error{nil}) {
		t.Errorf("the call ended with %v", r.outcomes)
	}
}

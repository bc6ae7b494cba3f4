package groupclient

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/mailbox"
)

var (
	bedtime   = mail.End{Term: 3, LogIndex: 9}
	lastWrite = mail.Place{Term: 3, LogIndex: 8}
)

// A vigil is a group client that knows its group to be asleep, with no decision from index 5 on.
type vigil struct {
	followed
	wakes []*mail.Wake
}

func (v *vigil) Send(to mailbox.Address, letter []byte) {
	if to != group.DynamicCrews.Keeper() {
		v.followed.Send(to, letter)
		return
	}
	messages, _ := mail.Decode(letter)
	for _, m := range messages {
		v.wakes = append(v.wakes, m.(*mail.Wake))
	}
}

func (v *vigil) hear(m mail.Message) {
	v.loop.Turn(v.loop.Now(), 0, func() { v.Deliver(mail.Encode(m)) })
}

func (v *vigil) hearAsleep(proved uint64) {
	v.hear(&mail.Seat{Group: three.ID, End: bedtime, Proved: proved, IdleAfter: time.Second})
}

func newVigil() *vigil {
	v := new(vigil)
	v.Core = New(loop.New(1), v)
	v.Wakes = true
	v.wait(1, 50*time.Millisecond)
	v.hear(&mail.Seat{Group: three.ID, Crew: group.DynamicCrews + 1, IdleAfter: time.Second})
	v.hear(&mail.Reply{
		Group: three.ID, Serial: v.sent[0].Serial, Tag: v.sent[0].Tag, Verdict: mail.Answered, Leader: 1, Term: bedtime.Term, LogIndex: bedtime.LogIndex, Committed: lastWrite,
		Outcome: state.Outcome{Status: state.Decided, Answer: state.Page{Next: 5}.Encode()},
	})
	v.hearAsleep(0)
	v.pass(time.Second)
	v.sent, v.wakes, v.outcomes, v.searches = nil, nil, nil, 0
	return v
}

func (v *vigil) ended() (count int) {
	for _, o := range v.outcomes {
		if o.Status == state.Decided {
			count++
		}
	}
	return count
}

func TestASleepersProofServesOnlyThoseItWasAskedFor(t *testing.T) {
	v := newVigil()
	v.wait(1, time.Second)
	proved := v.wakes[0].Prove
	v.hearAsleep(proved)
	if v.pass(2 * time.Second); v.ended() != 1 || len(v.sent)+v.searches > 0 {
		t.Fatalf("outcomes %v, after %d requests and %d searches", v.outcomes, len(v.sent), v.searches)
	}

	v.wait(1, time.Second)
	v.hearAsleep(proved)
	if v.pass(2 * time.Second); v.ended() > 1 {
		t.Fatal("an old proof has served a later follower")
	}

	v.call(mail.Request{Verb: mail.Follow, From: 4, Limit: 10, Wait: time.Second}, 1)
	if last := v.wakes[len(v.wakes)-1]; last.End != (mail.End{}) {
		t.Error("a follower that is behind lets the group sleep")
	}
	v.hearAsleep(v.wakes[len(v.wakes)-1].Prove)
	if v.pass(2 * time.Second); v.ended() > 1 {
		t.Error("a follower that is behind is told that the log ends")
	}
}

func TestARecheckWakesNobody(t *testing.T) {
	v := newVigil()
	var got error
	v.loop.Turn(v.loop.Now(), 0, func() {
		v.Do(three, mail.Request{Verb: mail.Read, Recheck: true}, func(_ state.Outcome, err error) { got = err })
	})
	if got != ErrAsleep || len(v.sent)+len(v.wakes) > 0 {
		t.Errorf("%v, after %d requests and %d wakes", got, len(v.sent), len(v.wakes))
	}
	if v.call(mail.Request{Verb: mail.Read}, 1); len(v.sent) == 0 {
		v.pass(defaultLinger)
	}
	if len(v.wakes) == 0 || !v.wakes[0].Called {
		t.Error("a read does not wake the group")
	}
}

func TestOfASleeperOnlyTheLastWriteIsRemembered(t *testing.T) {
	v := newVigil()
	v.pass(time.Minute)
	v.sent, v.wakes, v.searches = nil, nil, 0
	if v.pass(time.Hour); len(v.groups)+len(v.witnessed)+len(v.sent)+len(v.wakes)+v.searches > 0 {
		t.Fatalf("%d groups are kept, with %d requests and %d wakes", len(v.groups), len(v.sent), len(v.wakes))
	}
	if v.call(mail.Request{Verb: mail.Write}, 1); v.sent[0].Committed != lastWrite {
		t.Error("the last write is forgotten")
	}
}

func TestWhereNothingSleepsAKeeperIsSeldomAsked(t *testing.T) {
	v := new(vigil)
	v.Core = New(loop.New(1), v)
	v.Wakes = true
	v.loop.Turn(0, 0, func() {
		for g := three; g.ID < 500; g.ID++ {
			v.Do(g, mail.Request{Verb: mail.Write}, func(state.Outcome, error) {})
		}
	})
	if v.pass(time.Second); len(v.wakes) == 0 || len(v.wakes) > 12 {
		t.Errorf("%d wakes in a second", len(v.wakes))
	}
}

func TestACallersWordOfTheLogsEndLetsOnlyItsOwnCallsSleep(t *testing.T) {
	v := new(vigil)
	v.Core = New(loop.New(1), v)
	v.Wakes = true
	v.call(mail.Request{Verb: mail.Tail, Feed: true, From: 1, Wait: time.Minute, End: bedtime}, 1)
	if len(v.wakes) == 0 || v.wakes[0].End != bedtime {
		t.Fatalf("a feed that knows where the log ends does not tell the keeper: %+v", v.wakes)
	}
	v.hearAsleep(0)
	v.wait(3, time.Second)
	if last := v.wakes[len(v.wakes)-1]; last.End != (mail.End{}) {
		t.Error("a follower that may be behind lets the group sleep, on another's word")
	}
}

// Bug BD2. Index 5 has a decision that changes nothing.
func TestAFeedsEndIsNotTheLogs(t *testing.T) {
	v := new(vigil)
	v.Core = New(loop.New(1), v)
	v.Wakes = true
	v.call(mail.Request{Verb: mail.Tail, Feed: true, From: 5, Wait: time.Minute}, 1)
	v.hear(&mail.Seat{Group: three.ID, Crew: group.DynamicCrews + 1, IdleAfter: time.Second})
	asked := v.sent[len(v.sent)-1]
	v.hear(&mail.Reply{
		Group: three.ID, Serial: asked.Serial, Tag: asked.Tag, Verdict: mail.Answered, Leader: 1, Term: bedtime.Term, LogIndex: bedtime.LogIndex,
		Outcome: state.Outcome{Status: state.Decided, Index: 4, Answer: state.Page{Next: 6}.Encode()},
	})
	v.hearAsleep(0)
	for i, from := range []uint64{6, 5} {
		v.call(mail.Request{Verb: mail.Follow, From: from, Limit: 10, Wait: time.Second}, 1)
		v.hearAsleep(v.wakes[len(v.wakes)-1].Prove)
		if v.pass(2 * time.Second); v.ended() != 1 {
			t.Errorf("%d polls of %d are told that the log ends", v.ended(), i+1)
		}
	}
}

// Bug CB7.
func TestAFollowerOfASleeperFollowsItsMove(t *testing.T) {
	v := newVigil()
	v.call(mail.Request{Verb: mail.Tail, From: 5, Wait: time.Minute}, 1)
	v.hearAsleep(0)
	v.pass(time.Second)
	moved := three
	moved.Crew, moved.Moves = three.Crew+1, three.Moves+1
	v.sent = nil
	v.loop.Turn(v.loop.Now(), 0, func() { v.Move(moved) })
	if v.pass(time.Second); len(v.sent) < 2 {
		t.Errorf("the new crew, which has yet to answer, is asked %d times", len(v.sent))
	}
}

func TestAGlanceWakesNoGroupThoughItsEndIsUnknown(t *testing.T) {
	v := new(vigil)
	v.Core = New(loop.New(1), v)
	v.Wakes = true
	var got error
	v.loop.Turn(0, 0, func() {
		v.Do(three, mail.Request{Verb: mail.Read, Recheck: true, End: mail.AnyEnd}, func(_ state.Outcome, err error) { got = err })
	})
	if v.pass(time.Second); len(v.wakes) == 0 || v.wakes[0].End != mail.AnyEnd || v.wakes[0].Called {
		t.Fatalf("the keeper is told %+v", v.wakes)
	}
	if v.hear(&mail.Seat{Group: three.ID, End: mail.AnyEnd, IdleAfter: time.Second}); got != ErrAsleep {
		t.Errorf("it ends with %v", got)
	}
}

package groupclient

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

func TestANewLeaderGetsABacklogAWindowAtATime(t *testing.T) {
	const calls = 2000
	r := newRig()
	r.add(calls - 1)
	r.wait(2 * time.Second)
	if sent := calls - r.Waiting(); sent > 3*(firstWindow+batch+1) {
		t.Errorf("a silent group was sent %d calls", sent)
	}
	r.hear(mail.Reply{Verdict: mail.NotLeader, Leader: 2, Term: 2})
	r.loop.Turn(r.loop.Now()+2*targetLag, 0)
	for answers := range calls {
		if sent := calls - answers - r.Waiting(); sent == 0 || sent > firstWindow+batch {
			t.Fatalf("%d calls are on their way to a busy worker, after %d answers", sent, answers)
		}
		if answers%batch == 0 {
			r.loop.Turn(r.loop.Now()+2*targetLag, 0)
		}
		r.hear(mail.Reply{Serial: r.groups[three.ID].owed.first.Serial, Tag: r.groups[three.ID].owed.first.Tag, Verdict: mail.Answered, Leader: 2, Term: 2, Lag: time.Second})
	}
}

func TestAQuietGroupDoesNotWaitForItsNeighboursBacklog(t *testing.T) {
	r := newRig()
	r.add(2000)
	quiet := three
	quiet.ID++
	r.loop.Turn(0, 0, func() { r.Do(quiet, mail.Request{Verb: mail.Write}, func(state.Outcome, error) {}) })
	for range 2 * batch {
		r.hear(mail.Reply{Serial: r.groups[three.ID].owed.first.Serial, Tag: r.groups[three.ID].owed.first.Tag, Verdict: mail.Answered, Leader: 1})
	}
	if r.groups[quiet.ID].owed.first == nil {
		t.Error("its call has not been sent")
	}
}

func TestEachGroupWritesAtOnceWhenItHasALeaderAgain(t *testing.T) {
	r := newRig()
	for id := range group.ID(300) {
		g := three
		g.ID += id
		r.loop.Turn(0, 0, func() {
			for range 50 {
				r.Do(g, mail.Request{Verb: mail.Write}, func(state.Outcome, error) {})
			}
		})
	}
	r.wait(3 * time.Second)
	for id := three.ID; id < three.ID+300; id++ {
		r.asked = nil
		if r.hear(mail.Reply{Group: id, Verdict: mail.NotLeader, Leader: 2, Term: 2}); len(r.asked) == 0 || r.group != id {
			t.Fatalf("the new leader of group %d is sent nothing", id)
		}
	}
	if sent := 300*50 - r.Waiting(); sent > 2*firstWindow+300*(greeting+batch/2) {
		t.Errorf("%d calls are on their way to one worker", sent)
	}
}

// Bug K160.
func TestAShortWriteDoesNotWaitBehindLongOnes(t *testing.T) {
	r := newRig()
	write := func(size int) {
		r.loop.Turn(0, 0, func() {
			r.Do(three, mail.Request{Verb: mail.Write, Command: state.Command{Body: make([]byte, size)}}, func(state.Outcome, error) {})
		})
	}
	for waiting, size := range []int{120 << 10, 12 << 10, 100} {
		if write(size); r.Waiting() != waiting {
			t.Fatalf("a write of %d bytes waits, though its leader has turned away only longer ones", size)
		}
		k := r.groups[three.ID].owed.last
		r.hear(mail.Reply{Serial: k.Serial, Tag: k.Tag, Verdict: mail.Later, Leader: 1})
	}
	if write(120 << 10); r.Waiting() != 4 {
		t.Errorf("%d of four writes wait for room", r.Waiting())
	}
}

package courier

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
		r.hear(mail.Reply{Serial: r.groups[three.ID].owed.first.Serial, Verdict: mail.Answered, Leader: 2, Term: 2, Lag: time.Second})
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

func TestABusyGroupThatIsBehindHasLongerTurns(t *testing.T) {
	r := newRig()
	quiet := three
	quiet.ID++
	r.add(2000)
	r.loop.Turn(0, 0, func() {
		for range 2000 {
			r.Do(quiet, mail.Request{Verb: mail.Write}, func(state.Outcome, error) {})
		}
	})
	busyLine, quietLine := &r.groups[three.ID].lines[0], &r.groups[quiet.ID].lines[0]
	for l, gap := range map[*line]time.Duration{busyLine: time.Millisecond, quietLine: time.Second / batch} {
		for k, at := l.first, -6*time.Second; k != nil; k, at = k.next, at+gap {
			k.began = min(at, 0)
		}
	}
	g := r.groups[three.ID].gate
	g.size = float64(g.inFlight + catchUp + batch - 1)
	r.loop.Turn(0, 0, g.pump)
	if busyLine.first.began != -6*time.Second+catchUp*time.Millisecond || quietLine.first.began != -5*time.Second {
		t.Errorf("after a turn each, the lines go back to %v and %v", busyLine.first.began, quietLine.first.began)
	}
}

package sim

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// A deadly machine hangs or exits for an errand that ends with "fatal".
type deadly struct {
	errandLedger
	s            *service
	hangs, cured bool
	ends         int // workers, so far
}

func (m *deadly) Apply(tx state.Tx, command []byte) []byte {
	if bytes.HasSuffix(command, []byte("fatal")) || string(command) == fatalTimer {
		m.end()
	}
	return m.errandLedger.Apply(tx, command)
}

func (m *deadly) Query(tx state.Tx, query []byte) []byte {
	if bytes.HasSuffix(query, []byte("fatal")) {
		m.end()
	}
	return m.errandLedger.Query(tx, query)
}

func (m *deadly) end() {
	if leader := m.s.r.leader; !m.cured && !leader.paused {
		m.ends++
		if leader.pause(false); !m.hangs { // nothing of this turn leaves
			m.s.after(0, leader.kill)
		}
	}
}

// fatalTimer is the command of the timer that "clear-later 1 2" sets.
const fatalTimer = "clear 1 2\n"

func (s *service) sendErrand(body string) { s.send(mail.Write, body) }

func (s *service) send(verb mail.Verb, body string) *operation {
	op := &operation{route: s.r, Request: mail.Request{Verb: verb}}
	if op.Command = (state.Command{Scope: errandScope, Body: []byte(body)}); verb == mail.Write {
		op.ID = s.r.nextKey()
	}
	s.begin(op, s.gateways[0], func() {})
	return op
}

// besideFatal has trouble begin, and demands that the writes of the next 20 s are each answered in time. No caller gives up.
func besideFatal(t *testing.T, hangs bool, mostEnds int, trouble func(*service)) error {
	return besideFatalFor(t, 4, hangs, mostEnds, trouble)
}

func besideFatalFor(t *testing.T, seeds uint64, hangs bool, mostEnds int, trouble func(*service)) error {
	return fleet{routes: 1, nodesPerWorker: 1, lifetime: time.Hour, seeds: seeds, errands: true}.play(t, func(s *service) {
		m := &deadly{s: s, hangs: hangs}
		s.program = programOf(m)
		s.killWorkers()
		s.call(hold, recovery)
		trouble(s)
		for range 200 {
			other := s.r.operation("s1", hold)
			s.begin(other, s.gateways[0], func() {})
			s.after(recovery, func() {
				if !other.answered {
					s.fail(Liveness, "another write has no answer in 5 s, and %d workers have ended", m.ends)
				}
			})
			s.runFor(100*ms, nil)
		}
		if m.ends < 3 || m.ends > mostEnds {
			s.fail(Liveness, "%d workers have ended", m.ends)
		}
		m.cured = true
		s.runFor(time.Minute, nil) // every wait ends
	})
}

// Bug K121. Each of the two gateways must find the call for itself.
func TestACallThatHangsOrEndsItsWorkerStopsNoOther(t *testing.T) {
	t.Parallel()
	for _, hangs := range []bool{false, true} {
		if err := besideFatal(t, hangs, 16, func(s *service) { s.sendErrand("fatal") }); err != nil {
			t.Errorf("if it hangs is %t: %v", hangs, err)
		}
		if err := besideFatal(t, hangs, 16, func(s *service) { s.send(mail.Read, "fatal") }); err != nil {
			t.Errorf("if it is a read, and it hangs is %t: %v", hangs, err)
		}
	}
}

// Bug K121. Two harmless timers are due with it.
func TestATimerThatHangsOrEndsItsWorkerStopsNoCall(t *testing.T) {
	t.Parallel()
	for _, hangs := range []bool{false, true} {
		err := besideFatal(t, hangs, 30, func(s *service) {
			for timer := range 3 {
				s.sendErrand(fmt.Sprint("clear-later ", timer, " 2 500"))
			}
		})
		if err != nil {
			t.Errorf("if it hangs is %t: %v", hangs, err)
		}
	}
}

// Bug K280. In about one run of 25, a gateway tried a harmless call twice just as the other tried the fatal one, and barred it.
func TestACallThatHangsNeverHoldsUpAnother(t *testing.T) {
	t.Parallel()
	if err := besideFatalFor(t, max(scaled(50), 4), true, 16, func(s *service) { s.sendErrand("fatal") }); err != nil {
		t.Error(err)
	}
}

func TestManyDifferentCallsThatHangStopNoOther(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, "K121", "another write has no answer", besideFatal(t, true, 100, func(s *service) {
		for i := range 100 {
			s.after(time.Duration(i)*200*ms, func() { s.sendErrand(fmt.Sprint(i, " fatal")) })
		}
	}))
}

// A deadlyPost hangs or exits at the reply to a message named "fatal", and at any recheck.
type deadlyPost struct {
	postLedger
	end func()
}

func (m deadlyPost) Replied(tx state.Tx, name string, command []byte, r state.Reply) {
	if name == "fatal" {
		m.end()
	}
	m.postLedger.Replied(tx, name, command, r)
}

func (m deadlyPost) Recheck(tx state.Tx, group string) {
	m.end()
	m.postLedger.Recheck(tx, group)
}

// Bug ZJ1. Two harmless replies come with the fatal one.
func TestAReplyOrRecheckThatHangsOrEndsItsWorkerStopsNoCall(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"reply exits", "reply hangs", "recheck exits", "recheck hangs"} {
		t.Run(name, func(t *testing.T) {
			withCorrespondents(t, func(d idleGroups, from, to *route) {
				ends, cured := 0, false
				d.program = programOf(deadlyPost{end: func() {
					if leader := from.leader; !cured && !leader.paused {
						ends++
						if leader.pause(false); strings.HasSuffix(name, "exits") { // nothing of this turn leaves
							d.after(0, leader.kill)
						}
					}
				}})
				d.killWorkers()
				d.call(hold, recovery)
				if strings.HasPrefix(name, "reply") {
					d.start(from.post(sendTo(to, "a") + sendTo(to, "fatal") + sendTo(to, "b")))
				} else {
					d.eras = state.Eras{Era: 1, Setbacks: []state.Setback{{Group: to.Name, Era: 1}}}
					d.relist()
				}
				for range 300 {
					other := d.start(from.operation("s1", hold))
					d.after(recovery, func() {
						if !other.answered {
							d.fail(Liveness, "another write has no answer in 5 s, and %d workers have ended", ends)
						}
					})
					d.runFor(100*ms, nil)
				}
				if waiting := len(from.latest().outbox); ends < 3 || ends > 12 || waiting != 1 {
					d.fail(Liveness, "%d workers have ended, and %d letters wait", ends, waiting)
				}
				cured = true
				d.runFor(time.Minute, nil) // every wait ends
			})
		})
	}
}

// Bug QM4. The call is harmless. Leaders happen to die just as they are sent it, and then no more do.
func TestACallThatLeadersDiedBesideIsSoonAnswered(t *testing.T) {
	t.Parallel()
	const deaths, unlucky = 6, "unlucky"
	fleet{routes: 1, nodesPerWorker: 1, lifetime: time.Hour, seeds: 4, errands: true}.serve(t, func(s *service) {
		s.sendErrand(unlucky)
		for range deaths {
			k := s.r.leader
			deliver := k.deliver
			k.deliver = func(letter []byte) {
				if bytes.Contains(letter, []byte(unlucky)) {
					s.after(0, k.kill)
				} else {
					deliver(letter)
				}
			}
			if !s.runFor(patience, func() bool { return k.dead && s.r.leader != k }) {
				t.Fatal("a leader has not been sent the call, or has no successor")
			}
		}
		s.call(hold, recovery)
		s.await(recovery, []*operation{s.send(mail.Write, unlucky)}) // its caller asks again, at the same gateway
	})
}

// What is left of QM4. The call is harmless. Leaders happen to die while they run it, and then no more do.
func TestACallThatLeadersDiedAmidIsSoonAnswered(t *testing.T) {
	t.Parallel()
	err := fleet{routes: 1, nodesPerWorker: 1, lifetime: time.Hour, seeds: 4, errands: true}.play(t, func(s *service) {
		m := &deadly{s: s}
		s.program = programOf(m)
		s.killWorkers()
		s.call(hold, recovery)
		s.sendErrand("fatal")
		if !s.runFor(patience, func() bool { return m.ends >= 5 }) {
			t.Fatalf("only %d leaders have died", m.ends)
		}
		m.cured = true
		s.call(hold, recovery)
		s.await(recovery, []*operation{s.send(mail.Write, "fatal")}) // its caller asks again, at the same gateway
	})
	knownissue.Expect(t, "QM4", "has no answer after 5s", err)
}

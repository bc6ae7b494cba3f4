package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// A letterBomb hangs or exits at a message with 9 hops, until it is cured.
type letterBomb struct {
	postLedger
	d            idleGroups
	at           *route
	hangs, cured bool
	ends         int // workers, so far
}

func (m *letterBomb) Apply(tx state.Tx, command []byte) []byte {
	if leader := m.at.leader; string(command) == "9" && !m.cured && !leader.paused {
		m.ends++
		if leader.pause(false); !m.hangs { // nothing of this turn leaves
			m.d.after(0, leader.kill)
		}
	}
	return m.postLedger.Apply(tx, command)
}

// plant deploys the machine, and sends it such a message between two harmless ones.
func (m *letterBomb) plant(from *route) {
	m.d.program = programOf(m)
	m.d.killWorkers()
	m.d.runFor(recovery, nil)
	m.d.start(from.post(sendTo(m.at, "a") + fmt.Sprintln("send fatal", m.at.Name, 0, postScope, 9, 0) + sendTo(m.at, "b")))
}

func (m *letterBomb) cure() {
	m.cured = true
	m.d.runFor(5*time.Minute, nil) // every wait ends
}

// Bug BC1.
func TestAMessageThatHangsOrEndsItsOwnGroupsWorkerStopsNoCall(t *testing.T) {
	t.Parallel()
	for name, hangs := range map[string]bool{"exits": false, "hangs": true} {
		t.Run(name, func(t *testing.T) {
			withCorrespondents(t, func(d idleGroups, from, _ *route) {
				m := &letterBomb{d: d, at: from, hangs: hangs}
				m.plant(from)
				for range 300 {
					other := d.start(from.operation("s1", hold))
					d.after(recovery, func() {
						if !other.answered {
							d.fail(Liveness, "another write has no answer in 5 s, and %d workers have ended", m.ends)
						}
					})
					d.runFor(100*ms, nil)
				}
				if waiting := len(from.latest().outbox); m.ends < 3 || m.ends > 12 || waiting != 1 {
					d.fail(Liveness, "%d workers have ended, and %d letters wait", m.ends, waiting)
				}
				m.cure()
			})
		})
	}
}

// Each leader gives notice of them, and is replaced while their receiver is down.
func TestMessagesThatHaveOnlyWaitedAreNotTakenForFatal(t *testing.T) {
	withCorrespondentsIn(t, 2, func(d idleGroups, from, _ *route) {
		to := d.routes[2]
		end := d.silence(to)
		d.start(from.post(sendTo(to, "a") + sendTo(to, "b")))
		for range 8 {
			d.runFor(5*time.Second, nil)
			from.leader.kill()
		}
		end()
		d.demand("the messages are answered", recovery, func() bool { return len(from.latest().outbox) == 0 })
	})
}

// deafen holds back all mail for the messenger of a route's leader. A runFor that is given again does so for later leaders.
func (d idleGroups) deafen(r *route) (again func() bool) {
	again = func() bool {
		for messenger := range r.leader.apart {
			d.stalled[messenger] = nil
		}
		return false
	}
	again()
	return again
}

// As above, but their receiver is in the same worker.
func TestMessagesThatHaveOnlyWaitedInOneWorkerAreAcquitted(t *testing.T) {
	withCorrespondentsIn(t, 2, func(d idleGroups, from, to *route) {
		deafen := d.deafen(from)
		d.start(from.post(sendTo(to, "a") + sendTo(to, "b")))
		for range 8 {
			d.runFor(5*time.Second, deafen)
			from.leader.kill()
		}
		if clear(d.stalled); len(from.latest().outbox) != 2 {
			t.Fatal("the messages have not waited")
		}
		d.demand("the messages are answered", recovery, func() bool { return len(from.latest().outbox) == 0 })
	})
}

// Bug CE2. No leader lives long enough to acquit it.
func TestAMessageForAnotherWorkerIsNotBlamedForQuickDeaths(t *testing.T) {
	withCorrespondentsIn(t, 2, func(d idleGroups, from, _ *route) {
		to := d.routes[2]
		end := d.silence(to)
		d.start(from.post(sendTo(to, "a")))
		d.runFor(40*time.Second, nil)
		for range 4 {
			from.leader.kill()
			d.demand("the sender serves", recovery, allAnswered(d.start(from.operation("s1", hold))))
			d.runFor(time.Second, nil)
		}
		end()
		d.demand("the message is answered", recovery, func() bool { return len(from.latest().outbox) == 0 })
	})
}

// Bug CE3. Each leader gives notice of the letter, and outlives its failure.
func TestARepliedThatPanicsIsNotBlamedForChangesOfLeader(t *testing.T) {
	withCorrespondents(t, func(d idleGroups, from, to *route) {
		well := false
		d.program = programOf(touchy{well: &well})
		d.killWorkers()
		first := d.start(from.post(sendTo(to, sore)))
		d.demand("the write is answered", 2*recovery, allAnswered(first))
		for range 5 {
			d.runFor(10*time.Second, nil)
			from.leader.kill()
			d.demand("its retry is answered", recovery, allAnswered(d.start(&operation{route: from, Request: first.Request, repeat: true})))
		}
		well = true
	})
}

// Bug BC3. The writes come too seldom for their own replies to show that the receiver is well.
func TestAMessageThatEndsItsReceiversWorkersHasNoOtherRefused(t *testing.T) {
	withCorrespondents(t, func(d idleGroups, from, to *route) {
		m := &letterBomb{d: d, at: to}
		m.plant(from)
		d.runFor(10*time.Second, nil)
		for range 30 {
			d.runFor(3*time.Second, nil)
			other := from.post(sendTo(to, "c"))
			if d.start(other); !d.runFor(2*time.Second, func() bool { return other.answered }) {
				t.Fatalf("a harmless message is refused, and %d workers have ended", m.ends)
			}
		}
		if m.ends < 3 || m.ends > 12 {
			t.Errorf("%d workers have ended", m.ends)
		}
		m.cure()
	})
}

// Bug BC11. Together the commands have more bytes than a leader holds.
func TestLargeWritesThatWaitForASilentRouteHaveNoOtherRefused(t *testing.T) {
	withCorrespondents(t, func(d idleGroups, from, to *route) {
		end, padding := d.silence(to), strings.Repeat(". ", state.MaxBody/2-100)
		for i := range 140 {
			d.start(from.post(sendTo(to, fmt.Sprint(i)) + padding))
			d.demand("it is logged", time.Second, func() bool { return len(from.latest().outbox) > i })
		}
		if d.refuses(from.post(sendTo(d.routes[2], "a"))) {
			t.Error("a write that sends to a healthy route is refused")
		}
		end()
	})
}

// Likewise, but there are as many writes as a leader holds.
func TestManyWritesThatWaitForASilentRouteHaveNoOtherRefused(t *testing.T) {
	withCorrespondents(t, func(d idleGroups, from, to *route) {
		end := d.silence(to)
		d.start(from.post(sendTo(to, "a")))
		for range 4200 {
			d.start(from.post("await"))
		}
		d.runFor(time.Second, nil)
		other := d.start(from.post(sendTo(d.routes[2], "b")))
		d.demand("a write that sends to a healthy route is answered", time.Second, func() bool { return other.answered })
		end()
	})
}

// Bug CC2. Timers send the flood, as a sweep's do after a setback.
func TestAFloodOfRechecksHoldsUpNoCustomer(t *testing.T) {
	const flood = 2000
	withCorrespondents(t, func(d idleGroups, from, to *route) {
		end, sweep := d.silence(to), from.post("")
		for i := range flood {
			sweep.Body = append(sweep.Body, "later"+sendTo(to, fmt.Sprint(i))[len("send"):]...)
		}
		sweep.Scope += "1"
		d.start(sweep)
		d.demand("all is sent", time.Second, func() bool { return len(from.latest().outbox) == flood })
		customer := d.start(from.post(sendTo(to, "a")))
		d.runFor(50*ms, nil)
		if len(from.latest().outbox) == flood {
			t.Error("a customer is refused")
		}
		end()
		d.demand("the customer is answered", recovery, func() bool { return customer.answered })
		if left := len(from.latest().outbox); left < flood/2 {
			t.Errorf("a customer has waited until only %d messages of %d are left", left, flood)
		}
	})
}

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/group"
)

// The leader, the gateway and perhaps a follower hide a freeze, which comes at each step of a write and of two reads.
// A hold runs out meanwhile. New calls follow, beside a copy of every letter from before. Only then are the other nodes heard.
func TestOldLettersLetNoFrozenLeaderGoOn(t *testing.T) {
	for _, with := range []group.Node{0, B, C, D, E} {
		for step := range time.Duration(7) {
			t.Run(fmt.Sprintf("with node %d at step %d", with, step), func(t *testing.T) {
				play(t, func(s *stage) { s.freezeAmidCalls(with, step*ms) })
			})
		}
	}
}

func (s *stage) freezeAmidCalls(with group.Node, after time.Duration) {
	const freeze = 30 * time.Second
	s.strictTime = true
	clocks := []*clock{s.gather(0, A), s.gateways[0].host.clock}
	if with != 0 {
		clocks = append(clocks, s.gather(0, with))
	}
	frozen := []*process{s.openSailing().process, s.gateways[0].process}
	var awake []*instance
	for _, n := range []group.Node{B, C, D, E} {
		if n == with {
			frozen = append(frozen, s.current[n].process)
		} else {
			awake = append(awake, s.current[n])
		}
	}

	var old []*packet
	copying := s.bar(func(p *packet) bool {
		if p.message != nil {
			old = append(old, p)
		}
		return false
	})
	brief := hold
	brief.TTL = 10_000
	s.must("a seat is held", s.ask(0, "s1", brief))
	o := s.r.operations[len(s.r.operations)-1].outcome
	held, err := ledger.DecodeAnswer(brief, o.Index, o.At, o.Answer)
	if err != nil || held.Code != ledger.OK {
		s.t.Fatalf("the hold is answered %v, %v", held.Code, err)
	}
	readBooking := ledger.Command{Op: ledger.ReadBooking, Booking: held.Booking.Name}
	s.timeHold()
	for _, c := range []ledger.Command{hold, readSeats, readBooking} {
		s.ask(0, "s1", c)
	}
	s.wait(after)
	copying.drop()

	for _, p := range frozen {
		p.pause(true)
	}
	lost := s.bar(peer)
	s.wait(freeze)
	lost.drop()
	late := s.bar(from(awake...), func(p *packet) bool { return p.message != nil })
	for i, p := range frozen {
		clocks[i].upset(s.now, 1, -freeze)
		p.resume()
	}

	write := s.r.operation("s1", hold)
	s.begin(write, s.gateways[0], func() {})
	seats, booking := s.ask(0, "s1", readSeats), s.ask(0, "s1", readBooking)
	for range 4 {
		for _, p := range old {
			p.deliver()
		}
		s.wait(ms)
	}
	s.wait(20 * ms)
	late.lift()
	s.must("the new calls are answered", func() bool { return write.answered && seats() && booking() })
	// The oracle would excuse three wrong clocks.
	if early := genesis + write.beganAt.Milliseconds() - write.outcome.At; early > clockSlack.Milliseconds() {
		s.fail(LoggedTime, "%v is stamped %d ms before it began", write, early)
	}
}

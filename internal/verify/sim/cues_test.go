package sim

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

func cue(p *packet) bool { _, ok := p.message.(*mail.Cue); return ok }

// timeHold returns how long a hold takes at its gateway, but for its fetches. On a stage each letter and each store call takes a millisecond.
func (s *stage) timeHold() time.Duration {
	s.wait(37 * ms)
	const fetch = "write waits for a fetch" // the stage's cache is tiny
	began, fetches := s.now, s.result.Paths[fetch]
	s.must("a seat is held", s.ask(0, "s1", hold))
	return (s.now - began).Round(ms) - time.Duration(s.result.Paths[fetch]-fetches)*ms
}

// The steps are the call beside its cues, the cued times, the append, the store, the acknowledgment and the answer.
func TestAWriteTakesSixStepsFromItsGateway(t *testing.T) {
	play(t, func(s *stage) {
		s.openSailing()
		s.timeHold() // its answer names the tellers
		for range 5 {
			if took := s.timeHold(); took != 6*ms {
				t.Errorf("a write takes %v", took)
			}
		}
		lost := s.bar(cue)
		if took := s.timeHold(); took < 7*ms || took > 16*ms {
			t.Errorf("a write whose cues are lost takes %v", took)
		}
		if len(lost.kept) != 2 {
			t.Errorf("it had %d cues", len(lost.kept))
		}
	})
}

// The leader, the gateway and perhaps a follower hide one freeze. That follower tells the time first.
func TestCuedClocksLetNoFrozenLeaderStampLate(t *testing.T) {
	const freeze = 30 * time.Second
	for name, tellers := range map[string][]group.Node{"alone": nil, "with a teller": {B}} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				s.strictTime = true
				clocks := []*clock{s.gather(0, A), s.gateways[0].host.clock}
				if tellers != nil {
					clocks = append(clocks, s.gather(0, tellers...))
				}
				frozen := []*process{s.openSailing().process, s.gateways[0].process}
				for _, n := range tellers {
					frozen = append(frozen, s.current[n].process)
				}
				s.timeHold()

				for _, p := range frozen {
					p.pause(true)
				}
				lost := s.bar(peer)
				s.wait(freeze)
				lost.drop()
				for _, c := range clocks {
					c.upset(s.now, 1, -freeze)
				}
				for _, p := range frozen {
					p.resume()
				}

				cues := s.bar(cue)
				op := s.r.operation("s1", hold)
				s.begin(op, s.gateways[0], func() {})
				s.must("the gateway sends cues", func() bool { return len(cues.kept) > 0 })
				first := cues.kept[0]
				for _, n := range tellers { // whichever the leader has named
					s.current[n].receive(letter{first.from, s.current[n].Slot.Address(), mail.Encode(first.message)})
				}
				s.wait(2 * ms)
				cues.lift()
				s.must("another seat is held", func() bool { return op.answered })
				// The oracle would excuse three wrong clocks.
				if early := genesis + op.beganAt.Milliseconds() - op.outcome.At; early > clockSlack.Milliseconds() {
					s.fail(LoggedTime, "%v is stamped %d ms before it began", op, early)
				}
			})
		})
	}
}

// A hold runs out during a hidden freeze. The next read is evaluated, and confirmed by the stored terms, before any peer has told the time.
func TestAFrozenLeaderShowsNoHoldThatHasExpired(t *testing.T) {
	const freeze = 30 * time.Second
	play(t, func(s *stage) {
		s.strictTime = true
		clocks := []*clock{s.gather(0, A), s.gateways[0].host.clock}
		frozen := []*process{s.openSailing().process, s.gateways[0].process}
		brief := hold
		brief.TTL = 10_000
		s.must("a seat is held", s.ask(0, "s1", brief))

		for _, p := range frozen {
			p.pause(true)
		}
		lost := s.bar(peer)
		s.wait(freeze)
		lost.drop()
		late := s.bar(peer)
		for i, p := range frozen {
			clocks[i].upset(s.now, 1, -freeze)
			p.resume()
		}
		read := s.ask(0, "s1", readSeats)
		s.wait(20 * ms)
		late.lift()
		s.must("the seats are read", read)
	})
}

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// Calls on a route's past ask for more than its leader's network carries. Customers of a new sailing hold seats, and release them 5 s later.
func TestAFloodOfOldCallsSparesRecentBookings(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	story := func(oldCalls int) (err error) {
		play(t, func(s *stage) {
			const bandwidth = 10e6
			s.plan.scale, s.plan.cache, s.plan.bandwidth = 1, 256<<10, bandwidth
			for _, n := range s.r.Nodes() {
				s.current[n].kill()
				s.start(n)
			}
			s.elect(A)
			past := s.sellAll(60, 50)
			s.must("a new sailing opens", s.ask(0, "new", ledger.Command{Op: ledger.Open, Capacity: 1000}))
			s.silence.lift()
			hold := hold
			hold.Details = strings.Repeat("d", ledger.MaxDetails)
			s.offer(oldCalls, s.now+8*time.Second, func() {
				b := pick(s.dice, past...)
				s.begin(s.r.operation(b.sailing, ledger.Command{Op: pick(s.dice, ledger.ReadBooking, ledger.ReadBooking, ledger.Release), Booking: b.name}), s.gateways[0], func() {})
			})
			ask := func(c ledger.Command) *operation {
				op := s.r.operation("new", c)
				s.begin(op, s.gateways[1], func() {})
				return op
			}
			var holds, releases []*operation
			s.offer(50, s.now+time.Second, func() { holds = append(holds, ask(hold)) })
			s.wait(5 * time.Second)
			recent := s.r.bookings[len(past):]
			s.offer(len(recent), s.now+time.Second, func() {
				holds = append(holds, ask(hold))
				releases = append(releases, ask(ledger.Command{Op: ledger.Release, Booking: recent[len(releases)].name}))
			})
			s.wait(3 * time.Second)
			slow := func(ops []*operation) (n int) {
				for _, op := range ops {
					if !op.answered || op.endedAt-op.beganAt > 400*ms { // a refused call comes back after 100 ms
						n++
					}
				}
				return n
			}
			if n := slow(releases); n > 0 {
				err = fmt.Errorf("%d of %d releases were refused again and again, and %d holds", n, len(releases), slow(holds))
			}
			s.await(patience, s.r.operations)
			s.r.bookings, s.r.writes, s.r.opened = nil, nil, 0 // the audit need not read it all again
		})
		return err
	}
	if err := story(100); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, "K139", "refused again and again", story(4000))
}

package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A route's past is far larger than its workers' caches, and calls on it ask for more
// than their networks carry. Its leader is killed. Holds on a new sailing need no
// fetch, and must hardly notice any of that.
func TestAColdLeaderKeepsSelling(t *testing.T) {
	for name, network := range map[string]struct {
		smallFirst bool
		claimed    float64 // how many times its true bandwidth a worker is told that it has
		oldCalls   int     // a second
		tooMany    bool    // for the worker to take on, however quick its election is
		noSpare    bool    // a follower is dead too, so each commit needs the leader's own write
	}{
		"in order":                            {false, 1, 1500, true, false},
		"in order, with no node to spare":     {false, 1, 1500, true, true},
		"small first":                         {true, 1, 1500, true, false},
		"slower than claimed":                 {false, 3, 1500, false, false},
		"slower than claimed, and overloaded": {false, 3, 3000, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, func(s *stage) {
				const bandwidth = 10e6
				s.plan.scale, s.plan.cache, s.plan.bandwidth = 1, 256<<10, bandwidth*network.claimed
				for _, n := range s.r.Nodes() {
					s.current[n].kill()
					s.start(n)
				}
				leader := s.elect(A)
				past := s.sellAll(60, 50)
				for _, k := range s.workers {
					k.network.rate, k.network.smallFirst = bandwidth, network.smallFirst
				}
				if network.noSpare {
					s.current[B].kill()
					defer s.start(B)
				}
				coldLeader(s, leader, past, network.oldCalls, network.tooMany)
			})
		})
	}
}

func coldLeader(s *stage, leader *instance, past []booking, oldCalls int, tooMany bool) {
	const newHolds = 50
	s.must("a new sailing opens", s.ask(0, "new", ledger.Command{Op: ledger.Open, Capacity: 1000}))
	s.silence.lift()
	term, end := s.r.term, s.now+4*time.Second
	oldDecided := 0
	s.offer(oldCalls, end, func() {
		b := pick(s.dice, past...)
		op := s.r.operation(b.sailing, ledger.Command{Op: pick(s.dice, ledger.ReadBooking, ledger.ReadBooking, ledger.Release), Booking: b.name})
		s.begin(op, s.gateways[0], func() { oldDecided++ })
	})
	var holds []*operation
	var waits []time.Duration
	s.offer(newHolds, end, func() {
		op := s.r.operation("new", hold)
		holds = append(holds, op)
		s.begin(op, s.gateways[1], func() { waits = append(waits, s.now-op.beganAt) })
	})

	s.wait(time.Second)
	leader.kill()
	for _, n := range s.r.Nodes() {
		s.current[n].receive(letter{s.launchers[0], s.r.Slot(n).Address(), mail.Encode(&mail.Gone{Node: A})})
	}
	s.wait(end - s.now)
	decided := oldDecided
	s.await(2*time.Second, holds)

	if len(waits) < len(holds) {
		s.t.Fatalf("only %d new holds of %d were decided", len(waits), len(holds))
	}
	slices.Sort(waits)
	median, longest := waits[len(waits)/2], waits[len(waits)-1]
	refusals := s.result.Paths["no bandwidth for a call's fetches"]
	s.t.Logf("new holds waited %v at the median and %v at most; %d old calls were decided, and %d tries refused", median, longest, decided, refusals)
	if median > 50*ms || longest > 2*time.Second || s.r.term != term+1 {
		s.t.Errorf("new holds were held up, or the route used %d terms and not one", s.r.term-term)
	}
	if decided < oldCalls || tooMany && refusals == 0 {
		s.t.Error("old calls were starved, or never refused")
	}
	s.start(A)
	s.await(patience, s.r.operations)
	s.r.bookings, s.r.writes, s.r.opened = nil, nil, 0 // the audit need not read it all again
}

// sellAll opens sailings and holds all their seats, with a kilobyte of details each.
func (s *stage) sellAll(sailings, seats int) []booking {
	for i := range sailings {
		sailing := fmt.Sprint("old", i)
		s.must(sailing+" opens", s.ask(0, sailing, ledger.Command{Op: ledger.Open, Capacity: seats}))
		for range seats {
			var details strings.Builder
			for details.Len() < ledger.MaxDetails {
				fmt.Fprintf(&details, "%016x", s.Uint64())
			}
			c := hold
			c.Details = details.String()
			s.ask(0, sailing, c)
		}
		s.await(patience, s.r.operations)
	}
	s.wait(time.Second)
	return slices.Clone(s.r.bookings)
}

// offer calls f so many times a second, until a time.
func (s *stage) offer(rate int, until time.Duration, f func()) {
	for at := time.Duration(0); s.now+at < until; at += time.Second / time.Duration(rate) {
		s.after(at, f)
	}
}

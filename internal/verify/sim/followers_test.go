package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/proto/state"
)

// followAtTheEnd begins a call that waits for what is not yet committed.
func (w *world) followAtTheEnd(r *route, gateway int, wait time.Duration) *operation {
	op := r.follow(r.latest().index+1, wait)
	w.begin(op, w.gateways[gateway], func() {})
	return op
}

func (op *operation) listed() int {
	page, _ := state.DecodePage(op.outcome.Answer)
	return len(page.Decisions)
}

// enlargeCaches replaces workers with ones that can keep the history's tail, which a
// story's are too small for.
func (s *stage) enlargeCaches(nodes ...group.Node) {
	s.plan.cache = 1 << 20
	for _, n := range nodes {
		s.current[n].kill()
		s.start(n)
	}
	s.wait(100 * ms)
}

// A learns that its last entry is committed only after B has acknowledged a later write,
// and a follower has come. A page of that entry alone would be true, and would lack B's.
func TestADeposedLeaderGivesNoShortPage(t *testing.T) {
	play(t, func(s *stage) {
		s.enlargeCaches(A)
		a := s.elect(A)
		s.must("a sailing is open", s.ask(0, "s1", open))
		s.must("it is read", s.ask(0, "s1", readSeats))
		op := s.r.follow(s.r.latest().index+1, 2*time.Second)

		acknowledgments := s.bar(to(a), raft(mail.MsgAppResp))
		s.ask(0, "s1", hold)
		s.wait(20 * ms)
		s.bar(peer, either(from(a), to(a)), not(raft(mail.MsgAppResp)))
		s.bar(s.through(0), not(either(from(a), to(a))))
		s.bar(from(a), s.reads(B, C, D, E))
		s.bar(s.through(1), to(a))
		gone := mail.Encode(&mail.Gone{Node: A}) // so that B stands before A resigns
		s.current[B].receive(letter{s.launchers[0], s.r.Slot(B).Address(), gone})
		s.elect(B)
		s.must("B acknowledges a write", s.ask(1, "s1", hold))

		s.begin(op, s.gateways[0], func() {})
		s.wait(10 * ms)
		acknowledgments.lift()
		s.wait(mail.Hold)
	})
}

func TestAFollowerCostsOneConfirmationAtMost(t *testing.T) {
	play(t, func(s *stage) {
		s.enlargeCaches(A)
		a := s.elect(A)
		s.must("a sailing is open", s.ask(0, "s1", open))
		s.must("it is read", s.ask(1, "s1", readSeats))
		s.wait(100 * ms)
		peeks, searches := 0, 0
		s.bar(func(p *packet) bool {
			if every(from(a), s.reads(E))(p) {
				peeks++
			}
			if r, ok := p.message.(*mail.Request); ok && r.Verb == mail.FindLeader {
				searches++
			}
			return false
		})

		busy := s.followAtTheEnd(s.r, 1, time.Second)
		s.wait(100 * ms)
		s.must("a seat is held", s.ask(0, "s1", hold))
		s.wait(ms)
		if busy.listed() != 1 || peeks != 0 {
			t.Errorf("as the write is acknowledged its follower has %d entries, after %d confirmations", busy.listed(), peeks)
		}

		idle := s.followAtTheEnd(s.r, 1, 10*time.Second)
		s.wait(10*time.Second + ms)
		if idle.outcome.Status != state.Decided || peeks != 1 || searches != 0 || len(s.r.leaders) != 1 {
			t.Errorf("an idle wait has %+v, after %d confirmations, %d searches and %d elections", idle.outcome, peeks, searches, len(s.r.leaders))
		}
	})
}

// The writes go through another gateway, so the follower's has to notice by itself.
func TestAFollowerOutlastsTrouble(t *testing.T) {
	troubles := map[string]func(*stage){
		"its page is lost": func(s *stage) {
			lost := s.bar(s.through(1))
			s.must("a seat is held", s.ask(0, "s1", hold))
			s.wait(10 * ms)
			lost.drop()
		},
		"the leader dies": func(s *stage) {
			s.current[A].kill()
			lost := s.bar(s.through(1))
			s.elect(B)
			s.must("a seat is held", s.ask(0, "s1", hold))
			lost.drop()
			s.start(A)
		},
	}
	for name, trouble := range troubles {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				s.enlargeCaches(A, B)
				s.elect(A)
				s.must("a sailing is open", s.ask(0, "s1", open))
				op := s.followAtTheEnd(s.r, 1, 10*time.Second)
				s.wait(time.Second)
				trouble(s)
				s.wait(mail.Hold + 2*health.Retry)
				if op.listed() != 1 {
					t.Errorf("the follower has %+v", op.outcome)
				}
			})
		})
	}
}

// followAll has every route followed, with one call after another, until stop. That returns
// how long after its acknowledgment each write was seen, in order.
func (s *service) followAll() (stop func() []time.Duration) {
	type write struct {
		route *route
		index uint64
	}
	seen, stopped := map[write]time.Duration{}, false
	var follow func(r *route, from uint64)
	follow = func(r *route, from uint64) {
		op := r.follow(from, 4*time.Second)
		s.begin(op, s.gateways[int(r.Number)%len(s.gateways)], func() {
			page, _ := state.DecodePage(op.outcome.Answer)
			for _, d := range page.Decisions {
				seen[write{r, d.Index}] = s.now
			}
			if !stopped {
				follow(r, op.nextFrom())
			}
		})
	}
	for _, r := range s.routes {
		follow(r, r.latest().index+1)
	}
	began := s.now
	return func() (delays []time.Duration) {
		stopped = true
		for _, r := range s.routes {
			for _, op := range r.writes {
				at, ok := seen[write{r, op.outcome.Index}]
				if !ok && op.beganAt >= began {
					s.t.Fatalf("no follower saw %v", op)
				}
				if ok {
					delays = append(delays, max(at-op.endedAt, 0))
				}
			}
		}
		slices.Sort(delays)
		return delays
	}
}

// Simulated processes take no time to run, so this shows only what the protocol costs.
func TestFollowersDoNotSlowWrites(t *testing.T) {
	const routes, rate, length = 10, 200, 30 * time.Second // each route has its share of the peak
	fleet{routes: routes, nodesPerWorker: 5, lifetime: 10 * time.Minute, seeds: 1}.serve(t, func(s *service) {
		alone := s.measure(rate, length)
		stop := s.followAll()
		followed := s.measure(rate, length)
		s.runFor(time.Second, nil)
		delays := stop()

		prompt, _ := slices.BinarySearch(delays, 10*ms)
		t.Logf("alone: %v\nfollowed: %v", alone, followed)
		t.Logf("follower delay: p50 %v, p99 %v, %d%% within 10 ms", delays[len(delays)/2], delays[len(delays)*99/100], 100*prompt/len(delays))
		if followed.p50 > alone.p50*110/100 || followed.elections > 0 || delays[len(delays)/2] >= 10*ms {
			t.Error("the followers have slowed the typical write, or are slow to see it")
		}
	})
}

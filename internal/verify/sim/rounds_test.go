package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// Every host sends 60 ms late, as in the seeds' fault "everything slow", so 5 s are only forty
// store calls. These stories each have one job that makes its calls one after another.
func TestRecoveryMakesFewCallsInARow(t *testing.T) {
	for name, story := range map[string]func(*service){
		"a page of the history, from small tables": func(s *service) {
			s.plan.scale = 16384
			s.replaceWorkers()
			s.book(60, 1024)
			s.runFor(recovery, nil)
			s.slowDown(lagging, s.hosts...)
			s.killWorkers()
			op := &operation{route: s.r, Request: mail.Request{Verb: mail.History, From: 1, Limit: 50}}
			s.begin(op, s.gateways[0], func() {})
			if !s.runFor(recovery, func() bool { return op.answered }) {
				s.fail(Liveness, "%v has no answer after %v", op, recovery)
			}
		},
		"a log of many incarnations, in short pages": func(s *service) {
			for range 20 {
				s.replaceWorkers()
			}
			s.plan.pageBytes = 1
			s.slowDown(lagging, s.hosts...)
			s.killWorkers()
			s.call(hold, recovery)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet{routes: 1, nodesPerWorker: 1, lifetime: 10 * time.Minute, seeds: 5}.serve(t, story)
		})
	}
}

// A suspect that has lost nothing need copy no snapshot, nor list its tables for that.
func TestARejoinThatHasLostNothingIsQuick(t *testing.T) {
	err := fleet{routes: 1, nodesPerWorker: 1, lifetime: 10 * time.Minute, seeds: 5}.play(t, func(s *service) {
		s.plan.scale = 1024
		for range 20 { // the tables have many makers
			s.replaceWorkers()
			s.book(3, 40)
		}
		s.replaceWorkers()
		s.plan.pageBytes = 1
		s.slowDown(lagging, s.hosts...)
		_, followers := s.roles()
		for _, m := range followers[:3] {
			s.reboot(m.shard)
		}
		for _, m := range slices.Clone(followers[:3]) {
			s.workerOf(m).kill()
		}
		s.call(hold, recovery)
	})
	if err != nil {
		t.Error(err)
	}
}

// The majority needs a new worker that is behind. It must list its tables, and copy a snapshot.
func TestAFollowerThatMustCopyIsQuick(t *testing.T) {
	t.Parallel()
	err := fleet{routes: 1, nodesPerWorker: 1, lifetime: 10 * time.Minute, seeds: 5}.play(t, func(s *service) {
		s.plan.scale = 1024
		for range 40 { // the tables have many makers
			s.replaceWorkers()
			s.book(3, 40)
		}
		_, followers := s.roles()
		for _, m := range followers[:2] {
			m.shard.down = s.now + time.Hour
		}
		s.book(80, 40)
		s.plan.pageBytes = 1
		s.slowDown(lagging, s.hosts...)
		for i, m := range followers[:2] {
			m.shard.down, followers[2+i].shard.down = 0, s.now+time.Minute
			s.workerOf(m).kill()
		}
		s.call(hold, recovery)
	})
	if err != nil {
		t.Error(err)
	}
}

// Every worker ends in a burst of calls, and five seconds are only 25 store calls. The successors must load their logs
// in short pages, elect, and replay the burst from tiny tables.
func TestARecoveryFromABurstIsQuickOnASlowStore(t *testing.T) {
	t.Parallel()
	err := fleet{routes: 1, nodesPerWorker: 1, lifetime: 10 * time.Minute, seeds: 5}.play(t, func(s *service) {
		s.plan.scale = 16384
		s.replaceWorkers()
		offer := func(calls int, every time.Duration) {
			for range calls {
				s.begin(s.invent(s.r), s.gateways[0], func() {})
				s.runFor(every, nil)
			}
		}
		offer(200, 50*ms)
		s.plan.pageBytes = 1
		s.slowDown(slowness{lag: 100 * ms}, s.hosts...)
		offer(300, 5*ms)
		s.killWorkers()
		s.call(hold, recovery)
	})
	knownissue.Expect(t, "L5", "has no answer after 5s", err)
}

// book holds seats, one after another, each with so many bytes of details.
func (s *service) book(holds, details int) {
	for range holds {
		s.call(ledger.Command{Op: ledger.Hold, Count: 1, Customer: "c", TTL: 1000, Details: strings.Repeat("x", details)}, recovery)
	}
}

// replaceWorkers kills every worker, and gives their successors time to settle.
func (s *service) replaceWorkers() {
	s.killWorkers()
	s.call(hold, recovery)
	s.runFor(2*time.Second, nil)
}

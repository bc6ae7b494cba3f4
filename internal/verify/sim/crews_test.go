package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

var twoCrews = fleet{routes: 4, nodesPerWorker: 2, lifetime: time.Hour, seeds: 5, moves: true}

// undisturbed returns a check that some routes have had no election since, and that no worker has been started.
func (s *service) undisturbed(routes ...*route) (check func()) {
	started, terms := s.started, map[*route]uint64{}
	for _, r := range routes {
		terms[r] = r.term
	}
	return func() {
		s.t.Helper()
		if i := slices.IndexFunc(routes, func(r *route) bool { return r.term != terms[r] }); i >= 0 || s.started != started {
			s.t.Errorf("%d workers were started, and the first route with an election is number %d", s.started-started, i+1)
		}
	}
}

func TestNewRoutesDisturbNoOthers(t *testing.T) {
	fleet{routes: 5, nodesPerWorker: 100, lifetime: time.Hour, seeds: 5, moves: true}.serve(t, func(s *service) {
		defer s.undisturbed(s.routes...)()
		for range 10 {
			s.addRoute(5)
			s.relist()
			s.call(hold, 200*ms)
			s.runFor(s.upto(300*ms), nil)
		}
		for _, s.r = range s.routes[5:] {
			s.r.opened++
			s.call(open, 3*time.Second)
		}
	})
}

func TestRoutesChangeCrewsUnderLoad(t *testing.T) {
	twoCrews.serve(t, func(s *service) {
		defer s.undisturbed(s.routes[1:]...)()
		first := s.r.Group
		for _, crew := range []group.Crew{2, 1, 2} {
			s.moveRoute(s.r, crew)
			s.keepCalling(hold, 2500*ms, 3*time.Second)
		}
		// A caller that has yet to hear of the moves leads no group client astray.
		now := s.r.Group
		s.r.Group = first
		s.call(hold, 300*ms)
		s.r.Group = now
	})
}

// The old crew cannot find out that it is fenced. Its leader has a caller that is behind too.
func TestARoutesOldCrewSellsNoSeat(t *testing.T) {
	twoCrews.serve(t, func(s *service) {
		was := s.r.Group
		for _, k := range s.workers {
			if k.Slot.Crew == was.Crew {
				s.impose(unfenceable(k))
			}
		}
		s.r.Crew, s.r.Moves = 9, 1
		s.relist()
		s.keepCalling(hold, recovery, 2*time.Second)

		now := s.r.Group
		s.r.Group = was
		write, read := s.r.operation("s1", hold), s.r.operation("s1", readSeats)
		s.begin(write, s.gateways[1], func() {})
		s.begin(read, s.gateways[1], func() {})
		if s.runFor(600*ms, nil); write.answered || read.answered { // later the keeper passes them on to the new crew
			t.Errorf("the old crew answers: a write %v, a read %v", write.answered, read.answered)
		}
		s.r.Group = now
		s.moved(s.r, now.Crew, now.Moves)
	})
}

// An offer comes again long after the route has left, when its worker has been replaced by one that never had it.
func TestALateOfferEvictsNobody(t *testing.T) {
	twoCrews.serve(t, func(s *service) {
		s.moveRoute(s.r, 2)
		s.keepCalling(hold, recovery, 3*time.Second)
		late := invocation.Assignment{Group: s.r.Group, Incarnation: s.r.member(A).owner.Incarnation}
		s.moveRoute(s.r, 1)
		s.keepCalling(hold, recovery, 3*time.Second)
		slot := group.Slot{Crew: 2, Node: A}
		inSlot := func(k *instance) bool { return k.Slot == slot }
		s.workers[slices.IndexFunc(s.workers, inSlot)].kill()
		s.runFor(3*time.Second, nil)

		defer s.undisturbed(s.routes...)()
		k, owner := s.workers[slices.IndexFunc(s.workers, inSlot)], s.r.member(A).owner
		k.receive(letter{s.keepers[0], slot.Address(), mail.Encode(&mail.TakeOn{Worker: k.name, Assignments: []invocation.Assignment{late}})})
		if s.keepCalling(hold, time.Second, 2*time.Second); s.r.member(A).owner != owner {
			t.Error("the node has been claimed again")
		}
	})
}

// Its shard may come back empty, and the worker then leaves a saved tail of its log.
func TestANodeIsNotGivenUpWhileItsShardIsSilent(t *testing.T) {
	twoCrews.serve(t, func(s *service) {
		s.call(hold, recovery)
		m := s.r.member(s.r.leader.Slot.Node%5 + 1)
		k := s.workerOf(m)
		s.stopShards(m)
		k.receive(letter{s.keepers[0], k.Slot.Address(), mail.Encode(&mail.GiveUp{Moves: map[group.ID]uint32{s.r.ID: 1}})})
		started := s.started
		if s.runFor(2*time.Second, nil); s.started != started {
			t.Error("the node has left, though its shard may come back without what it knows")
		}
	})
}

// A tenth of the usual bandwidth, and of the longest logs that such a worker may have to read.
func TestALargeCrewIsSoonBackFromTheLossOfItsMajority(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	fleet{routes: 667, nodesPerWorker: 667, lifetime: time.Hour, seeds: 1, moves: true, bandwidth: 7.5e6}.serve(t, func(s *service) {
		everywhere := func(c ledger.Command, limit time.Duration) (waits []time.Duration) {
			var ops []*operation
			for _, r := range s.routes {
				ops = append(ops, r.operation("s1", c))
				s.begin(ops[len(ops)-1], s.gateways[0], func() {})
			}
			s.await(limit, ops)
			for _, op := range ops {
				waits = append(waits, (op.endedAt - op.beganAt).Round(ms))
			}
			return slices.Sorted(slices.Values(waits))
		}
		long := hold
		long.Details = strings.Repeat("x", 1000)
		for range 6 {
			everywhere(long, recovery)
		}
		for _, n := range s.Perm(5)[:3] {
			s.workerOf(s.r.members[n]).kill()
		}
		waits := everywhere(hold, 2*time.Second)
		t.Logf("half of the routes waited %v, and the last %v", waits[len(waits)/2], waits[len(waits)-1])
	})
}

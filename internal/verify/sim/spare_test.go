package sim

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"
)

// Bug L60. Three records have a booking. Two of their shards die and come back empty, and the third goes back unseen.
// Meanwhile the launchers are full, and the one worker that is left to remember the booking has no shard.
func TestNoWorkerThatAloneKnowsOfAWriteMakesRoom(t *testing.T) {
	fleet{routes: 1, nodesPerWorker: 1, lifetime: time.Hour, seeds: 5}.serve(t, func(s *service) {
		leader, others := s.roles()
		lose := func(of ...*member) {
			for _, k := range slices.Clone(s.workers) {
				if slices.Contains(of, s.r.member(k.Slot.Node)) {
					k.kill()
				}
			}
			s.mostWorkers = len(s.workers)
		}
		failOver := func(m *member, disk *version) {
			m.shard.restore(disk)
			s.reboot(m.shard)
			m.shard.down, m.lost = 0, true
			m.rereadHead()
		}
		lose(others[2:]...)
		old := others[1].shard.current
		s.call(hold, recovery)

		s.stopShards(leader, others[0])
		lose(others[:2]...)
		failOver(others[1], old)
		s.begin(s.r.operation("s1", hold), s.gateways[0], func() {})
		s.runFor(3*recovery, nil)

		failOver(leader, nil)
		failOver(others[0], nil)
		s.mostWorkers = 0
		s.call(hold, recovery)
	})
}

// Bug L31. A crew has two routes, and the dead shard a different node of each. The right three workers would do,
// but the keeper started the first three before it knew of the shard.
func TestCrewsOfTwoRoutesFitBesideADeadShard(t *testing.T) {
	var err error
	fleet{routes: 8, nodesPerWorker: 2, lifetime: time.Hour, seeds: 1}.serve(t, func(s *service) {
		s.mostWorkers, s.shards[0].down = 12, forever
		s.killWorkers()
		var calls []*operation
		for _, r := range s.routes {
			calls = append(calls, r.operation("s1", hold))
			s.begin(calls[len(calls)-1], s.gateways[0], func() {})
		}
		s.runFor(recovery, nil)
		if calls = slices.DeleteFunc(calls, func(op *operation) bool { return op.answered }); len(calls) > 0 {
			err = fmt.Errorf("%d routes are down", len(calls))
		}
		s.mostWorkers = 0
	})
	if err != nil {
		t.Error(err)
	}
}

// loseWorkers kills a route's workers on the shards of some members, and takes their places away.
func (s *service) loseWorkers(r *route, on ...*member) {
	for _, k := range slices.Clone(s.workers) {
		isLost := func(m *member) bool { return m.shard == r.member(k.Slot.Node).shard }
		if k.Slot.Crew == r.Crew && slices.ContainsFunc(on, isLost) {
			k.kill()
		}
	}
	s.mostWorkers = len(s.workers)
}

// comeBackWith restarts a shard on an older disk, or on an empty one.
func (s *service) comeBackWith(sh *shard, disk *version) {
	sh.restore(disk)
	s.reboot(sh)
	sh.down = 0
	for _, r := range s.groups() {
		for _, m := range r.members {
			if m.shard == sh {
				m.lost = true
				m.rereadHead()
			}
		}
	}
}

// Bug A120. It is L60's story, beside another route that lacks one place. The shard of the worker
// that remembers comes back at any moment of the keeper's round, so also just before places are shared out.
func TestNoWorkerMakesRoomBeforeItsSavedTailIsStored(t *testing.T) {
	t.Parallel()
	for wait := time.Duration(0); wait < 3*time.Second; wait += 300 * ms {
		err := fleet{routes: 2, nodesPerWorker: 1, lifetime: time.Hour, seeds: 2}.play(t, func(s *service) {
			leader, others := s.roles()
			s.loseWorkers(s.r, others[2:]...)
			old := others[1].shard.current
			s.call(hold, recovery)

			s.stopShards(leader, others[0])
			s.loseWorkers(s.r, others[:2]...)
			s.loseWorkers(s.routes[1], leader, others[0], others[1])
			s.comeBackWith(others[1].shard, old)
			for _, r := range s.routes {
				s.begin(r.operation("s1", hold), s.gateways[0], func() {})
			}
			s.runFor(2*recovery+wait, nil)

			s.comeBackWith(leader.shard, nil)
			s.runFor(recovery, nil)
			s.comeBackWith(others[0].shard, nil)
			s.mostWorkers = 0
			s.call(hold, recovery)
		})
		if err != nil {
			t.Errorf("after %v: %v", wait, err)
		}
	}
}

// Bug A120. In that story the shard of the worker that remembers stays up. The keeper sends the worker away
// if it has only read its record. The story is then played again, and the shard comes back empty from a restart just before that moment.
func TestNoWorkerMakesRoomJustAfterItsShardHasRestarted(t *testing.T) {
	if err := loseShardAsWorkerLeaves(t, 0, false); err != nil {
		t.Error(err)
	}
}

// The same, but the shard dies then, and is back only after the worker's last call has failed.
func TestNoWorkerMakesRoomJustAfterItsShardHasDied(t *testing.T) {
	t.Parallel()
	if err := loseShardAsWorkerLeaves(t, recovery, false); err != nil {
		t.Error(err)
	}
}

// Bug A120. The shard is lost once it has confirmed the worker's last write. Only the old disk's step shows the loss then.
func TestAShardIsLostJustAfterItsWorkerHasMadeRoom(t *testing.T) {
	t.Parallel()
	if err := loseShardAsWorkerLeaves(t, 0, true); err != nil {
		t.Error(err)
	}
}

// Bug A120. The answer to that write may be long on its way. No moment around it is left out.
func TestAShardIsLostAtAnyMomentWhileItsWorkerMakesRoom(t *testing.T) {
	t.Parallel()
	f := fleet{routes: 2, nodesPerWorker: 1, lifetime: time.Hour, seeds: 1}
	var end time.Duration
	f.serve(t, func(s *service) {
		besideARouteThatLacksAPlace(s, true, true, func(remembers *instance, _ func(time.Duration)) {
			if !s.runFor(4*recovery, func() bool { return remembers.dead }) {
				t.Fatal("the worker keeps its place")
			}
			end = s.now
		})
	})
	for _, down := range []time.Duration{0, recovery} {
		for before := time.Duration(0); before <= 120*ms; before += 10 * ms {
			err := f.play(t, func(s *service) {
				besideARouteThatLacksAPlace(s, true, true, func(_ *instance, loseShard func(time.Duration)) {
					s.runFor(end-before-s.now, nil)
					loseShard(down)
				})
			})
			if err != nil {
				t.Errorf("%v before the end, and down for %v: %v", before, down, err)
			}
		}
	}
}

// Bug A120. The worker that remembers has had a part in the booking. Its shard is lost as soon as it has left, or after a long wait for that.
func TestNoMemberMakesRoomWhileTooFewRecordsHoldItsWrites(t *testing.T) {
	t.Parallel()
	fleet{routes: 2, nodesPerWorker: 1, lifetime: time.Hour, seeds: 5}.serve(t, func(s *service) {
		besideARouteThatLacksAPlace(s, false, false, func(remembers *instance, loseShard func(time.Duration)) {
			s.runFor(4*recovery, func() bool { return remembers.dead })
			s.runFor(ms, nil)
			loseShard(0)
		})
	})
}

// loseShardAsWorkerLeaves loses the shard, and keeps it down for a while. That is just after its worker has ended if the old disk
// is judged. Otherwise it is just before the last write lands with which the worker leaves, or without one just before it is told to.
func loseShardAsWorkerLeaves(t *testing.T, down time.Duration, judged bool) error {
	var moment time.Duration
	story := func(s *service) {
		besideARouteThatLacksAPlace(s, true, judged, func(remembers *instance, loseShard func(time.Duration)) {
			if moment != 0 {
				s.runFor(moment-s.now, nil)
				loseShard(down)
				return
			}
			trace := s.traceOf(func() { s.runFor(4*recovery, func() bool { return remembers.dead }) })
			if !remembers.dead {
				t.Fatal("the worker keeps its place")
			}
			if moment = s.now + ms; !judged {
				steps := regexp.MustCompile(`(?m)^ *(\S+) `+remembers.name+` +(writes |.*HandoverRequest)`).FindAllStringSubmatch(trace, -1)
				last, _ := time.ParseDuration(steps[len(steps)-1][1] + "s")
				moment = last - 2*time.Microsecond
			}
		})
	}
	f := fleet{routes: 2, nodesPerWorker: 1, lifetime: time.Hour, seeds: 1}
	f.serve(t, story)
	return f.play(t, story)
}

// besideARouteThatLacksAPlace leaves a booking on one disk and with one worker, whose place another route wants.
// That is the leader, or if it is replaced a successor that has read the record, and cannot rejoin.
// If the disk that goes back is judged, the route must stop until a whole one returns.
func besideARouteThatLacksAPlace(s *service, replaced, judged bool, then func(remembers *instance, loseShard func(down time.Duration))) {
	leader, others := s.roles()
	remembers := s.r.leader
	s.loseWorkers(s.r, others[2:]...)
	old := others[1].shard.current
	s.call(hold, recovery)

	s.stopShards(others[0])
	s.loseWorkers(s.r, others[:2]...)
	if replaced {
		remembers = s.restartAlone(remembers)
	}
	s.loseWorkers(s.routes[1], leader, others[0], others[1])
	s.comeBackWith(others[1].shard, old)
	if judged {
		s.judge(others[1].shard)
	}
	for _, r := range s.routes {
		s.begin(r.operation("s1", hold), s.gateways[0], func() {})
	}
	then(remembers, func(down time.Duration) {
		if down > 0 {
			s.stopShards(leader)
			s.runFor(down, nil)
		}
		s.comeBackWith(leader.shard, nil)
		s.runFor(recovery, nil)
	})
	whole := others[0].shard.current
	s.comeBackWith(others[0].shard, nil)
	if s.mostWorkers = 0; judged {
		s.runFor(2*recovery, nil)
		s.comeBackWith(others[0].shard, whole)
	}
	s.call(hold, 2*recovery)
}

// restartAlone restarts a worker and its shard, and returns the successor. The crew's other workers die as they start.
func (s *service) restartAlone(old *instance) (successor *instance) {
	old.kill()
	s.reboot(s.r.member(old.Slot.Node).shard)
	cull := func() bool {
		for _, k := range slices.Clone(s.workers) {
			if k.Slot == old.Slot {
				successor = k
			} else if k.Slot.Crew == old.Slot.Crew {
				k.kill()
			}
		}
		return false
	}
	s.mostWorkers = 0
	s.runFor(recovery, cull)
	s.mostWorkers = len(s.workers)
	s.runFor(time.Second, cull)
	return successor
}

// Each of ten routes loses three workers amid its bookings, and there is no other place. No disk has failed, so none need stay.
func TestMembersMakeRoomAfterAPlainLossOfWorkers(t *testing.T) {
	t.Parallel()
	fleet{routes: 10, nodesPerWorker: 1, lifetime: time.Hour, seeds: 3}.serve(t, func(s *service) {
		s.holdOnAll()
		s.runFor(5*ms, nil)
		for _, k := range slices.Clone(s.workers) {
			if k.Slot.Node > 2 {
				k.kill()
			}
		}
		s.mostWorkers = len(s.workers)
		s.holdOnAll()
		s.runFor(4*recovery, nil)
		if served := s.countServing(); served < 6 {
			t.Errorf("%d routes serve, and there is room for six", served)
		}
		s.mostWorkers = 0
	})
}

// Bug A430. Four crews have two workers each, and there is no other place. Two could serve with the places of the others.
// Unless a crew's routes have their shards in the same order, each of its workers has some record on the dead shard.
func TestCrewsMakeRoomBesideADeadShard(t *testing.T) {
	t.Parallel()
	play := func(sameOrder bool) (err error) {
		fleet{routes: 20, nodesPerWorker: 5, lifetime: time.Hour, seeds: 1, moves: sameOrder}.serve(t, func(s *service) {
			for _, k := range slices.Clone(s.workers) {
				if k.Slot.Node <= 3 {
					k.kill()
				}
			}
			s.mostWorkers, s.shards[0].down = len(s.workers), forever
			s.holdOnAll()
			s.runFor(4*recovery, nil)
			if served := s.countServing(); served < 10 {
				err = fmt.Errorf("only %d routes serve, and there is room for ten", served)
			}
			s.mostWorkers = 0
		})
		return err
	}
	if err := play(true); err != nil {
		t.Error(err)
	}
	if err := play(false); err != nil {
		t.Error(err)
	}
}

func (s *service) holdOnAll() (calls []*operation) {
	for _, r := range s.routes {
		calls = append(calls, r.operation("s1", hold))
		s.begin(calls[len(calls)-1], s.gateways[0], func() {})
	}
	return calls
}

func (s *service) countServing() int {
	calls := s.holdOnAll()
	s.runFor(recovery, nil)
	return len(slices.DeleteFunc(calls, func(op *operation) bool { return !op.answered }))
}

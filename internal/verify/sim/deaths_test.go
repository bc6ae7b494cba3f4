package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
)

// The gateway has no call waiting at the dead worker, and so no reason to search.
func TestAGatewayIsToldOfNewLeadersBeforeItCallsThem(t *testing.T) {
	fleet{routes: 20, nodesPerWorker: 20, lifetime: time.Hour, seeds: 5}.serve(t, func(s *service) {
		s.plan.storeDelay = delay.Latency{P50: 5 * ms, P99: 10 * ms}
		for range 3 { // followers remember a gateway's first search until the next election
			for _, s.r = range s.routes {
				s.call(hold, recovery)
			}
			s.r.leader.kill()
			s.runFor(100*ms, nil) // its successor is not there yet to redirect the call
			s.call(hold, 50*ms)
			s.runFor(3*time.Second, nil)
		}
	})
}

func TestALeaderWaitsForTheSuccessorsOfItsMajority(t *testing.T) {
	fleet{routes: 20, nodesPerWorker: 20, lifetime: time.Hour, seeds: 5}.serve(t, func(s *service) {
		s.runFor(3*time.Second, nil)
		leader, killed := s.r.leader, 0
		terms := map[*route]uint64{}
		for _, r := range s.routes {
			if r.leader == leader {
				terms[r] = r.term
			}
		}
		s.plan.coldStart = 700 * ms // so most have a tick meanwhile
		for _, m := range s.r.members {
			if w := s.workerOf(m); w != leader && killed < 3 {
				w.kill()
				killed++
			}
		}
		s.runFor(2*time.Second, nil)
		for r, term := range terms {
			s.r = r
			if s.call(hold, time.Second); r.term != term {
				s.t.Errorf("%s has had an election", r.Name)
			}
		}
	})
}

// Each follower's probe ends at a moment of its own. The first to stand must not have to ask again.
func TestAPausedLeaderIsFollowedAfterOneCampaign(t *testing.T) {
	fleet{routes: 1, nodesPerWorker: 1, lifetime: time.Hour, seeds: 20}.serve(t, func(s *service) {
		s.plan.storeDelay = delay.Latency{P50: 5 * ms, P99: 10 * ms}
		s.book(40, 0) // the gateway learns how long answers take
		s.runFor(3*time.Second, nil)
		leader, followers := s.roles()
		s.workerOf(leader).pause(false)
		for _, m := range followers[1:] { // these hear the gateway's search a little later
			w := s.workerOf(m)
			s.after(95*ms, func() { w.pause(false) })
			s.after(115*ms, w.resume)
		}
		s.call(hold, 480*ms)
	})
}

func TestOneLateCallFindsAllOfAPausedWorkersRoutesLeaders(t *testing.T) {
	fleet{routes: 20, nodesPerWorker: 20, lifetime: time.Hour, seeds: 5}.serve(t, func(s *service) {
		s.plan.storeDelay = delay.Latency{P50: 5 * ms, P99: 10 * ms}
		s.holdEverywhere(recovery)
		s.book(40, 0) // the gateway learns how long answers take
		s.runFor(3*time.Second, nil)
		s.r.leader.pause(false)
		s.call(hold, 500*ms)
		s.runFor(150*ms, nil)
		s.holdEverywhere(50 * ms)
	})
}

func TestTheSurvivorsOfAMajorityReplayBeforeItsSuccessorsCome(t *testing.T) {
	fleet{routes: 1, nodesPerWorker: 1, lifetime: time.Hour, seeds: 5}.serve(t, func(s *service) {
		s.book(21, 100)
		s.runFor(2*time.Second, nil)
		leader, followers := s.roles()
		s.plan.coldStart = time.Second
		for _, m := range []*member{leader, followers[0], followers[1]} {
			s.workerOf(m).kill()
		}
		before := s.result.Paths["replay waits for another turn"]
		if s.runFor(400*ms, nil); s.result.Paths["replay waits for another turn"] == before {
			s.t.Error("no survivor has begun its replay")
		}
		s.call(hold, recovery)
	})
}

// Bug QM3. It would replay every route's log on its one core, and then lead them all.
func TestALoneSurvivorLeavesRoutesToTheSuccessors(t *testing.T) {
	const routes, seeds = 20, 8
	led := 0
	fleet{routes: routes, nodesPerWorker: routes, lifetime: time.Hour, seeds: seeds}.serve(t, func(s *service) {
		s.holdEverywhere(recovery)
		workers := slices.Clone(s.workers)
		for _, w := range workers[1:] {
			w.kill()
		}
		s.holdEverywhere(recovery)
		for _, r := range s.routes {
			if r.leader == workers[0] {
				led++
			}
		}
	})
	if 4*led > 3*routes*seeds {
		t.Errorf("the survivors lead %d routes of %d", led, routes*seeds)
	}
}

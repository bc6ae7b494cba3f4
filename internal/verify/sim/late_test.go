package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// Each story in this file stages what a fresh seed met when it missed the five seconds, or a case near that. See journal/decisions/soak.md.

// oneRoute plays each of them, until a seed is late.
var oneRoute = fleet{routes: 1, nodesPerWorker: 1, lifetime: 10 * time.Minute, seeds: 5}

// The leader has lost its mail with two followers and the gateway, and a third follower's shard is dead. So it
// can commit nothing, but those who hear it will elect nobody else. Tables and pages are of their real size.
func TestALeaderThatCannotCommitIsReplacedInTimeOnASlowNetwork(t *testing.T) {
	t.Parallel()
	many := oneRoute
	many.seeds = 50 // in a few, the old leader stands again together with its heir
	err := many.play(t, func(s *service) {
		s.book(30, 40)
		leader, followers := s.roles()
		s.severMail(s.machineOf(leader), s.machineOf(followers[0]), s.machineOf(followers[1]), s.gateways[0].host)
		s.stopShards(followers[2])
		s.slowDown(slowness{lag: 100 * ms}, s.hosts...)
		s.call(hold, recovery)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// The same wait, in a bare majority: the leader has lost its mail with one of the two followers that can
// store, and that one's shard. The other hears the leader, and so votes for nobody else.
func TestALeaderOfABareMajorityIsReplacedInTimeOnASlowNetwork(t *testing.T) {
	t.Parallel()
	err := oneRoute.play(t, func(s *service) {
		leader, followers := s.roles()
		s.stopShards(followers[:2]...)
		s.call(hold, recovery)
		s.slowDown(slowness{lag: 100 * ms}, s.hosts...)
		s.runFor(3*time.Second, nil)
		s.severMail(s.machineOf(leader), s.machineOf(followers[2]))
		s.unlink(leader, followers[2])
		s.call(hold, recovery)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// No gateway has mail with any worker's machine. The keeper hears everybody, and nothing is slow.
func TestARouteWhoseWorkersOnlyTheKeeperHearsIsAnswered(t *testing.T) {
	t.Parallel()
	err := oneRoute.play(t, func(s *service) {
		for _, m := range s.r.members {
			for _, g := range s.gateways {
				s.severMail(s.machineOf(m), g.host)
			}
		}
		s.call(hold, recovery)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// The keeper follows a change of leader, and the calls after the first do not wait to find it.
func TestTheKeeperGoesOnRelayingForAGatewayThatReachesNoWorker(t *testing.T) {
	t.Parallel()
	err := oneRoute.play(t, func(s *service) {
		for _, h := range s.hosts {
			if h.name != "keeper1" && h != s.gateways[0].host {
				s.severMail(h, s.gateways[0].host)
			}
		}
		s.call(hold, recovery)
		s.keepCalling(hold, 500*ms, 5*time.Second)
		leader, _ := s.roles()
		s.stopShards(leader)
		s.keepCalling(hold, recovery, 10*time.Second)
		s.keepCalling(hold, 500*ms, 5*time.Second)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// The route's keeper has lost the workers too, as one on the gateway's machine would. It still hears
// another keeper, which reaches everybody, and which must take over.
func TestARouteIsAnsweredIfOnlyAnotherKeeperHearsItsWorkers(t *testing.T) {
	t.Parallel()
	err := oneRoute.play(t, func(s *service) {
		s.keepers = append(s.keepers, nil)
		s.startKeeper(1, s.newHost("keeper2"))
		s.runFor(5*time.Second, nil)
		keeper := s.listeners[s.r.Crew.Keeper().Name][0]
		for _, l := range s.launchers {
			s.severMail(l.host, s.gateways[0].host, keeper.host)
		}
		s.call(hold, recovery)
	})
	if err != nil {
		t.Error(err)
	}
}

// Four shards restart, so most records must rejoin, just as the machine of one of their workers loses all its mail.
func TestARejoinBesideAnUnheardWorkerIsQuickOnASlowNetwork(t *testing.T) {
	t.Parallel()
	err := oneRoute.play(t, func(s *service) {
		s.book(30, 40)
		leader, followers := s.roles()
		h := s.machineOf(followers[0])
		for _, m := range []*member{leader, followers[0], followers[1], followers[2]} {
			s.reboot(m.shard)
			m.shard.down = 0
		}
		s.mailCuts = append(s.mailCuts, &cut{h.place, ^h.place}, &cut{^h.place, h.place})
		s.slowDown(slowness{lag: 100 * ms}, s.hosts...)
		s.call(hold, recovery)
	})
	knownissue.Expect(t, "A131", "has no answer after 5s", err)
}

// The leader's shard begins to restart again and again, just as the network slows.
func TestALeaderWhoseShardKeepsRestartingIsReplacedInTimeOnASlowNetwork(t *testing.T) {
	t.Parallel()
	f := oneRoute
	f.seeds = 40 // only some are late
	err := f.play(t, func(s *service) {
		s.book(30, 40)
		leader, _ := s.roles()
		ill := &illness{}
		s.crashLoop(ill, leader.shard)
		s.slowDown(slowness{lag: 100 * ms}, s.hosts...)
		s.call(hold, recovery)
		ill.over = true
	})
	if err != nil {
		t.Fatal(err)
	}
}

// Bug L71. The followers take entries but can copy no snapshot, so the next leader must replay them all. The store is quick.
// Only the successors have tiny tables, which keeps the test cheap.
func TestAFollowerWhoseCopiesLaggedLeadsInTime(t *testing.T) {
	t.Parallel()
	err := oneRoute.play(t, func(s *service) {
		leader, followers := s.roles()
		s.keepers[0].pause(false) // or it would move them
		for _, m := range followers {
			s.unlink(m, leader)
		}
		s.plan.details = 8 << 10
		s.sendCalls(500, 15*ms)

		s.heal()
		s.stopShards(leader)
		s.plan.scale, s.plan.pageBytes = 16384, 1
		s.killWorkers()
		s.call(hold, recovery)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// Bug L72. Nothing is slow.
func TestACrewIsMovedInTimeFromAMachineThatHearsNoSuccessor(t *testing.T) {
	t.Parallel()
	err := oneRoute.play(t, func(s *service) {
		s.strandCrew()
		s.call(hold, recovery)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestACrewIsMovedInTimeFromThatMachineOnASlowNetwork(t *testing.T) {
	t.Parallel()
	err := oneRoute.play(t, func(s *service) {
		s.strandCrew()
		s.slowDown(lagging, s.hosts...)
		s.call(hold, recovery)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// strandCrew gathers the workers on one machine, which then loses three shards, and its mail with all but
// the keeper. So no successor is heard by the worker that it is to relieve.
func (s *service) strandCrew() {
	sick := s.launchers[0]
	s.gatherOn(sick)
	leader, followers := s.roles()
	s.unlink(leader, followers[:3]...)
	s.severMail(sick.host, s.gateways[0].host)
	for _, l := range s.launchers[1:] {
		s.severMail(sick.host, l.host)
	}
}

// The successors are heard, but the network is slow, and the leader's shard restarts as the moves end.
func TestACrewIsMovedInTimeAcrossARestartOfAShard(t *testing.T) {
	t.Parallel()
	if err := moveAcrossARestart(t, func(*service) time.Duration { return 3 * time.Second }); err != nil {
		t.Error(err)
	}
}

// It restarts at any moment of them. One seed in six is late.
func TestACrewIsMovedInTimeWheneverAShardRestarts(t *testing.T) {
	t.Parallel()
	err := moveAcrossARestart(t, func(s *service) time.Duration { return s.span(500*ms, 3500*ms) })
	knownissue.Expect(t, "L72", "has no answer after 5s", err)
}

func moveAcrossARestart(t *testing.T, after func(*service) time.Duration) error {
	many := oneRoute
	many.seeds = 200
	return many.play(t, func(s *service) {
		sick := s.launchers[0]
		s.gatherOn(sick)
		leader, followers := s.roles()
		s.unlink(leader, followers[:3]...)
		s.severMail(sick.host, s.gateways[0].host)
		s.slowDown(lagging, s.hosts...)
		s.after(after(s), func() { s.reboot(leader.shard) })
		s.call(hold, recovery)
	})
}

// cutLeaderInABurst cuts the leader's machine off in a burst of calls, and slows every host. Its successor replays them from tiny tables, in whole pages.
func (s *service) cutLeaderInABurst(lag time.Duration) {
	s.plan.scale, s.plan.details = 16384, 1024
	s.replaceWorkers()
	s.sendCalls(100, 30*ms)
	s.sendCalls(300, 2*ms)
	leader, _ := s.roles()
	h := s.machineOf(leader)
	s.cuts = append(s.cuts, &cut{h.place, ^h.place}, &cut{^h.place, h.place})
	s.slowDown(slowness{lag: lag}, s.hosts...)
}

func TestAReplayIsQuickOnASlowStoreWithWholePages(t *testing.T) {
	t.Parallel()
	many := oneRoute
	many.seeds = 40 // under half are late
	err := many.play(t, func(s *service) {
		s.cutLeaderInABurst(130 * ms)
		s.call(hold, recovery)
	})
	knownissue.Expect(t, "L5", "has no answer after 5s", err)
}

// With this lag, L5 shows in about one seed of forty. It must not grow back.
func TestAReplayIsSeldomLateOnALessSlowStore(t *testing.T) {
	t.Parallel()
	many, late := oneRoute, 0
	many.seeds = 40
	many.serve(t, func(s *service) {
		if s.cutLeaderInABurst(100 * ms); s.call(hold, 2*recovery) > recovery {
			late++
		}
	})
	if late > 4 {
		t.Errorf("%d recoveries of %d are late", late, many.seeds)
	}
}

// A page of the history is still being fetched from tiny tables when its leader is killed. The next begins again.
func TestAPageOfTheHistoryOutlastsItsLeaderOnASlowStore(t *testing.T) {
	t.Parallel()
	err := oneRoute.play(t, func(s *service) {
		s.plan.scale, s.plan.details = 16384, 1024
		s.replaceWorkers()
		s.sendCalls(80, 30*ms)
		s.replaceWorkers()
		s.plan.pageBytes = 1
		s.slowDown(slowness{lag: 100 * ms}, s.hosts...)
		op := &operation{route: s.r, Request: mail.Request{Verb: mail.History, From: 16, Limit: 50}}
		answered := func() bool { return op.answered }
		s.begin(op, s.gateways[0], func() {})
		s.runFor(2*time.Second, answered)
		s.r.leader.kill()
		if !s.runFor(op.beganAt+recovery-s.now, answered) {
			s.fail(Liveness, "%v has no answer after %v", op, recovery)
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// sendCalls begins calls at a steady pace, and waits for none.
func (s *service) sendCalls(calls int, every time.Duration) {
	for range calls {
		s.begin(s.invent(s.r), s.gateways[0], func() {})
		s.runFor(every, nil)
	}
}

// severMail loses all mail between a host and some others.
func (s *service) severMail(h *host, others ...*host) {
	for _, o := range others {
		s.mailCuts = append(s.mailCuts, &cut{h.place, o.place}, &cut{o.place, h.place})
	}
}

// gatherOn replaces every worker with one on a launcher, and gives them time to settle.
func (s *service) gatherOn(launcher *process) {
	for _, k := range slices.Clone(s.workers) {
		o := k.Orders
		o.Invocation, o.Handover, o.Assignments = "after"+k.name, false, slices.Clone(o.Assignments)
		for i, a := range o.Assignments {
			o.Assignments[i].Incarnation = s.memberOf(a, k).partition().fence.Incarnation + 1
		}
		s.startWorker(launcher, o)
	}
	s.runFor(3*time.Second, nil)
}

package sim

import "testing"

// Bug L42. In a route of three, the leader's shard is dead and another worker's machine is cut off. The keeper
// that should replace that worker reaches no launcher, and every host sends 60 ms late.
// Each fault was found only once the one before had been.
func TestARouteOutlastsFaultsThatAreFoundInTurn(t *testing.T) {
	for seed := uint64(0); seed < 20; seed++ {
		s := withThreeKeepers(t, seed, 3)
		s.runFor(s.upto(recovery), nil)
		leader, followers := s.roles()
		s.stopShards(leader)
		gone := s.machineOf(followers[0]).place
		s.cuts = append(s.cuts, &cut{gone, ^gone}, &cut{^gone, gone})
		for _, l := range s.launchers {
			s.launchCuts = append(s.launchCuts, &cut{s.keeper().host.place, l.host.place})
		}
		s.slowDown(lagging, s.hosts...)
		took := s.call(hold, 3*recovery)
		if f := s.finish().Failure; f != nil {
			t.Fatalf("seed %d: %s", seed, verdict(f))
		}
		if took > recovery {
			t.Fatalf("seed %d: a hold has no answer after 5s", seed)
		}
	}
}

// Bug L43. The worker of a route of one node loses its link to its shard, just as its keeper stops getting mail.
// The keeper that takes over had not watched that shard for as long as the link had been silent.
func TestADeadLinkIsSoonFoundAfterATakeover(t *testing.T) {
	for seed := uint64(0); seed < 20; seed++ {
		s := withThreeKeepers(t, seed, 5, 1)
		s.runFor(recovery+s.upto(recovery), nil)
		only, keeper := s.r.members[0], s.keeper().host.place
		s.unlink(only, only)
		s.mailCuts = append(s.mailCuts, &cut{^places(0), keeper})
		took := s.call(hold, 3*recovery)
		if f := s.finish().Failure; f != nil {
			t.Fatalf("seed %d: %s", seed, verdict(f))
		}
		if took > recovery {
			t.Fatalf("seed %d: a hold has no answer after 5s", seed)
		}
	}
}

// Bug L43. The same, but the keeper has lost the launchers. It found that out only when it tried to move the worker.
func TestADeadLinkIsSoonFoundByAKeeperThatCovers(t *testing.T) {
	for seed := range uint64(20) {
		s := withThreeKeepers(t, seed, 5, 1)
		s.runFor(recovery+s.upto(recovery), nil)
		only := s.r.members[0]
		s.unlink(only, only)
		s.launchCuts = append(s.launchCuts, &cut{s.keeper().host.place, ^places(0)})
		s.call(hold, recovery)
		if f := s.finish().Failure; f != nil {
			t.Fatalf("seed %d: %s", seed, verdict(f))
		}
	}
}

// Bug L43. The link dies first, so the next keeper must watch the shard for the whole three seconds. They
// may end just after one of the worker's regular reports.
func TestADeadLinkIsBlamedAsSoonAsItsShardHasBeenWatched(t *testing.T) {
	for seed := range uint64(20) {
		s := withThreeKeepers(t, seed, 5, 1)
		s.runFor(recovery+s.upto(recovery), nil)
		only, keeper := s.r.members[0], s.keeper()
		s.unlink(only, only)
		s.begin(s.r.operation("s1", hold), s.gateways[0], func() {})
		s.runFor(s.upto(1500*ms), nil)
		keeper.ended = nil
		keeper.kill()
		s.call(hold, recovery)
		if f := s.finish().Failure; f != nil {
			t.Fatalf("seed %d: %s", seed, verdict(f))
		}
	}
}

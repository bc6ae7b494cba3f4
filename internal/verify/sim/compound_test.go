package sim

import (
	"errors"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// In a route of three, the leader's shard is dead and another worker's machine is cut off. The keeper
// that should replace that worker reaches no launcher, and every host sends 60 ms late.
// Each fault is found only once the one before has been.
func TestARouteOutlastsFaultsThatAreFoundInTurn(t *testing.T) {
	var err error
	for seed := uint64(0); seed < 20 && err == nil; seed++ {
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
			err = errors.New("a hold has no answer after 5s")
		}
	}
	knownissue.Expect(t, "L42", "has no answer after 5s", err)
}

// The worker of a route of one node loses its link to its shard, just as its keeper stops getting mail.
// The keeper that takes over has not watched that shard for as long as the link has been silent.
func TestADeadLinkIsSoonFoundAfterATakeover(t *testing.T) {
	var err error
	for seed := uint64(0); seed < 20 && err == nil; seed++ {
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
			err = errors.New("a hold has no answer after 5s")
		}
	}
	knownissue.Expect(t, "L43", "has no answer after 5s", err)
}

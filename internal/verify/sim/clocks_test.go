package sim

import (
	"errors"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/vouch"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

const year = 365 * 24 * time.Hour

// gather restarts some nodes' workers on one machine, whose clock is so far ahead.
func (s *stage) gather(ahead time.Duration, nodes ...group.Node) *clock {
	c := s.launchers[nodes[0]].host.clock
	if ahead != 0 {
		c.upset(s.now, 1, ahead)
	}
	for _, n := range nodes {
		s.current[n].kill()
		s.launchers[n].host.clock = c
		s.start(n)
	}
	s.wait(100 * ms)
	return c
}

// A majority of the nodes have one wrong clock, and answer their leader sooner than the rest.
func threeNodesShareAWrongClock(s *stage) {
	s.strictTime = true
	s.putShardsOn(s.gather(year, A, B, C))
	far := s.bar(peer, from(s.current[D], s.current[E]))
	s.elect(A)
	opened := s.ask(0, "s1", open)
	s.wait(100 * ms)
	far.lift()
	s.must("a sailing opens", opened)
}

// Two nodes and their machine's gateway are three clocks that agree, and only one that does not is heard.
func twoNodesAndAGatewayShareAWrongClock(s *stage) {
	s.strictTime = true
	s.gateways[0].host.clock = s.gather(year, A, B)
	s.putShardsOn(s.gatewayClock())
	s.bar(peer, from(s.current[D], s.current[E]))
	s.elect(A)
	s.try(s.ask(0, "s1", open))
}

// Two machines are wrong alike, and the gateway on one of them is not a third.
func twoWrongMachinesAndAGatewayOnOne(s *stage) {
	s.strictTime, s.plan.machines = true, len(s.launchers)
	s.gateways[0].host.clock = s.gather(year, A)
	s.gateways[0].kill() // its successor names that machine
	s.gather(year, B)
	s.bar(peer, from(s.current[E]))
	s.elect(A)
	s.try(s.ask(0, "s1", open))
}

// A majority of the nodes are on two machines that are wrong alike, and answer sooner than the rest.
func threeNodesOnTwoWrongMachines(s *stage) {
	s.strictTime = true
	s.putShardsOn(s.gather(year, A, B), s.gather(year, C))
	far := s.bar(peer, from(s.current[D], s.current[E]))
	s.elect(A)
	s.ask(0, "s1", open)
	s.wait(100 * ms)
	far.lift()
}

// Every node is on one machine, whose clock is wrong for as long as its launcher may need to find out.
func theOnlyClockLeaps(s *stage) {
	s.strictTime = true
	c := s.gather(0, A, B, C, D, E)
	s.putShardsOn(c)
	s.openSailing()
	c.upset(s.now, 1, year)
	s.ask(0, "s1", hold)
	s.wait(2 * time.Second)
	c.setRight()
}

// The same with two machines, whose clocks leap together.
func theOnlyTwoClocksLeap(s *stage) {
	s.strictTime = true
	clocks := []*clock{s.gather(0, A, B, C), s.gather(0, D, E)}
	s.putShardsOn(clocks...)
	s.openSailing()
	for _, c := range clocks {
		c.upset(s.now, 1, year)
	}
	s.ask(0, "s1", hold)
	s.wait(2 * time.Second)
	for _, c := range clocks {
		c.setRight()
	}
}

// TestSeeds excuses a route that has heard only wrong machines. Those of its seeds that may upset
// a clock run again here, where nothing is excused while most of a route's nodes have right clocks.
func TestSeedsWithAClockForEachNode(t *testing.T) {
	opt := options()
	opt.NodeClocks = true
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := uint64(1); seed <= uint64(*seeds); seed++ {
		if !slices.ContainsFunc(newPlan(newDice(seed)).strikes, func(s *strike) bool { return strings.HasPrefix(s.name, "clock") }) {
			continue
		}
		runs.Go(func() error {
			if f := Run(seed, opt).Failure; f != nil && f.Check.Safety() {
				t.Errorf("seed %d: %s", seed, verdict(f))
			}
			return nil
		})
	}
	runs.Wait()
}

// alone returns a service whose workers and gateway are all on one machine.
func alone(t *testing.T, lifetime time.Duration) (*service, *clock) {
	s := newService(t, plan{sizes: []int{5}, machines: 1, lifetime: lifetime})
	return s, s.gatewayClock()
}

func newService(t *testing.T, p plan) *service {
	s := newIdleService(t, p)
	s.openFirst()
	return s
}

// newIdleService returns a service that has yet to start a worker.
func newIdleService(t *testing.T, p plan) *service {
	p.nodesPerWorker, p.keepers, p.scale, p.retention = 1, 1, 1, time.Hour
	p.coldStart, p.storeDelay, p.mailDelay = 200*ms, delay.Latency{P50: ms, P99: 5 * ms}, ms
	w := newWorld(newDice(1), p, options())
	w.startKeeper(0, w.newHost("keeper1"))
	return &service{w, t, w.routes[0]}
}

func (s *service) openFirst() {
	s.r.opened++
	s.call(open, 2*recovery)
}

// booking makes a call, and returns the booking in its answer.
func (s *service) booking(c ledger.Command) ledger.Booking {
	s.t.Helper()
	s.call(c, recovery)
	if f := s.result.Failure; f != nil {
		s.t.Fatal(verdict(f))
	}
	o := s.r.operations[len(s.r.operations)-1].outcome
	a, err := ledger.DecodeAnswer(c, o.Index, o.At, o.Answer)
	if err != nil || a.Code != ledger.OK {
		s.t.Fatalf("%v is answered %v, %v", c.Op, a.Code, err)
	}
	return a.Booking
}

func (s *service) stateOf(b ledger.Booking) ledger.State {
	s.t.Helper()
	return s.booking(ledger.Command{Op: ledger.ReadBooking, Booking: b.Name}).State
}

// misstamp has a clock be ahead for one write.
func (s *service) misstamp(c *clock, by time.Duration) {
	c.upset(s.now, 1, by)
	s.booking(hold)
	c.setRight()
}

func TestHoldsEndAfterLoggedTimeHasBeenDraggedAhead(t *testing.T) {
	for name, tc := range map[string]struct{ ttl, early, late, lifetime time.Duration }{
		"under one leader":                  {ttl: 3 * time.Second, early: time.Second, late: time.Second, lifetime: time.Hour},
		"an idle route, whose leaders pass": {ttl: 3 * time.Minute, early: time.Second, late: time.Minute, lifetime: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			s, c := alone(t, tc.lifetime)
			s.misstamp(c, year)
			b := s.booking(ledger.Command{Op: ledger.Hold, Count: 1, Customer: "c", TTL: tc.ttl.Milliseconds()})
			s.runFor(tc.ttl-tc.early, nil)
			if got := s.stateOf(b); got != ledger.Held {
				t.Errorf("a hold for %v is %v, %v before its time", tc.ttl, got, tc.early)
			}
			s.runFor(tc.early+tc.late, nil)
			if got := s.stateOf(b); got != ledger.Expired {
				t.Errorf("a hold for %v is %v, %v after its time", tc.ttl, got, tc.late)
			}
			if f := s.finish().Failure; f != nil {
				t.Fatal(verdict(f))
			}
		})
	}
}

// No anchor helps a leader under another boot. It goes on from the last time that was logged.
func TestAnIdleRouteKeepsTimeThatRanOnAcrossAReboot(t *testing.T) {
	s, c := alone(t, time.Hour)
	s.misstamp(c, year)
	began, b := s.now, s.holdFor(3*time.Minute)
	s.runFor(2*time.Minute, nil)
	s.rebootClock(c, 0)
	s.wantAt(began+179*time.Second, b, ledger.Held)
	s.wantAt(began+205*time.Second, b, ledger.Expired) // the ten seconds between entries, before the reboot and after
	if f := s.finish().Failure; f != nil {
		t.Fatal(verdict(f))
	}
}

func TestTheClocksCatchUpWithLoggedTime(t *testing.T) {
	s, c := alone(t, time.Hour)
	s.misstamp(c, 10*time.Second)
	s.runFor(10*time.Minute, nil)
	s.booking(hold)
	if ahead := time.Duration(s.r.latest().at-genesis)*ms - s.now; ahead > clockSlack {
		t.Errorf("logged time is still %v ahead", ahead)
	}
}

// playLauncher restarts the workers on a clock, under a launcher that gives its word on it.
func (s *service) playLauncher(c *clock, verdict func() vouch.Verdict) {
	c.verdict = verdict
	for _, k := range slices.Clone(s.workers) {
		k.kill()
	}
	s.runFor(recovery, nil)
}

// One machine of a cluster has all the workers. Its launcher stalls, and its clock goes wrong and stays so.
func TestOneMachineWithAStalledLauncherExpiresNoHold(t *testing.T) {
	for name, fault := range map[string]struct {
		rate float64
		jump time.Duration
	}{"it leaps": {1, year}, "it leaps back": {1, -year}, "it drifts": {1.15, 0}} {
		t.Run(name, func(t *testing.T) {
			s, c := alone(t, time.Hour)
			stalled := forever
			s.playLauncher(c, func() vouch.Verdict {
				if s.now < stalled {
					return vouch.Verdict{Time: c.wall(s.now)}
				}
				return vouch.Verdict{Time: c.wall(s.now) - fault.jump.Milliseconds(), Age: s.now - stalled}
			})
			b := s.booking(ledger.Command{Op: ledger.Hold, Count: 1, Customer: "c", TTL: time.Minute.Milliseconds()})
			began := s.now
			for i, l := range s.launchers {
				if slices.ContainsFunc(s.workers, func(k *instance) bool { return k.launcher == l }) {
					s.launchCuts = append(s.launchCuts, &cut{^places(0), l.host.place})
				} else {
					other := &clock{name: uint32(100 + i), rate: 1} // the other machines are back, with launchers that are well
					other.verdict = func() vouch.Verdict { return vouch.Verdict{Time: other.wall(s.now)} }
					l.host.clock = other
				}
			}
			stalled = s.now
			c.upset(s.now, fault.rate, fault.jump)
			longest := s.keepCalling(ledger.Command{Op: ledger.Hold, Count: 1, Customer: "c", TTL: ledger.MinTTL}, patience, 40*time.Second)
			t.Log("the longest wait is", longest)
			if ahead := time.Duration(s.r.latest().at-genesis)*ms - s.now; ahead > clockSlack {
				t.Errorf("logged time is %v ahead", ahead)
			}
			s.runFor(began+57*time.Second-s.now, nil)
			if got := s.stateOf(b); got != ledger.Held {
				t.Errorf("a hold for a minute is %v after 57 s", got)
			}
			s.runFor(6*time.Second, nil)
			if got := s.stateOf(b); got != ledger.Expired {
				t.Errorf("a hold for a minute is %v after 63 s", got)
			}
		})
	}
}

// tie takes one node of three down, and sets another's clock back. No launcher checks it, as none does on Lambda.
func tie(t *testing.T, groupClientIsNamed, replaced bool) error {
	s := newService(t, plan{sizes: []int{3}, lifetime: time.Hour})
	if g := s.gateways[0]; groupClientIsNamed {
		g.groupClient.SetHost(g.host.clock.name)
		g.listen(g.groupClient.Address())
	}
	_, followers := s.roles()
	s.stopShards(followers[0])
	if !replaced {
		s.launchCuts = append(s.launchCuts, &cut{^places(0), ^places(0)})
	}
	for _, k := range s.workers {
		if k.node == followers[0].node {
			k.kill()
			break
		}
	}
	s.machineOf(followers[1]).clock.upset(s.now, 1, -time.Minute)
	s.runFor(recovery, nil)
	s.call(hold, patience)
	if f := s.finish().Failure; f != nil {
		return errors.New(verdict(f))
	}
	return nil
}

func TestAGatewayOnAThirdMachineEndsATieOfTwoClocks(t *testing.T) {
	if err := tie(t, true, false); err != nil {
		t.Error(err)
	}
}

// The successor has no shard, but it can tell the time.
func TestASuccessorEndsATieOfTwoClocks(t *testing.T) {
	for _, groupClientIsNamed := range []bool{false, true} {
		if err := tie(t, groupClientIsNamed, true); err != nil {
			t.Error(err)
		}
	}
}

// The group client is a library client's, which may be on either node's machine.
func TestOneWrongClockOfTheTwoThatAreLeftStopsNoWrite(t *testing.T) {
	knownissue.Expect(t, "U7", "has no answer after 30s", tie(t, false, false))
}

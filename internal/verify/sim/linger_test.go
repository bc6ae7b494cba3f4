package sim

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// A service is a world of five-node routes at the default settings, with the real
// keeper, no chance faults, and a sailing open on each.
type service struct {
	*world
	t *testing.T
	r *route // the first
}

const serviceSeeds = defaultSeeds / 200

// A fleet is the shape of a service, and how many seeds to try it with.
type fleet struct {
	routes, nodesPerWorker int
	lifetime               time.Duration
	seeds                  uint64
	machines               int     // see plan
	moves                  bool    // likewise
	bandwidth              float64 // likewise
	errands                bool    // likewise
}

// serve runs a test on services of one route.
func serve(t *testing.T, lifetime time.Duration, test func(*service)) {
	t.Helper()
	fleet{routes: 1, nodesPerWorker: 1, lifetime: lifetime, seeds: max(scaled(serviceSeeds), 3)}.serve(t, test)
}

// serve runs a test on one service for each seed. Then it heals everything, and makes
// every check that a seed does.
func (f fleet) serve(t *testing.T, test func(*service)) {
	t.Helper()
	if err := f.play(t, test); err != nil {
		t.Fatal(err)
	}
}

// play is serve, but returns the first failure.
func (f fleet) play(t *testing.T, test func(*service)) error {
	t.Helper()
	for seed := range f.seeds {
		opt := options()
		if *traced {
			opt.Trace = os.Stdout
		}
		usual := delay.Latency{P50: 10 * ms, P99: 80 * ms}
		w := newWorld(newDice(seed), plan{
			sizes: slices.Repeat([]int{5}, f.routes), nodesPerWorker: f.nodesPerWorker, keepers: 1, scale: 1,
			retention: time.Hour, lifetime: f.lifetime, coldStart: 200 * ms, storeDelay: usual, mailDelay: ms, wary: true, machines: f.machines, moves: f.moves, bandwidth: f.bandwidth, errands: f.errands,
		}, opt)
		w.startKeeper(0, w.newHost("keeper1"))
		s := &service{w, t, w.routes[0]}
		for _, r := range w.routes {
			r.opened++
			op := r.operation("s1", open)
			w.begin(op, w.gateways[0], func() {})
			w.await(2*recovery, []*operation{op})
		}
		w.runFor(2*time.Second+w.upto(time.Second), nil)

		test(s)

		w.plan.storeDelay = usual
		w.recover()
		w.readBack()
		if f := w.finish().Failure; f != nil {
			return fmt.Errorf("seed %d: %s", seed, verdict(f))
		}
	}
	return nil
}

// call demands an answer in time, and returns how long it took.
func (s *service) call(c ledger.Command, limit time.Duration) time.Duration {
	op := s.r.operation("s1", c)
	s.begin(op, s.gateways[0], func() {})
	if !s.runFor(limit, func() bool { return op.answered }) {
		s.fail(Liveness, "%v has no answer after %v", op, limit)
	}
	return s.now - op.beganAt
}

// keepCalling makes one call after another for a time, and returns the longest wait.
func (s *service) keepCalling(c ledger.Command, limit, length time.Duration) (longest time.Duration) {
	for end := s.now + length; s.now < end && s.result.Failure == nil; s.runFor(500*ms, nil) {
		longest = max(longest, s.call(c, limit))
	}
	return longest
}

// roles returns the leader's node, and the others.
func (s *service) roles() (leader *member, followers []*member) {
	leader = s.r.member(s.r.leader.Slot.Node)
	return leader, slices.DeleteFunc(slices.Clone(s.r.members), func(m *member) bool { return m == leader })
}

func (s *service) cutBothWays(a, b *host) {
	s.cuts = append(s.cuts, &cut{a.place, b.place}, &cut{b.place, a.place})
}

// unlink cuts the machine of a node's worker from the shards of some nodes.
func (s *service) unlink(worker *member, from ...*member) {
	for _, m := range from {
		s.cutBothWays(s.machineOf(worker), m.shard.host)
	}
}

func (s *service) stopShards(of ...*member) {
	for _, m := range of {
		m.shard.down = forever
	}
}

func TestFaultsThatStay(t *testing.T) {
	for name, strike := range map[string]func(s *service, leader *member, followers []*member){
		"leader's shard and another are dead": func(s *service, leader *member, followers []*member) {
			s.stopShards(leader, followers[0])
		},
		"leader cannot reach three peers' shards": func(s *service, leader *member, followers []*member) {
			s.unlink(leader, followers[:3]...)
		},
		"the same, with no keeper to move it": func(s *service, leader *member, followers []*member) {
			s.keepers[0].pause(false)
			s.unlink(leader, followers[:3]...)
		},
		"two shards are dead, and a follower cannot reach its own": func(s *service, _ *member, followers []*member) {
			s.stopShards(followers[:2]...)
			s.unlink(followers[2], followers[2])
		},
		"two shards are dead, and the leader cannot reach its own": func(s *service, leader *member, followers []*member) {
			s.stopShards(followers[:2]...)
			s.unlink(leader, leader)
		},
		"three shards restart, and a follower cannot reach its own": func(s *service, _ *member, followers []*member) {
			s.unlink(followers[0], followers[0])
			for _, m := range followers[1:] {
				s.reboot(m.shard)
			}
		},
		"leader reaches two followers, and the shard of one is dead": func(s *service, leader *member, followers []*member) {
			s.stopShards(followers[0])
			for _, m := range followers[2:] {
				s.cutBothWays(s.machineOf(leader), s.machineOf(m))
			}
		},
		"a shard is dead, and the leader hears none of its peers": func(s *service, leader *member, followers []*member) {
			s.stopShards(followers[0])
			for _, m := range followers {
				s.mailCuts = append(s.mailCuts, &cut{s.machineOf(m).place, s.machineOf(leader).place})
			}
		},
		"an idle leader hears two followers, and only one hears it": func(s *service, leader *member, followers []*member) {
			s.stopShards(followers[3])
			s.runFor(recovery, nil)
			s.cutBothWays(s.machineOf(leader), s.machineOf(followers[3]))
			s.cutBothWays(s.machineOf(leader), s.machineOf(followers[2]))
			s.cuts = append(s.cuts, &cut{s.machineOf(leader).place, s.machineOf(followers[1]).place})
			s.runFor(recovery, nil) // until it no longer knows the time
		},
		"the gateway reaches neither the leader nor two followers": func(s *service, leader *member, followers []*member) {
			for _, m := range []*member{leader, followers[0], followers[1]} {
				s.cutBothWays(s.gateways[0].host, s.machineOf(m))
			}
		},
		"two shards are dead, and a machine has a launcher but no mail": func(s *service, _ *member, followers []*member) {
			s.stopShards(followers[:2]...)
			h := s.machineOf(followers[2]).place
			s.mailCuts = append(s.mailCuts, &cut{h, ^h}, &cut{^h, h})
		},
	} {
		for kind, c := range map[string]ledger.Command{"writes": hold, "reads": readSeats} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				var longest time.Duration
				serve(t, 10*time.Minute, func(s *service) {
					leader, followers := s.roles()
					strike(s, leader, followers)
					longest = max(longest, s.keepCalling(c, recovery, 2*recovery))
				})
				t.Logf("the longest wait was %v", longest.Round(ms))
			})
		}
	}
}

// No other machine would do better, and a shard has hundreds of workers.
func TestNoWorkerIsMovedForItsShardsFault(t *testing.T) {
	for name, strike := range map[string]func(*service, *shard, time.Duration){
		"dead": func(s *service, sick *shard, d time.Duration) { sick.down = s.now + d },
		"hung": func(s *service, sick *shard, d time.Duration) { sick.hung = s.now + d },
		"full": func(s *service, sick *shard, d time.Duration) { sick.full = s.now + d },
		"cut off": func(s *service, sick *shard, d time.Duration) {
			s.cuts = append(s.cuts, &cut{^sick.host.place, sick.host.place})
			s.after(d, func() { s.cuts = nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			serve(t, 10*time.Minute, func(s *service) {
				started, d := s.started, s.span(500*ms, 10*time.Second)
				strike(s, pick(s.dice, s.shards...), d)
				s.keepCalling(hold, recovery, d+recovery)
				if s.started > started {
					t.Errorf("%d workers were started for a fault of %v", s.started-started, d)
				}
			})
		})
	}
}

// slowStores answer every call, or nearly, within the store's timeout.
var slowStores = []delay.Latency{
	{P50: 100 * ms, P99: 150 * ms}, {P50: 200 * ms, P99: 300 * ms}, {P50: 300 * ms, P99: 1400 * ms},
	{P50: 400 * ms, P99: 600 * ms}, {P50: 800 * ms, P99: 1200 * ms}, {P50: 1300 * ms, P99: 1450 * ms},
}

func TestASlowStoreStillElects(t *testing.T) {
	for _, store := range slowStores {
		for name, warning := range map[string]time.Duration{"at once": 0, "later": 10 * time.Second} {
			t.Run(store.String()+"/leader dies "+name, func(t *testing.T) {
				t.Parallel()
				var elections, writes []float64 // in store calls
				serve(t, 10*time.Minute, func(s *service) {
					s.plan.storeDelay = store
					s.keepCalling(hold, time.Second+3*store.P99, warning)
					term, died := s.r.term, s.now
					s.r.leader.kill()
					if !s.runFor(10*store.P50+time.Second, func() bool { return s.r.term > term }) {
						s.fail(Liveness, "no leader within ten calls and a second")
					}
					elections = append(elections, float64(s.now-died)/float64(store.P50))
					s.call(hold, 5*store.P99+time.Second)
					writes = append(writes, float64(s.now-died)/float64(store.P50))
				})
				slices.Sort(elections)
				slices.Sort(writes)
				t.Logf("calls until a leader: median %.1f, most %.1f; until a write: median %.1f, most %.1f",
					elections[len(elections)/2], slices.Max(elections), writes[len(writes)/2], slices.Max(writes))
			})
		}
	}
}

// Every worker is replaced twice, by plan, and each change of leader takes one term.
func TestASlowStoreOutlastsItsWorkers(t *testing.T) {
	const lifetime = 2 * time.Minute
	for _, store := range slowStores {
		t.Run(store.String(), func(t *testing.T) {
			t.Parallel()
			var longest time.Duration
			serve(t, lifetime, func(s *service) {
				s.plan.storeDelay = store
				term, elections := s.r.term, len(s.r.leaders)
				longest = max(longest, s.keepCalling(hold, 10*store.P50+time.Second, 2*lifetime))
				if n := s.result.Faults["worker killed at the end of its lifetime"]; n > 0 {
					t.Errorf("%d workers did not hand over in time", n)
				}
				if terms, won := int(s.r.term-term), len(s.r.leaders)-elections; terms > won {
					t.Errorf("%d elections took %d terms", won, terms)
				}
			})
			t.Logf("the longest write took %.1f calls", float64(longest)/float64(store.P50))
		})
	}
}

// Nothing is left that has measured the store, or that knows what to bid. A claim, a
// read, the rejoin and the election come one after another.
func TestASlowStoreComesBackFromAPowerCut(t *testing.T) {
	for _, store := range slowStores {
		t.Run(store.String(), func(t *testing.T) {
			t.Parallel()
			var calls []float64
			serve(t, 10*time.Minute, func(s *service) {
				s.plan.storeDelay = store
				for _, p := range slices.Clone(s.processes) {
					p.kill()
				}
				for _, sh := range s.shards {
					s.reboot(sh)
				}
				calls = append(calls, float64(s.call(hold, recovery+25*store.P50))/float64(store.P50))
			})
			slices.Sort(calls)
			t.Logf("calls until a write: median %.1f, most %.1f", calls[len(calls)/2], slices.Max(calls))
		})
	}
}

// A candidate on a fast shard must give its slow voters their time.
func TestASlowMajorityStillElects(t *testing.T) {
	serve(t, 10*time.Minute, func(s *service) {
		s.plan.storeDelay = delay.Latency{P50: 70 * ms, P99: 100 * ms}
		for _, i := range s.Perm(len(s.shards))[:3] {
			s.shards[i].slow = forever
		}
		s.keepCalling(hold, recovery, recovery)
		s.r.leader.kill()
		s.call(hold, 10*700*ms)
	})
}

// The store of a brownout is not helped by being sent everything several times.
func TestHedgesFollowASlowStore(t *testing.T) {
	serve(t, 10*time.Minute, func(s *service) {
		s.plan.storeDelay = delay.Latency{P50: 400 * ms, P99: 600 * ms}
		s.keepCalling(hold, recovery, recovery)
		stored := func() int { return len(s.shards[0].versions) }
		const holds = 20
		before := stored()
		for range holds {
			s.call(hold, recovery)
		}
		if n := stored() - before; n > 3*holds {
			t.Errorf("%d holds took %d writes on one shard", holds, n)
		}
	})
}

// A zombie shares the new leader's slot and still names the old leader, whose
// successor names the new one.
func TestAZombieStartsNoStormOfMail(t *testing.T) {
	const calls = 50
	met := false
	serve(t, 10*time.Minute, func(s *service) {
		old := s.r.leader
		zombie := s.workers[slices.IndexFunc(s.workers, func(k *instance) bool { return k.Slot.Node == old.Slot.Node%5+1 })]
		zombie.host = s.newHost("sick")
		for _, sh := range s.shards {
			s.cutBothWays(zombie.host, sh.host)
		}
		s.call(hold, recovery)
		for _, p := range slices.Concat(s.launchers, s.keepers) {
			s.cutBothWays(zombie.host, p.host)
		}
		s.runFor(recovery, nil)
		old.kill()
		s.runFor(2*time.Second, nil)
		met = met || !zombie.dead && s.r.leader.Slot == zombie.Slot

		copies := 0
		spy := s.spawn("spy", s.newHost("spy"))
		spy.deliver = func(letter []byte) {
			messages, _ := mail.Decode(letter)
			for _, m := range messages {
				if q, ok := m.(*mail.Request); ok && q.Verb == mail.Write {
					copies++
				}
			}
		}
		for _, n := range s.r.Nodes() {
			spy.listen(s.r.Slot(n).Address())
		}
		for _, sh := range s.shards {
			sh.hung = s.now + 2*time.Second
		}
		for range calls {
			s.begin(s.r.operation("s1", hold), s.gateways[0], func() {})
		}
		s.runFor(2*time.Second, nil)
		if copies > 10*calls {
			t.Errorf("%d calls were mailed %d times in 2 s", calls, copies)
		}
	})
	if !met {
		t.Error("no seed put the zombie in the leader's slot")
	}
}

// If only the keeper reaches a shard, no move helps, and each costs a start.
func TestMovesThatDoNotHelpBecomeRare(t *testing.T) {
	serve(t, 10*time.Minute, func(s *service) {
		started, sick := s.started, s.shards[0].host.place
		s.cuts = append(s.cuts, &cut{^s.keepers[0].host.place, sick})
		s.keepCalling(hold, recovery, time.Minute)
		if moves := s.started - started; moves < 2 || moves > 8 {
			t.Errorf("%d workers were started in a minute", moves)
		}
	})
}

// Reads have each leader in turn find that shard out of reach.
func TestLeadersAreNotMovedForEver(t *testing.T) {
	serve(t, 10*time.Minute, func(s *service) {
		started, sick := s.started, s.shards[0].host.place
		s.cuts = append(s.cuts, &cut{^s.keepers[0].host.place, sick})
		s.keepCalling(readSeats, recovery, time.Minute)
		if moves := s.started - started; moves > 16 {
			t.Errorf("%d workers were started in a minute", moves)
		}
	})
}

func TestMovesThatHelpDelayNoOther(t *testing.T) {
	serve(t, 10*time.Minute, func(s *service) {
		_, followers := s.roles()
		s.stopShards(followers[:2]...)
		for range 5 {
			s.unlink(followers[2], followers[2])
			s.call(hold, recovery)
		}
	})
}

// The timers that a slow store has stretched must not outlast it.
func TestFailoverIsFastAgainAfterASlowStore(t *testing.T) {
	serve(t, 10*time.Minute, func(s *service) {
		usual := s.plan.storeDelay
		s.plan.storeDelay = slowStores[len(slowStores)-1]
		s.runFor(recovery, nil)
		term := s.r.term
		s.r.leader.kill()
		s.runFor(recovery, func() bool { return s.r.members[0].head.Term > term || s.r.members[1].head.Term > term })
		for _, m := range s.r.members { // the candidate, and nobody is told
			if m.head.Term > term && m.head.Vote == m.node {
				s.mailCuts = append(s.mailCuts, &cut{s.machineOf(m).place, ^places(0)})
			}
		}
		s.plan.storeDelay = usual
		s.call(hold, 3*time.Second)
	})
}

// The first in line to stand hears no peer, and so asks for pre-votes for ever.
func TestADeafCandidateHoldsUpNobody(t *testing.T) {
	serve(t, 10*time.Minute, func(s *service) {
		deaf := s.machineOf(s.r.member(s.r.leader.Slot.Node%5 + 1))
		for _, l := range s.launchers {
			s.mailCuts = append(s.mailCuts, &cut{l.host.place, deaf.place})
		}
		s.r.leader.kill()
		s.call(hold, 1500*ms)
	})
}

// A new leader fetches its state from its own shard, one call after another.
func TestLeadershipDoesNotGoToASlowShard(t *testing.T) {
	serve(t, 10*time.Minute, func(s *service) {
		s.plan.storeDelay = delay.Latency{P50: 15 * ms, P99: 25 * ms}
		leader, followers := s.roles()
		followers[0].shard.slow, followers[1].shard.slow = forever, forever
		s.runFor(recovery, nil)
		s.stopShards(leader)
		s.keepCalling(hold, recovery, recovery)
		if heir, _ := s.roles(); heir != followers[2] && heir != followers[3] {
			t.Errorf("%v leads after %v", heir, leader)
		}
	})
}

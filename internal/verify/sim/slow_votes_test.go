package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/health"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// terms returns each route's.
func (s *service) terms() (terms []uint64) {
	for _, r := range s.routes {
		terms = append(terms, r.term)
	}
	return terms
}

// Bug BJ4. In a large cluster a vote waits for a canvass, and so takes many times as long as the calls that timers went by.
func TestVotesThatAreFarSlowerThanOtherCallsCostOneElection(t *testing.T) {
	for dead := 1; dead <= 3; dead++ {
		t.Run(fmt.Sprint(dead, " dead"), func(t *testing.T) {
			t.Parallel()
			elections, wasted := 0, 0
			fleet{routes: 20, nodesPerWorker: 20, lifetime: time.Hour, seeds: 3, moves: true}.serve(t, func(s *service) {
				s.plan.storeDelay, s.plan.canvass, s.plan.mailDelay = delay.Latency{P50: 40 * ms, P99: 120 * ms}, 500*ms, 10*ms
				before := s.terms()
				for _, m := range s.r.members[:dead] {
					s.workerOf(m).kill()
				}
				s.measure(100, 3*time.Second)
				for i, term := range s.terms() {
					if term > before[i] {
						elections, wasted = elections+1, wasted+int(term-before[i]-1)
					}
				}
				s.plan.canvass = 0
			})
			if elections == 0 || 5*wasted > elections {
				t.Errorf("%d routes have wasted %d terms", elections, wasted)
			}
		})
	}
}

// A's request for votes may not leave until its own is stored.
func TestNobodyStandsAgainstACandidateThatIsStoringItsVote(t *testing.T) {
	play(t, func(s *stage) {
		a, term := s.current[A], s.term(A)
		vote := s.bar(from(a), puts)
		s.candidates = []*instance{a}
		s.must("A stands", vote.holds)
		s.candidates = []*instance{a, s.current[B], s.current[C], s.current[D], s.current[E]}
		s.wait(health.Stall - health.Retry)
		vote.lift()
		if s.must("one leads", func() bool { return s.r.leader != nil }); s.r.leader != a || s.r.term != term+1 {
			t.Errorf("A stood in term %d, and %v has won term %d", term+1, s.r.leader, s.r.term)
		}
	})
}

func TestACandidateWhoseVotesAreLostAsksAgainInItsTerm(t *testing.T) {
	play(t, func(s *stage) {
		a := s.current[A]
		votes := s.bar(to(a), raft(mail.MsgVoteResp))
		s.stand(A)
		term := s.term(A)
		s.candidates = []*instance{a}
		s.wait(health.Call)
		votes.drop()
		if s.must("A leads", s.leads(a)); s.r.term != term {
			t.Errorf("it stood in term %d, and won term %d", term, s.r.term)
		}
	})
}

// B has been taken to A's term by a rejoin, so its vote changes neither its term nor its role.
func TestAVoterThatWasInTheTermAlreadyDoesNotStand(t *testing.T) {
	play(t, func(s *stage) {
		a, b := s.current[A], s.current[B]
		request := s.bar(from(a), raft(mail.MsgVote))
		s.bar(to(a), raft(mail.MsgVoteResp))
		s.bar(to(b), signals(mail.SignalStanding))
		s.stand(A)
		s.raise(s.term(A), B)
		request.lift()
		s.wait(10 * ms)
		s.candidates = []*instance{b}
		if s.runFor(health.Doubt, s.bar(from(b), raft(mail.MsgPreVote)).holds) {
			t.Error("B stands against the candidate that has its vote")
		}
	})
}

func TestAnAppendThatAResignationHasOvertakenHoldsUpNoElection(t *testing.T) {
	play(t, func(s *stage) {
		a, b := s.openSailing(), s.current[B]
		late := s.bar(from(a), to(b), raft(mail.MsgHeartbeat))
		s.must("A sends a heartbeat", late.holds)
		resigned := &mail.Peer{Group: s.r.ID, From: A, Signal: mail.SignalResigned, Term: s.term(A)}
		s.candidates = []*instance{b}
		stands := s.bar(from(b), raft(mail.MsgPreVote))
		b.receive(letter{a.process, s.r.Slot(B).Address(), mail.Encode(resigned)})
		s.wait(ms / 10)
		late.lift()
		s.wait(ms)
		stands.kept = nil
		if !s.runFor(health.Doubt, stands.holds) {
			t.Error("B follows A again")
		}
	})
}

// Bug BJ2. Two nodes are silent, and a follower of the bare majority dies. Its successor takes over a second.
func TestALeaderOfABareMajorityWaitsForAFollowersSuccessor(t *testing.T) {
	play(t, func(s *stage) {
		a := s.openSailing()
		s.current[D].kill()
		s.current[E].kill()
		s.wait(2 * health.Silence)
		resigns := s.bar(signals(mail.SignalResigned))
		held := s.ask(0, "s1", hold)
		s.current[C].kill()
		a.receive(letter{s.launchers[0], s.r.Slot(A).Address(), mail.Encode(&mail.Gone{Node: C})})
		s.wait(health.Silence - health.Retry/2)
		s.start(C)
		if s.runFor(health.Doubt, held); resigns.holds() {
			t.Error("the leader has resigned")
		}
		s.start(D)
		s.start(E)
	})
}

// Bug BJ2. The transferee's shard has been silent for a while, which its word that it is ready gives as that shard's latency.
func TestAHandoverToANodeWhoseShardHasDiedIsSoonGivenUp(t *testing.T) {
	play(t, func(s *stage) {
		a := s.openSailing()
		warm := s.bar(signals(mail.SignalWarm))
		bid := s.r.member(A).partition().fence.Incarnation + 1
		ask := &mail.HandoverRequest{Invocation: "successor", Upto: map[group.ID]store.Incarnation{s.r.ID: bid}}
		a.receive(letter{s.launchers[0], s.r.Slot(A).Address(), mail.Encode(ask)})
		s.must("A chooses a transferee", warm.holds)
		chosen := warm.kept[0].to
		s.bar(writes, func(p *packet) bool { return p.from == chosen })
		s.must("a seat is held", s.ask(0, "s1", hold))
		s.wait(500 * ms)
		warm.lift()
		if !s.runFor(health.Stall, func() bool { return s.r.leader != a }) {
			t.Error("the route still waits for the transferee")
		}
		s.start(A)
	})
}

// Bug BJ2. Two shards restart under a crew. Each rejoin costs its route an election, and all came at once.
func TestRejoinsStopFewOfACrewsRoutesAtATime(t *testing.T) {
	t.Parallel()
	const routes = 60
	fleet{routes: routes, nodesPerWorker: routes, lifetime: time.Hour, seeds: 1, moves: true}.serve(t, func(s *service) {
		s.plan.storeDelay = delay.Latency{P50: 40 * ms, P99: 60 * ms}
		s.reboot(s.r.members[0].shard)
		s.reboot(s.r.members[1].shard)
		s.holdOnAll()
		most, before := 0, s.terms()
		rejoined := s.runFor(2*recovery, func() bool {
			leaderless, ended := 0, 0
			for i, r := range s.routes {
				if r.members[2].head.Term > r.term {
					leaderless++
				} else if r.term > before[i] {
					ended++
				}
			}
			most = max(most, leaderless)
			return ended == routes
		})
		if !rejoined || most > routes/2 {
			t.Errorf("all have rejoined: %v; %d of %d routes were without a leader at once", rejoined, most, routes)
		}
	})
}

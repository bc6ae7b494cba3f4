package sim

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/store"
)

// The promises allow five seconds for anything, so the seeds would not notice if a
// failover took two. These stories hold each short cut to what it is for. Time is
// simulated and every store call takes 10 ms, so the bounds are exact on any machine.
func TestBound(t *testing.T) {
	for name, story := range map[string]func(*service){
		"failover after a kill":     failoverAfterAKill,
		"failover after a pause":    failoverAfterAPause,
		"failover from a hung disk": failoverFromAHungDisk,
		"handover":                  handoverGap,
		"store calls for a crowd":   storeCallsForACrowd,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			serve(t, 10*time.Minute, func(s *service) {
				s.plan.storeDelay = delay.Latency{P50: 10 * ms, P99: 10 * ms}
				s.plan.coldStart = 3 * time.Second // so that no replacement comes to the rescue
				s.keepCalling(hold, time.Second, time.Second)
				story(s)
				s.plan.coldStart = 200 * ms
			})
		})
	}
	t.Run("retirement with no heir", func(t *testing.T) { play(t, retirementWithNoHeir) })
	t.Run("retirement through a restart", func(t *testing.T) { play(t, retirementThroughARestart) })
	t.Run("mail for two zombies", func(t *testing.T) { play(t, mailForTwoZombies) })
}

// The keeper tells the followers, who elect at once: a campaign, a vote, its
// confirmation and two entries, with no wait for a test of the leader.
func failoverAfterAKill(s *service) {
	s.r.leader.kill()
	s.call(hold, 150*ms)
}

// Nobody knows that the leader has stopped. The gateway nudges the followers after
// 100 ms, and they give it 350 ms to answer. By themselves they would wait 1.5 s first.
func failoverAfterAPause(s *service) {
	s.call(hold, time.Second)
	s.r.leader.pause(false)
	s.call(hold, 650*ms)
}

// The followers commit without the leader's shard, but it could take no snapshot. So it
// hands over, at its first tick after a write has hung for a second.
func failoverFromAHungDisk(s *service) {
	s.keepers[0].pause(false) // or it would move the worker
	old := s.r.leader
	leader, _ := s.roles()
	leader.shard.hung = forever
	s.call(hold, 100*ms)
	moved := s.runFor(2500*ms, func() bool { return s.r.leader != old })
	if !moved {
		s.fail(Liveness, "%s still leads 2.5 s after its shard hung", old)
	}
}

// relief is a successor's request that a worker give up its node.
func (w *world) relief(k *instance) letter {
	g := k.Assignments[0].Group
	ask := &mail.HandoverRequest{Invocation: "successor", Upto: map[group.ID]store.Incarnation{g.ID: 1000}}
	return letter{k.launcher, k.Slot.Address(), mail.Encode(ask)}
}

// A leader that retires serves until its heir stands, so writes wait only for the
// election's three store calls and the heir's first entry. The keeper has no part in it.
func handoverGap(s *service) {
	s.keepers[0].pause(false)
	old := s.r.leader
	old.receive(s.relief(old))
	for end := s.now + time.Second; s.now < end && s.result.Failure == nil; {
		s.call(hold, 100*ms)
	}
	if !old.dead {
		s.fail(Liveness, "%s still runs a second after it was asked to hand over", old)
	}
}

// A thousand writes come in half a second. Each entry costs a store call on every node,
// so they must share: at this rate an entry goes every 8 to 10 ms.
func storeCallsForACrowd(s *service) {
	const writes, mostCalls = 1000, 400
	stored := func() (calls int) {
		for _, shard := range s.shards {
			calls += len(shard.versions)
		}
		return calls
	}
	before := stored()
	var crowd []*operation
	for range writes {
		op := s.r.operation("s1", hold)
		s.begin(op, s.gateways[0], func() {})
		crowd = append(crowd, op)
		s.runFor(ms/2, nil)
	}
	s.await(50*ms, crowd)
	if calls := stored() - before; calls > mostCalls {
		s.fail(Liveness, "%d writes took %d store calls, and may take %d", writes, calls, mostCalls)
	}
}

// No follower hears that it is to take over. The leader's worker is near its deadline
// and its successor waits, so it must leave after two seconds all the same.
func retirementWithNoHeir(s *stage) {
	a := s.openSailing()
	s.bar(from(a), func(p *packet) bool {
		m, ok := p.message.(*mail.Peer)
		return ok && m.Signal == mail.SignalWarm
	})
	a.receive(s.relief(a))
	left := s.runFor(2100*ms, func() bool { return a.dead })
	if !left {
		s.fail(Liveness, "%s still runs 2.1 s after it was asked to hand over", a)
	}
	s.start(A)
}

// The leader's shard restarts while it looks for an heir, so it claims again as a new member.
// Its successor has been told that the node is coming, and would wait for ever.
func retirementThroughARestart(s *stage) {
	a := s.openSailing()
	s.bar(from(a), func(p *packet) bool {
		m, ok := p.message.(*mail.Peer)
		return ok && m.Signal == mail.SignalWarm
	})
	a.receive(s.relief(a))
	s.wait(20 * ms)
	s.reboot(s.r.member(A).shard)
	s.ask(0, "s1", hold)
	left := s.runFor(2100*ms, func() bool { return a.dead })
	if !left {
		s.fail(Liveness, "%s still runs 2.1 s after it was asked to hand over", a)
	}
	s.start(A)
}

// B's successor acknowledges an entry that two zombies of B lack. They reject each probe
// for it. If the leader answered each rejection with a probe, the mail would double with
// every round trip.
func mailForTwoZombies(s *stage) {
	a := s.elect(A)
	var zombies []*instance
	for range 2 {
		zombies = append(zombies, s.haunt(B))
		s.start(B)
		s.wait(20 * ms)
	}
	missed := s.bar(to(zombies...), raft(mail.MsgApp))
	s.must("a sailing opens", s.ask(0, "s1", open))
	s.wait(20 * ms)
	missed.drop()

	// A further successor greets the leader, which starts to probe, and hears only the zombies.
	s.start(B)
	s.bar(to(a), raft(mail.MsgAppResp), not(from(zombies...)), func(p *packet) bool { return p.from.node == B })
	before := s.messages
	s.wait(25 * ms)
	if sent := s.messages - before; sent > 200 {
		s.fail(Liveness, "the workers have sent %d messages in 25 ms", sent)
	}
}

// Bug L61. The keeper's word reaches two followers first, and their pre-votes reach the others before it does.
func TestAPreVoteThatOvertakesTheKeepersWordIsAnswered(t *testing.T) {
	serve(t, 10*time.Minute, func(s *service) {
		s.plan.storeDelay = delay.Latency{P50: 10 * ms, P99: 10 * ms}
		s.keepCalling(hold, time.Second, time.Second)
		s.keepers[0].pause(false)
		dead := s.r.leader.Slot.Node
		s.r.leader.kill()
		for i, late := range []time.Duration{0, 0, 10 * ms, 10 * ms} { // in the order in which they stand
			k := s.workerOf(s.r.member((dead+group.Node(i))%5 + 1))
			s.after(late, func() { k.receive(letter{k.launcher, k.Slot.Address(), mail.Encode(&mail.Gone{Node: dead})}) })
		}
		s.call(hold, 150*ms)
		s.keepers[0].resume()
	})
}

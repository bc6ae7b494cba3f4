package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/base/delay"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// In each of these the wrong node leads or stands, beside a majority that would do better.

// leaveLongReplay kills every worker. Their successors have the smallest memtables, so
// the next leader must flush many times before it has replayed the log.
func (s *service) leaveLongReplay(holds int) {
	for range holds {
		s.call(hold, recovery)
	}
	s.plan.scale = 16384
	for _, k := range slices.Clone(s.workers) {
		k.kill()
	}
}

// awaitReign waits until a new leader has stored the first entry of its term.
func (s *service) awaitReign() *member {
	term := s.r.term
	stored := func() bool { return s.r.term > term && s.r.member(s.r.leader.Slot.Node).head.LastTerm == s.r.term }
	if !s.runFor(recovery, stored) {
		s.t.Fatal("no leader")
	}
	return s.r.member(s.r.leader.Slot.Node)
}

// It has nothing to log until it has flushed, so its log never stalls.
func TestALeaderWhoseDiskIsTooFullToFlushHandsOver(t *testing.T) {
	serve(t, 10*time.Minute, func(s *service) {
		s.leaveLongReplay(20)
		s.awaitReign().shard.full = forever
		s.call(hold, recovery)
	})
}

func TestALongReplayIsNotLeftToASlowShard(t *testing.T) {
	serve(t, 10*time.Minute, func(s *service) {
		s.leaveLongReplay(250)
		for _, sh := range s.shards {
			sh.slow = forever
		}
		leader := s.awaitReign()
		for _, sh := range s.shards {
			if sh != leader.shard {
				sh.slow = 0
			}
		}
		s.call(hold, recovery)
	})
}

// Each rejoin of a shard that keeps restarting raises the term, and ends the leader's fetches.
func TestABusyLeaderOnASlowShardIsNotElectedAgain(t *testing.T) {
	serve(t, 10*time.Minute, func(s *service) {
		s.plan.storeDelay = delay.Latency{P50: 15 * ms, P99: 25 * ms}
		s.leaveLongReplay(20)
		for _, sh := range s.shards {
			sh.slow = forever
		}
		s.awaitReign()
		leader, followers := s.roles()
		for _, m := range followers {
			m.shard.slow = 0
		}
		s.reboot(followers[0].shard)
		s.keepCalling(hold, recovery, 2*time.Second)
		if next, _ := s.roles(); next == leader {
			t.Errorf("%v leads again", leader)
		}
	})
}

// The leader has a majority only with a node whose shard keeps restarting. Each rejoin
// raises the term, and lends it the vote that it needs.
func TestALeaderThatGetsNowhereIsNotElectedAgain(t *testing.T) {
	serve(t, 10*time.Minute, func(s *service) {
		leader, followers := s.roles()
		for _, m := range followers[2:] {
			s.mailCuts = append(s.mailCuts, &cut{s.machineOf(m).place, s.machineOf(leader).place})
		}
		s.keepCalling(hold, recovery, 2*time.Second)
		flaky := followers[0].shard
		s.reboot(flaky)
		flaky.down = s.now + 400*ms
		s.call(hold, recovery)
		if next, _ := s.roles(); next == leader {
			t.Errorf("%v leads again", leader)
		}
	})
}

// A candidate cannot read its voters' records, and no keeper moves it. The voters have
// long been without a leader, so they wait longer between campaigns than it does.
func TestACandidateThatCannotConfirmItsVotesHoldsUpNobody(t *testing.T) {
	serve(t, 10*time.Minute, func(s *service) {
		leader, followers := s.roles()
		for _, m := range followers {
			s.mailCuts = append(s.mailCuts, &cut{s.machineOf(m).place, ^s.keepers[0].host.place})
		}
		s.runFor(2*recovery, nil)
		s.keepers[0].pause(false)
		s.r.leader.kill()
		s.startSuccessor(s.r.leader)
		blind, term := s.newHost("blind"), s.r.term
		s.workers[len(s.workers)-1].host = blind
		s.unlink(leader, followers...)
		for _, c := range s.mailCuts {
			c.to &^= blind.place
		}
		s.runFor(recovery, func() bool { return followers[0].head.Term > term })
		s.mailCuts = nil
		s.call(hold, recovery)
	})
}

// Two followers must copy the leader's snapshot before it can commit, and only the leader
// reaches its shard. A third has the whole log, and tables of its own.
func TestALeaderWhoseSnapshotNobodyCanCopyResigns(t *testing.T) {
	serve(t, 10*time.Minute, func(s *service) {
		s.leaveLongReplay(0)
		s.keepCalling(hold, recovery, 2*time.Second)
		leader, followers := s.roles()
		for _, m := range followers[:2] {
			s.mailCuts = append(s.mailCuts, &cut{s.machineOf(leader).place, s.machineOf(m).place})
		}
		s.cuts = append(s.cuts, &cut{^s.machineOf(leader).place, leader.shard.host.place})
		s.keepCalling(hold, recovery, 2*recovery)
		s.mailCuts = nil
		s.stopShards(followers[2])
		s.call(hold, recovery)
	})
}

func TestFollowersOfALeaderThatResignsDoNotTestIt(t *testing.T) {
	serve(t, 10*time.Minute, func(s *service) {
		leader, followers := s.roles()
		s.stopShards(followers[0])
		for _, m := range followers[2:] {
			s.cutBothWays(s.machineOf(leader), s.machineOf(m))
		}
		s.begin(s.r.operation("s1", hold), s.gateways[0], func() {})
		s.runFor(recovery, func() bool { return s.result.Paths["resigned for want of progress"] > 0 })
		term := s.r.term
		if !s.runFor(340*ms, func() bool { return followers[1].head.Term > term }) {
			t.Error("the follower that heard it was slow to stand or vote")
		}
	})
}

// The followers that a leader no longer reaches seem to answer, in letters that were long delayed.
func TestAnswersFromAnEarlierTermKeepNoLeader(t *testing.T) {
	serve(t, 10*time.Minute, func(s *service) {
		leader, followers := s.roles()
		old, term := s.r.leader, s.r.term-1
		s.stopShards(followers[0])
		for _, m := range followers[2:] {
			s.cutBothWays(s.machineOf(leader), s.machineOf(m))
			late := mail.Encode(&mail.Peer{Group: s.r.ID, From: m.node, Raft: &mail.Raft{
				Type: mail.MsgHeartbeatResp, From: m.node, To: leader.node, Term: term,
			}})
			for at := time.Duration(0); at < recovery; at += time.Second {
				s.after(at, func() { old.receive(letter{s.launchers[0], old.Slot.Address(), late}) })
			}
		}
		s.call(hold, recovery)
	})
}

// Bug L62. The leader's shard is ten times slower than the others, but now and then a few of its calls in a row are quick.
func TestAFewQuickCallsKeepNoReplayOnASlowShard(t *testing.T) {
	fleet{routes: 1, nodesPerWorker: 1, lifetime: 10 * time.Minute, seeds: 3}.serve(t, func(s *service) {
		s.plan.storeDelay = delay.Latency{P50: 20 * ms, P99: 20 * ms}
		s.leaveLongReplay(250)
		s.program = programOf(&costlyToLead{costly{cost: 12 * ms}, s.r})
		leader := s.awaitReign()
		op := s.r.operation("s1", hold)
		s.begin(op, s.gateways[0], func() {})
		old := s.r.leader
		for range 4 {
			leader.shard.slow = s.now + 600*ms
			s.runFor(700*ms, nil)
		}
		if s.r.leader == old {
			t.Errorf("%v still leads; the call is answered: %v", old, op.answered)
		}
	})
}

package sim

import (
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/records"
)

// The stories in this file take away more disks than a route can do without.

// unmount restarts some nodes' shards on empty disks, with new workers, and returns
// what puts the real disks back.
func (s *stage) unmount(nodes ...group.Node) (mount func()) {
	swap := func(n group.Node, disk *version) {
		m := s.r.member(n)
		s.current[n].kill()
		m.shard.restore(disk)
		s.reboot(m.shard)
		m.lost = true
		m.rereadHead()
	}
	real := map[group.Node]*version{}
	for _, n := range nodes {
		real[n] = s.r.member(n).shard.current
		swap(n, nil)
	}
	for _, n := range nodes {
		s.start(n)
	}
	s.say("STORY", "%v are unmounted", nodes)
	return func() {
		for _, n := range nodes {
			swap(n, real[n])
			s.start(n)
		}
		s.say("STORY", "%v are mounted again", nodes)
	}
}

// staysDown gives the route every chance to serve: anyone may stand, and a client asks.
func (s *stage) staysDown() {
	s.t.Helper()
	s.candidates = s.current[1:]
	defer func() { s.candidates = nil }()
	answered := s.ask(1, "s1", hold)
	s.wait(8 * time.Second)
	if answered() && s.result.Failure == nil {
		s.t.Fatal("UNSAFE: the route answers with a majority of its records gone")
	}
}

// Only A, B and C have a booking, and their disks are not mounted. The empty ones run
// for a while, and store the terms that they are asked to. Then the real ones are back.
func majorityUnmounted(s *stage) {
	s.openOnBareMajority()
	mount := s.unmount(A, B, C)
	s.wait(100 * ms)
	s.raise(50, A, B, C)
	s.staysDown()
	mount()
}

// No disk is mounted, and then they come back one by one. Three are enough.
func allUnmounted(s *stage) {
	s.openOnBareMajority()
	s.current[A].kill()
	var mounts []func()
	for _, n := range []group.Node{E, D, C, B, A} {
		mounts = append(mounts, s.unmount(n))
	}
	for _, mount := range mounts[:3] {
		s.staysDown()
		mount()
	}
}

// Of the three records that have a booking, two are empty and the third is damaged.
func twoEmptyAndOneDamaged(s *stage) {
	s.openOnBareMajority()
	s.damageHead(C)
	mount := s.unmount(A, B)
	s.must("the damaged record is given up", func() bool { return s.r.member(C).head.Abandoned() })
	s.staysDown()
	mount()
}

// A provisioner finds a new route's records empty, is told that it may create them,
// and is paused. Another creates them. The first wakes when the disks are gone.
func creationHeldUpUntilALoss(s *stage) {
	late := records.Inventory{Group: s.r.Group}
	for _, n := range s.r.Nodes() {
		r := records.Record{Node: n, Condition: records.Empty}
		r.Boot = s.r.member(n).shard.boot
		late.Records = append(late.Records, r)
	}
	s.openOnBareMajority()
	mount := s.unmount(A, B, C)
	s.withProvisioner(func(p records.Provisioner) { p.Create(late, func(error) {}) })
	for _, n := range []group.Node{A, B, C} {
		s.start(n)
	}
	s.staysDown()
	mount()
}

// loseMajority has three disks go for good, and accepts the loss. As it happens, the other
// two have everything.
func (s *stage) loseMajority() {
	s.t.Helper()
	s.openSailing()
	s.unmount(A, B, C)
	s.wait(time.Second)
	s.goesOnAfterAcceptance()
}

// The three new records are a majority, and A needs no other vote than theirs.
func acceptedLossKeepsTheLogsThatAreLeft(s *stage) {
	s.loseMajority()
	s.bar(to(s.current[D], s.current[E]), raft(mail.MsgPreVote, mail.MsgVote))
	s.elect(A)
	s.must("a seat is held", s.ask(0, "s1", hold))
}

// Bug A83. The operator is told that the route goes on from the logs of D and E. Those go too, before any worker has run.
func TestLogsThatAreLostJustAfterAnAcceptanceAreNotGivenUpInSilence(t *testing.T) {
	play(t, func(s *stage) {
		s.openSailing()
		s.unmount(A, B, C)
		s.wait(time.Second)
		for _, n := range s.r.Nodes() {
			s.current[n].kill()
		}
		s.acceptLoss(s.r)
		mount := s.unmount(D, E)
		s.staff()
		s.elect(A)
		s.must("a seat is held", s.ask(0, "s1", hold))
		mount()
		s.must("all rejoin", s.trusted(A, B, C, D, E))
	})
}

// After an accepted loss three more disks go, with a booking that only they have.
func acceptedLossExcusesNoLaterOne(s *stage) {
	s.loseMajority()

	s.bar(from(s.current[A]), to(s.current[D], s.current[E]), raft(mail.MsgApp, mail.MsgHeartbeat))
	s.elect(A)
	s.must("a seat is held", s.ask(0, "s1", hold))
	mount := s.unmount(A, B, C)
	s.staysDown()
	mount()
}

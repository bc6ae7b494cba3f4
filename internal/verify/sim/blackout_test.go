package sim

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/rejoin"
	"github.com/ferrybook/mayfly/internal/proto/group"
	witnesses "github.com/ferrybook/mayfly/internal/quorum"
)

// silent keeps everyone from reading some nodes' records.
func (s *stage) silent(nodes ...group.Node) *barrier { return s.bar(s.reads(nodes...)) }

func (s *stage) killWorkersOf(nodes ...group.Node) {
	for _, n := range nodes {
		s.current[n].kill()
	}
}

func (s *stage) restartAll(nodes ...group.Node) {
	for _, n := range nodes {
		s.current[n].kill()
		s.restart(n)
	}
}

// trustWithout trusts the disks as far as most, in place of those of some nodes.
func (s *stage) trustWithout(most witnesses.Trust, nodes ...group.Node) {
	absent := map[int]bool{}
	for _, n := range nodes {
		absent[s.r.Shard(n)] = true
	}
	s.trustDisks(absent, most, 0)
	s.wait(ms)
}

// holdWithout has a seat held that two nodes do not hear of, and returns the disks from before.
func (s *stage) holdWithout(x, y group.Node) (old map[group.Node]*version) {
	s.openSailing()
	old = s.disks(A, B, C, D, E)
	s.killWorkersOf(x, y)
	s.must("a seat is held", s.ask(0, "s1", hold))
	return old
}

// mayHold lets any node lead, and gives a booking time.
func (s *stage) mayHold() (held func() bool) {
	s.silence.drop()
	held = s.ask(0, "s1", hold)
	s.runFor(recovery, held)
	return held
}

// Only A, B and E have a booking. E dies in a power cut, and B's disk goes back unseen.
func oneDiesInAPowerCut(s *stage) {
	old := s.holdWithout(C, D)
	s.killWorkersOf(B, E)
	s.silent(E)
	s.restartAll(A, C, D)
	s.rollBack(B, old[B])
	s.trustWithout(witnesses.InPairs, E)
	s.must("another seat is held", s.mayHold())
	s.restart(E)
}

// Only A, D and E have a booking. D and E die, and A restarts.
func restartBesideTwoDead(s *stage) {
	s.holdWithout(B, C)
	s.killWorkersOf(D, E)
	s.silent(D, E)
	s.restartAll(A)
	s.start(B)
	s.start(C)
	s.trustWithout(witnesses.Alone, D, E)
	s.must("another seat is held", s.mayHold())
	s.restart(D)
	s.restart(E)
}

// The same, but A's disk has gone back, and it is trusted only as one of a pair.
func oneWitnessOfAQuorum(s *stage) {
	old := s.holdWithout(B, C)
	s.killWorkersOf(A, D, E)
	s.silent(D, E)
	s.rollBack(A, old[A])
	s.start(B)
	s.start(C)
	s.trustWithout(witnesses.InPairs, D, E)
	without := map[int]witnesses.Trust{s.r.Shard(D): witnesses.InPairs, s.r.Shard(E): witnesses.InPairs} // as other routes may need
	s.storeWarrant(s.r.Shard(A), s.warrantOf(s.r.Shard(A)).Add(witnesses.Warrant{Boot: s.r.member(A).shard.boot, Without: without}))
	s.mayHold()
	s.restart(D)
	s.restart(E)
}

// The leader and a follower are only cut off, and go on as they were. The other three restart, and go on without them.
func theAbsentWereOnlyCutOff(s *stage) {
	s.holdWithout(D, E)
	past := []*instance{s.current[A], s.current[B]}
	s.splitOff(past...)
	s.bar(from(past...), s.reads(C, D, E))
	s.bar(not(from(past...)), s.reads(A, B))
	s.restartAll(C, D, E)
	s.ask(0, "s1", hold)
	s.trustWithout(witnesses.Alone, A, B)
	s.must("three rejoin", s.trusted(C, D, E))
	s.elect(D)
	s.must("another seat is held", s.ask(1, "s1", hold))
	s.ask(0, "s1", readSeats)
	s.wait(time.Second)
}

// A full disk answers a rejoin's first read, and never stores its term.
func restartBesideAFullDisk(s *stage) {
	s.holdWithout(C, D)
	s.r.member(E).shard.full = forever
	s.restartAll(A, B, C, D)
	s.trustWithout(witnesses.InPairs, E)
	s.must("another seat is held", s.mayHold())
}

// The disks are trusted without E, which returns. A, B and E take a booking. Then the power is cut
// again, and A and B come back from snapshots that have their warrants.
func warrantOfAnEarlierBoot(s *stage) {
	s.killWorkersOf(E)
	dead := s.silent(E)
	s.restartAll(A, B, C, D)
	s.trustWithout(witnesses.InPairs, E)
	s.must("four rejoin", s.trusted(A, B, C, D))
	dead.drop()
	s.start(E)

	old := s.holdWithout(C, D)
	s.killWorkersOf(A, B, E)
	s.silent(E)
	s.restartAll(C, D)
	s.rollBack(A, old[A])
	s.rollBack(B, old[B])
	s.mayHold()
	s.restart(E)
}

// trustTwoOldDisks leaves a booking with E. The disks are trusted without one node's.
func (s *stage) trustTwoOldDisks(without group.Node) {
	s.leaveABookingWithE()
	s.trustWithout(witnesses.Alone, without)
}

// leaveABookingWithE cuts the power, and has the other two disks that hold it go back.
func (s *stage) leaveABookingWithE() {
	old := s.holdWithout(C, D)
	s.killWorkersOf(A, B, E)
	for _, m := range s.r.members {
		s.reboot(m.shard)
	}
	s.restore(s.r.member(A).shard, old[A])
	s.restore(s.r.member(B).shard, old[B])
}

// The disks are trusted without D. Before any record rejoins, D is back and E is gone.
func anotherShardFallsSilent(s *stage) {
	s.trustTwoOldDisks(D)
	s.silent(E)
	for _, n := range s.r.Nodes() {
		s.start(n)
	}
	// D is given the warrant of the others, so that only what it names is in the way.
	s.storeWarrant(s.r.Shard(D), witnesses.Warrant{Boot: s.r.member(D).shard.boot, Without: s.warrantOf(s.r.Shard(A)).Without})
	s.mayHold()
}

// The disks are trusted without E. Before any record rejoins, E is back, though it is the slowest to answer.
func theAbsentShardIsBack(s *stage) {
	s.trustTwoOldDisks(E)
	slow := s.silent(E)
	for _, n := range s.r.Nodes() {
		s.start(n)
	}
	s.wait(1400 * ms)
	slow.lift()
	s.must("another seat is held", s.mayHold())
}

// Only A, D and E have a booking. D and E die, and A's record is found damaged once its disk is trusted.
func trustedDiskHasALostRecord(s *stage) {
	s.holdWithout(B, C)
	s.killWorkersOf(A, D, E)
	s.silent(D, E)
	s.reboot(s.r.member(A).shard)
	s.trustWithout(witnesses.Alone, D, E)
	s.damageHead(A)
	s.start(B)
	s.start(C)
	s.mayHold()
	s.restart(D)
	s.restart(E)
}

// Only A, B and E have a booking. E has died, and its record is being rebuilt when the power is cut.
func powerCutInARebuild(s *stage) {
	s.holdWithout(C, D)
	s.killWorkers()
	dead := s.r.Shard(E)
	s.bar(callsTo(s.move(E)))
	s.restartAll(A, B, C, D, E)
	s.trustDisks(map[int]bool{dead: true}, witnesses.InPairs, 0)
	s.must("another seat is held", s.mayHold())
}

// Only A, B and E have a booking. A's disk is wiped, and E dies. B's record moves to a disk
// that is trusted, from one that has since restarted and gone back.
func trustedDiskInheritsAnOldLog(s *stage) {
	old := s.holdWithout(C, D)
	s.killWorkers()
	s.putBack(s.move(B), old[B])
	s.silent(E)
	s.storeWarrant(s.r.Shard(B), witnesses.Warrant{Boot: s.r.member(B).shard.boot, Without: map[int]witnesses.Trust{s.r.Shard(E): witnesses.Alone}})
	s.wipe(A)
	for _, n := range []group.Node{B, C, D} {
		s.start(n)
	}
	s.mayHold()
	s.restart(E)
}

// Only A, D and E have a booking. A's record is being moved from a healthy shard when the power is cut, and some do not come back.
func powerCutInADrain(s *stage, most witnesses.Trust, dead ...group.Node) {
	s.holdWithout(B, C)
	s.killWorkers()
	s.reboot(s.move(A).shard)
	s.silent(dead...)
	s.restartAll(A, B, C, D, E)
	s.trustWithout(most, dead...)
	s.must("another seat is held", s.mayHold())
}

// Another route's record is being rebuilt on E's shard when the power is cut, and the disks are trusted without the dead one
// that it comes from. This route has nothing there. Only A, B and E have a booking, A and B go back, and E's worker is late.
func anotherRoutesRebuildIsDoneWithout(s *stage) {
	other := s.r.Group
	other.ID, other.Name, other.Number, other.Shards = 99, "other", 99, append(slices.Clone(other.Shards[:4]), s.addShard())
	dead, r := other.Shard(E), s.newRoute(other, s.ledger())
	s.provision(r)
	s.moveAtOnce(r, E, s.r.Shard(E))

	s.leaveABookingWithE()
	s.routes = append(s.routes, r)
	s.trustDisks(map[int]bool{dead: true}, witnesses.InPairs, 0)
	s.routes = s.routes[:1]
	s.must("the disks are trusted", func() bool { return s.warrantOf(s.r.Shard(A)).Boot != 0 })
	for _, n := range []group.Node{A, B, C, D} {
		s.start(n)
	}
	s.mayHold()
	s.start(E)
}

func TestSeedsInWhichDisksAreTrusted(t *testing.T) {
	opt := options()
	opt.Blackouts = 3
	tally := Sweep(t.Context(), Range{1, max(int(scaled(defaultSeeds/20)), 12)}, runtime.GOMAXPROCS(0), opt, func(seed uint64, r Result) {
		if r.Failure != nil {
			t.Errorf("seed %d: %s", seed, verdict(r.Failure))
		}
	})
	if t.Logf("%+v", tally.Paths[rejoin.PathWarranted]); tally.Paths[rejoin.PathWarranted].Times == 0 {
		t.Error("no record has rejoined under a warrant")
	}
}

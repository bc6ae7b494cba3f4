package sim

import (
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/rejoin"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
)

// In the stories in this file a route goes on as a new group. The old one must never answer again, and must keep its records.

func TestSeedsInWhichLossesAreAcceptedByMistake(t *testing.T) {
	opt := options()
	opt.Successions = true
	tally := Sweep(t.Context(), Range{1, *seeds / 16}, runtime.GOMAXPROCS(0), opt, func(seed uint64, r Result) {
		if r.Failure != nil {
			t.Errorf("seed %d: %s", seed, verdict(r.Failure))
		}
	})
	if tally.Paths["an operator accepts a loss"].Times == 0 {
		t.Error("no loss was accepted")
	}
	for _, path := range []string{"an operator accepts a loss", "a successor's source is gone", "the registry refuses a rejoin"} {
		t.Logf("%s: %+v", path, tally.Paths[path])
	}
}

// beginSuccession ends the route's group, and sets a keeper to work whose calls meet the barriers.
func (s *stage) beginSuccession() (*succession, *process) {
	succession, keeper := s.end(s.r, s.r.Group), s.spawn("keeper", s.launchers[0].host)
	succession.keepAt(keeper)
	return succession, keeper
}

func by(p *process) match { return func(k *packet) bool { return k.from == p } }

func bids(p *packet) bool { return p.call != nil && p.call.bid != nil }

// on matches the calls to the shards of some nodes.
func (s *stage) on(nodes ...group.Node) match {
	return func(p *packet) bool {
		return p.call != nil && slices.ContainsFunc(nodes, func(n group.Node) bool { return s.r.member(n).shard == p.call.shard })
	}
}

// staffPredecessor starts workers as a keeper would that is behind with the news.
func (s *stage) staffPredecessor(nodes ...group.Node) {
	current := s.current
	for _, n := range nodes {
		s.r.predecessor.member(n).rereadHead()
		s.candidates = append(s.candidates, s.startFor(n, s.r.predecessor))
	}
	s.current = current
}

// callPredecessor gives it every chance to answer a gateway that is behind with the news: see OneHistory.
func (s *stage) callPredecessor(op *operation) {
	s.begin(op, s.gateways[0], func() {})
	s.wait(8 * time.Second)
}

// logs returns the digest of each of a group's records.
func (r *route) logs() (digests []uint64) {
	for _, m := range r.members {
		_, values := m.items()
		record, _ := wal.Assemble(m.name, values)
		digests = append(digests, record.Digest())
	}
	return digests
}

// No disk is mounted, and the loss is accepted by mistake. The disks return one at a time, each once
// the route is well again. At last an operator goes back to what they hold.
func realDisksReturnAfterAnAcceptance(s *stage) {
	s.openOnBareMajority()
	logs := s.r.logs()
	var mounts []func()
	for _, n := range s.r.Nodes() {
		mounts = append(mounts, s.unmount(n))
	}
	s.pastGivenUp = true
	s.goesOnAfterAcceptance()
	s.elect(B)
	for i, mount := range mounts {
		mount()
		s.staffPredecessor(group.Node(i + 1))
		s.must("all rejoin", s.trusted(A, B, C, D, E))
	}
	first := s.r.predecessor
	s.callPredecessor(first.operation("s1", hold))
	if !slices.Equal(first.logs(), logs) && s.result.Failure == nil {
		s.t.Fatal("UNSAFE: a real record has been overwritten")
	}
	s.killWorkers()
	s.staffPredecessor(A)
	s.must("its node says why it does not serve", func() bool { return s.trouble[A] == rejoin.NotLive })

	s.pastGivenUp = false
	s.end(s.r, first.Group).finishAtOnce()
	s.staff()
	s.elect(E)
	s.must("a seat is held", s.ask(1, "s1", hold))
}

// Nothing is lost, and every worker runs on, when the loss is accepted.
func predecessorIsAskedForAWrite(s *stage) {
	s.openSailing()
	s.end(s.r, s.r.Group).finishAtOnce()
	s.callPredecessor(s.r.predecessor.operation("s2", open))
	s.staff()
}

// The same, but no write tells the leader. Its records are on the disks that they were on, in its term.
func predecessorIsAskedForARead(s *stage) {
	s.openSailing()
	s.wait(time.Second)
	for _, n := range s.r.Nodes() {
		s.haunt(n)
	}
	s.end(s.r, s.r.Group).finishAtOnce()
	s.staff()
	s.elect(B)
	s.must("a seat is held", s.ask(1, "s1", hold))
	s.callPredecessor(s.r.predecessor.operation("s1", readSeats))
}

// D and E are closed. A, B and C save a booking before they are.
func writeIsSavedWhileTheRecordsAreClosed(s *stage) {
	s.openSailing()
	s.wait(2 * time.Second) // until all have one snapshot
	succession, keeper := s.beginSuccession()
	closing := s.bar(by(keeper), bids, s.on(A, B, C))
	s.must("the keeper closes the records", closing.holds)
	s.wait(100 * ms)
	s.must("a seat is held", s.ask(0, "s1", hold))
	closing.lift()
	s.must("the successor is live", func() bool { return succession.finished })
	s.staff()
}

// The records are closed while the catalog still lists their group. Other disks take their
// place, and rejoin. The simulator must see the harm, which is why the catalog goes first.
func TestClosingBeforeEndingLetsTwoGroupsAnswer(t *testing.T) {
	f := perform(t, func(s *stage) {
		s.openSailing()
		disks := s.disks(A, B, C, D, E)
		var choice records.Choice
		s.withProvisioner(func(p records.Provisioner) {
			p.Choose(records.Succession{Ended: s.r.Group, From: s.r.Group}, func(c records.Choice) { choice = c })
		})
		s.failOver(disks)
		s.must("all rejoin", s.trusted(A, B, C, D, E))
		s.elect(A)

		succession := s.end(s.r, s.r.Group)
		succession.choose(choice.Source)
		succession.finishAtOnce()
		s.callPredecessor(s.r.predecessor.operation("s1", readSeats))
	})
	if f == nil || f.Check != OneHistory {
		t.Errorf("the run ends with %v", f)
	}
}

// A keeper finds the successor's records empty, is told that it may create them, and is paused. Another
// creates them. The first wakes when the only disks that have a later booking are gone.
func copyHeldUpUntilALoss(s *stage) {
	s.openSailing()
	s.wait(2 * time.Second) // until all have one snapshot
	succession, keeper := s.beginSuccession()
	late := s.bar(by(keeper), loads, func(*packet) bool { return succession.next != nil })
	s.must("the keeper reads the log that it is to copy", late.holds)
	keeper.pause(false)
	late.lift()
	succession.finishAtOnce()
	s.staff()
	s.bar(to(s.current[D], s.current[E]), peer)
	s.elect(A)
	s.must("a seat is held", s.ask(0, "s1", hold))

	real := s.disks(A, B, C)
	s.killWorkers()
	s.failOver(map[group.Node]*version{A: nil, B: nil, C: nil})
	keeper.resume()
	s.wait(100 * ms)
	for _, n := range s.r.Nodes() {
		s.start(n)
	}
	s.staysDown()
	s.failOver(real)
	s.staff()
}

// Only A's disk is mounted, and its log is chosen. It is then swapped for the real disk of B, which lacks an entry.
func sourceGoesBeforeItIsCopied(s *stage) {
	s.openSailing()
	s.wait(100 * ms)
	s.current[B].kill()
	s.must("a seat is held", s.ask(0, "s1", hold))
	s.wait(100 * ms)
	s.pastGivenUp = true
	mount := s.unmount(B)
	s.unmount(C, D, E)
	succession, _ := s.beginSuccession()
	s.must("a log is chosen", func() bool { return succession.next != nil })
	first := succession.next.ID
	s.unmount(A)
	mount()
	s.must("the successor is live", func() bool { return succession.finished })
	if s.r.ID == first || succession.source.Node != B {
		s.t.Fatalf("it goes on from %+v, under its first ID: %v", succession.source, s.r.ID == first)
	}
	s.r.ruined = true
	s.staff()
}

// Bug YG1. The keeper that fills the successor's records is told that their disks have lost a value.
// A listing does so half of the time, so there are several successions.
func TestARecordThatHasLostAValueIsFilled(t *testing.T) {
	play(t, func(s *stage) {
		s.openSailing()
		for s.result.Paths["store: a node is told of a lost value"] == 0 && s.result.Failure == nil {
			if s.now > time.Minute {
				t.Fatal("the keeper is never told of a loss")
			}
			s.wait(2 * time.Second) // until all have one snapshot
			s.killWorkers()
			succession, _ := s.beginSuccession()
			s.must("a log is chosen", func() bool { return succession.next != nil })
			for _, m := range succession.next.members {
				s.spoil(m, []byte{logPrefix})
			}
			s.must("the successor is live", func() bool { return succession.finished })
			for _, m := range s.r.members {
				clear(m.damaged)
			}
			s.staff()
		}
		s.elect(B)
		s.must("a seat is held", s.ask(0, "s1", hold))
	})
}

// No one record has the whole snapshot, but each piece is whole on some. The successor's records must have all.
func eachRecordHasLostAnotherTable(s *stage) {
	s.openSailing()
	for range 20 {
		s.must("a seat is held", s.ask(0, "s1", hold))
		s.wait(100 * ms)
	}
	s.wait(2 * time.Second)
	s.killWorkers()
	keys := s.needs[s.r.member(A).head.Root]
	for i, m := range s.r.members {
		at, _ := m.partition().items.Find(keys[i*(len(keys)-1)/4])
		m.partition().items[at].Value = []byte("rot")
	}
	s.end(s.r, s.r.Group).finishAtOnce()
	for _, m := range s.r.members {
		pieces, _ := m.items()
		copied := map[string]bool{}
		for _, it := range pieces {
			copied[string(it.Key)] = slices.Equal(it.Value, s.pieces[string(it.Key)])
		}
		if s.checkRecord(m); len(copied) == 0 || slices.Contains(slices.Collect(maps.Values(copied)), false) {
			s.t.Fatalf("UNSAFE: %s has not been given good tables", m)
		}
	}
	s.staff()
}

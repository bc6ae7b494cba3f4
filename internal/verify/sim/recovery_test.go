package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/store"
)

// In the stories in this file a route stops although some disk has all its bookings. It must
// say why, and lose nothing when it goes on.

// disks returns the disks of some nodes as they are now.
func (s *stage) disks(nodes ...group.Node) map[group.Node]*version {
	disks := map[group.Node]*version{}
	for _, n := range nodes {
		disks[n] = s.backup(n)
	}
	return disks
}

// failOver restarts some shards on other disks. Their workers run on.
func (s *stage) failOver(disks map[group.Node]*version) {
	for _, n := range s.r.Nodes() {
		if disk, ok := disks[n]; ok {
			m := s.r.member(n)
			m.shard.restore(disk)
			s.reboot(m.shard)
			m.lost = true
			m.rereadHead()
		}
	}
	s.say("STORY", "%d shards fail over", len(disks))
}

// saysWhatToDo demands that a node's report sends the operator to the disks.
func (s *stage) saysWhatToDo(n group.Node) {
	s.t.Helper()
	if !strings.Contains(s.trouble[n], "bring the disks back, or see `mayfly accept-loss`") && s.result.Failure == nil {
		s.t.Fatalf("node %d says %q", n, s.trouble[n])
	}
}

func puts(p *packet) bool { return writes(p) && len(p.call.batch.Puts) > 0 }

// disksOfAnEarlierEpoch returns the disks of some nodes, and has those rejoin. No worker mends such a disk.
func (s *stage) disksOfAnEarlierEpoch(nodes ...group.Node) map[group.Node]*version {
	disks := s.disks(nodes...)
	s.failOver(disks)
	s.must("they rejoin", s.trusted(nodes...))
	return disks
}

// Only A, B and C have a booking, and their disks go back to just before it. No shard
// can tell. Their workers can.
func majorityGoesBackUnderItsWorkers(s *stage) {
	old := s.disksOfAnEarlierEpoch(A, B, C)
	s.openOnBareMajority()
	real := s.disks(A, B, C)
	s.failOver(old)
	s.staysDown()
	s.saysWhatToDo(A)
	s.failOver(real)
}

// The same, but the shards restart once more before the workers have stored what they know.
func shardsRestartAgainBeforeTheMark(s *stage) {
	old := s.disksOfAnEarlierEpoch(A, B, C)
	s.openOnBareMajority()
	s.wait(100 * ms)
	real := s.disks(A, B, C)
	s.failOverTwice(old)
	s.staysDown()
	s.failOver(real)
}

// failOverTwice is failOver, and restarts the shards again before their workers have stored anything.
func (s *stage) failOverTwice(disks map[group.Node]*version) {
	s.failOver(disks)
	var marks []*barrier
	for _, n := range []group.Node{A, B, C} {
		marks = append(marks, s.bar(from(s.current[n]), puts, func(p *packet) bool {
			return p.call.claim.Boot == s.r.member(n).shard.boot
		}))
	}
	s.must("each has read its record", func() bool {
		return !slices.ContainsFunc(marks, func(b *barrier) bool { return !b.holds() })
	})
	s.failOver(s.disks(A, B, C))
	for _, b := range marks {
		b.drop()
	}
}

// The disks are from the epoch in which the booking was made, so the workers write it again.
func majorityIsMendedFromMemory(s *stage) {
	old := s.disks(A, B, C)
	s.openOnBareMajority()
	s.wait(100 * ms)
	s.failOverTwice(old)
	s.must("all rejoin", s.trusted(A, B, C, D, E))
}

// Only A, B and C have a booking, and their disks go back to just before it. C's worker dies
// with them. Two lost records would not stop the route, and only their workers have the booking.
func twoWorkersOutliveTheirDisks(s *stage) {
	old := s.disks(A, B, C)
	s.openOnBareMajority()
	s.current[C].kill()
	s.failOver(old)
	s.start(C)
	s.must("all rejoin", s.trusted(A, B, C, D, E))
}

// misread flips a bit in some items of each record, and starts new workers. It returns what
// puts the bits back.
func (s *stage) misread(choose func(pieces, values []store.Item) []store.Item) (mend func()) {
	flip := func(m *member, key []byte) {
		i, found := m.partition().items.Find(key)
		if !found {
			s.t.Fatalf("UNSAFE: %s has deleted %s, which was only misread", m, describeKey(key))
		}
		it := &m.partition().items[i]
		it.Value = slices.Clone(it.Value)
		it.Value[len(it.Value)-1] ^= 1
	}
	for _, m := range s.r.members {
		s.current[m.node].kill()
		for _, it := range choose(m.items()) {
			if len(it.Value) > 0 {
				flip(m, it.Key)
				s.spoil(m, it.Key)
			}
		}
		s.start(m.node)
	}
	return func() {
		for _, m := range s.r.members {
			for key := range m.damaged {
				flip(m, []byte(key))
			}
			clear(m.damaged)
		}
	}
}

// goesOnAfterAcceptance has an operator accept the loss, and the route serve again.
func (s *stage) goesOnAfterAcceptance() {
	s.t.Helper()
	if !s.acceptLoss(s.r) && s.result.Failure == nil {
		s.t.Fatal("an operator is offered no loss")
	}
	s.staff()
}

// staff starts a worker for each node, and waits until all have rejoined.
func (s *stage) staff() {
	s.t.Helper()
	for _, n := range s.r.Nodes() {
		s.start(n)
	}
	s.must("all rejoin", s.trusted(A, B, C, D, E))
}

// Every node gives up its record for a value that is misread. Then the disks read as they did.
func logIsMisreadForOneStart(s *stage) {
	s.raise(1e15, A, B, C, D, E) // as an earlier acceptance leaves it, whatever the time is now
	s.openSailing()
	mend := s.misread(func(_, values []store.Item) []store.Item { return values[len(values)-1:] })
	s.staysDown()
	s.saysWhatToDo(A)
	mend()
	s.goesOnAfterAcceptance()
}

// misreadSnapshot stops the route with the tables of its snapshot, which each node reads as it comes to lead.
func (s *stage) misreadSnapshot() (mend func()) {
	s.t.Helper()
	s.openSailing()
	for s.r.member(E).head.Root.LogIndex == 0 && s.result.Failure == nil {
		s.must("a seat is held", s.ask(0, "s1", hold))
		s.wait(100 * ms)
	}
	s.wait(time.Second)
	s.bar(to(s.current[D], s.current[E]), raft(mail.MsgApp, mail.MsgHeartbeat))
	s.must("only A, B and C have a booking", s.ask(0, "s1", hold))
	mend = s.misread(func(pieces, _ []store.Item) []store.Item { return pieces })
	s.bar(to(s.current[D], s.current[E]), raft(mail.MsgApp, mail.MsgHeartbeat))
	s.staysDown()
	s.saysWhatToDo(A)
	return mend
}

func snapshotIsMisreadForOneStart(s *stage) {
	s.misreadSnapshot()()
	s.goesOnAfterAcceptance()
}

// The logs read back, but they are no use without the tables. An operator must not be offered them.
func snapshotIsGoneForGood(s *stage) {
	mend := s.misreadSnapshot()
	s.withProvisioner(func(p records.Provisioner) {
		p.Survey(s.r.Group, func(inv records.Inventory) {
			if inv.Count(records.Damaged) < s.r.Quorum() || inv.Count(records.Behind) > 0 {
				s.t.Errorf("%d records are damaged, and %d are offered as logs", inv.Count(records.Damaged), inv.Count(records.Behind))
			}
		})
	})
	mend()
	s.goesOnAfterAcceptance()
}

// A loss was once accepted by a clock that was far ahead. The leader in that term is paused, every
// disk goes, and a right clock accepts that. The leader may wake at any time.
func leaderFromBeforeAnAcceptedLoss(s *stage) {
	s.raise(1e15, A, B, C, D, E)
	s.acceptsALossAbove(s.elect(A))
}

// The same, but the leader's entries reach nobody, so no saved tail shows its term.
func leaderWithNoEntryFromBeforeAnAcceptedLoss(s *stage) {
	s.raise(1e15, A, B, C, D, E)
	s.bar(from(s.current[A]), raft(mail.MsgApp))
	s.acceptsALossAbove(s.elect(A))
}

// acceptsALossAbove cuts a leader off and loses every disk. The route must go on unmoved by that leader.
func (s *stage) acceptsALossAbove(old *instance) {
	isolation := s.bar(either(from(old), to(old)))
	s.failOver(map[group.Node]*version{A: nil, B: nil, C: nil, D: nil, E: nil})
	s.r.ruined, s.pastGivenUp = true, true
	s.wait(3 * time.Second)
	s.goesOnAfterAcceptance()
	old.pause(false)
	isolation.drop()
	s.mustNotYieldTo(old)
}

// forgetLeader pauses a leader in a term that is far ahead of the time, and has it forgotten.
func (s *stage) forgetLeader() *instance {
	s.raise(1e15, A, B, C, D, E)
	appends := s.bar(from(s.current[A]), raft(mail.MsgApp))
	old := s.elect(A)
	old.pause(false)
	appends.drop()
	s.forget(old)
	return old
}

// forget pauses A's worker. Then every disk and every other worker goes, and the loss is accepted.
func (s *stage) forget(old *instance) {
	old.pause(false)
	for _, n := range []group.Node{B, C, D, E} {
		s.current[n].kill()
	}
	s.failOver(map[group.Node]*version{A: nil, B: nil, C: nil, D: nil, E: nil})
	s.r.ruined, s.pastGivenUp = true, true
	s.wait(100 * ms)
	s.goesOnAfterAcceptance()
}

// yieldsTo saves a write, and reports whether some record gives it up for a paused leader's entries.
// That wakes when the others have new workers, and its letters are quicker than its store.
func (s *stage) yieldsTo(old *instance) bool {
	s.candidates = []*instance{s.current[B]}
	s.must("a sailing opens", s.ask(0, "s1", open))
	s.wait(100 * ms)
	saved := s.r.member(B).head

	s.bar(from(old), writes)
	for _, n := range s.r.Nodes() {
		s.current[n].kill()
		s.start(n)
	}
	s.wait(100 * ms)
	old.resume()
	s.wait(time.Second)
	return slices.ContainsFunc(s.r.members, func(m *member) bool {
		return m.head.LastTerm > saved.LastTerm && m.head.Last <= saved.Last
	})
}

// This is the story "leader from before an accepted loss", but only the paused leader outlives the disks.
func onlyAPausedLeaderKnowsTheTerm(s *stage) {
	s.mustNotYieldTo(s.forgetLeader())
	if s.term(B) > 1e15 { // a snapshot may have kept the saved write from harm
		s.t.Fatal("UNSAFE: B follows the old leader")
	}
}

// The forgotten leader is asked for a read, and its reads are quicker than its writes. Every record
// of the route is trusted and shows no later term than its own.
func forgottenLeaderIsAskedForARead(s *stage) {
	s.raise(1e15, A, B, C, D, E)
	old := s.openSailing()
	s.wait(time.Second)
	s.forget(old)
	s.readsFrom(old)
}

// readsFrom opens a second sailing, and has a gateway that is behind with the news ask a paused leader for it.
func (s *stage) readsFrom(old *instance) {
	s.candidates = []*instance{s.current[B]}
	s.must("a second sailing opens", s.ask(1, "s2", open))

	s.bar(from(old), writes)
	s.bar(s.through(0), not(either(from(old), to(old))))
	terms := s.bar(from(old), s.reads(A, B, C, D, E))
	read := s.r.predecessor.operation("s2", readSeats)
	s.begin(read, s.gateways[0], func() {})
	s.wait(5 * ms)
	old.resume()
	s.must("A reads the terms", func() bool { return len(terms.kept) >= s.r.Size() })
	terms.lift()
	s.try(func() bool { return read.answered }) // see OneHistory
}

// E misses a rightful leap of the term. No record is a suspect, so only the leader's letters tell of it.
func followerMissesALeap(s *stage) {
	s.raise(1e15, A, B, C, D)
	s.elect(A)
	s.must("a sailing opens", s.ask(0, "s1", open))
	s.must("E follows", func() bool { return s.r.member(E).head.LastTerm == s.r.term })
}

// markLost marks a node's record as its shard does when its disk is behind, and starts a new worker.
func (s *stage) markLost(n group.Node) *instance {
	m := s.r.member(n)
	s.current[n].kill()
	fence := store.Fence{Incarnation: m.partition().fence.Incarnation + 1}
	_, values := m.items()
	mark, err := wal.MarkLost(store.Claim{Partition: m.name, Incarnation: fence.Incarnation}, values[len(values)-1], 0)
	if err != nil {
		s.t.Fatal(err)
	}
	m.shard.change(m.name, fence, store.Batch{Puts: []store.Item{mark}})
	m.rereadHead()
	return s.start(n)
}

// A booking is left only on A and B, which count as lost. D rejoins, and has read them for
// the second time when C is found lost too. An operator accepts that, and then D reads C.
func acceptanceOvertakesARejoin(s *stage) {
	backup := s.backup(C)
	s.openOnBareMajority()
	s.wait(20 * ms)
	stall := func(k *instance) { s.bar(from(k), s.reads(A, B, C, D, E), not(loads)) }
	stall(s.markLost(A))
	stall(s.markLost(B))
	s.bar(from(s.rollBack(C, backup)))
	d := s.restart(D)
	s.wait(time.Second)
	s.must("A and B store D's term", func() bool { return s.term(D) > s.r.term && s.term(A) == s.term(D) && s.term(B) == s.term(D) })
	s.bar(from(d), s.reads(A, B))
	s.bar(from(s.markLost(C)))
	s.acceptLoss(s.r)
	s.try(s.r.predecessor.member(D).trusted)
	s.staff()
}

// The same, but only A has the booking, and D has searched A's record for saved tails before the acceptance. So
// it does not read that again. Its search of B's fails, and sends it back for another witness set.
func acceptanceOvertakesASearchForSavedTails(s *stage) {
	backup := s.backup(C)
	s.openOnBareMajority()
	s.wait(20 * ms)
	stall := func(k *instance) { s.bar(from(k), s.reads(A, B, C, D, E), not(loads)) }
	stall(s.markLost(A))
	s.current[B].kill()
	stall(s.wipe(B))
	s.current[C].kill()
	s.failOver(map[group.Node]*version{C: backup})
	stall(s.start(C))
	d := s.restart(D)
	search := s.bar(from(d), s.reads(B), loads)
	s.must("D has searched A", search.holds)
	search.drop()
	late := s.bar(from(d), s.reads(C))
	s.must("D reads the records again", late.holds)
	s.wait(10 * ms)
	s.bar(from(d), s.reads(A))
	s.bar(from(s.markLost(C)))
	s.acceptLoss(s.r)
	late.drop()
	s.try(s.r.predecessor.member(D).trusted)
	s.staff()
}

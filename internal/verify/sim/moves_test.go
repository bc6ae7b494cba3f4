package sim

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/invocation"
	"github.com/ferrybook/mayfly/internal/proto/mail"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

func TestStoriesOfMoves(t *testing.T) {
	for name, story := range map[string]func(*stage){
		"old record hears of the move":                func(s *stage) { oldRecordAcknowledges(s, true) },
		"old record does not hear of the move":        func(s *stage) { oldRecordAcknowledges(s, false) },
		"old record wins the rejoin's term":           func(s *stage) { oldRecordWinsTheRejoinsTerm(s, true) },
		"witnesses do not hear of the move":           func(s *stage) { oldRecordWinsTheRejoinsTerm(s, false) },
		"old record confirms a read":                  oldRecordConfirmsARead,
		"witness enters at a lower term":              witnessEntersAtALowerTerm,
		"old disks found a second group":              oldDisksFoundASecondGroup,
		"two shards die in a move":                    twoShardsDieInAMove,
		"old record is rolled back, and vouches":      oldRecordIsRolledBackAndVouches,
		"heir forgets that it has rejoined":           heirForgetsThatItHasRejoined,
		"two seeds die in a move":                     func(s *stage) { s.becomeCatalog(); twoShardsDieInAMove(s) },
		"inheritance overtakes a rejoin":              inheritanceOvertakesARejoin,
		"node moves while it stores a snapshot":       nodeMovesWhileItStoresASnapshot,
		"loss is accepted in a move":                  lossIsAcceptedInAMove,
		"a move and two rollbacks":                    aMoveAndTwoRollbacks,
		"old record's volume is mounted late":         oldRecordsVolumeIsMountedLate,
		"a move and three empty disks":                aMoveAndThreeEmptyDisks,
		"old record goes on after it is inherited":    oldRecordGoesOnAfterItIsInherited,
		"move is aimed elsewhere in a power cut":      moveIsAimedElsewhere,
		"only the old record's saved tail has a sale": onlyTheOldRecordsSavedTailHasASale,
		"catalog's witness forgets the move":          catalogsWitnessForgetsTheMove,
		"three retired seeds return from snapshots":   threeRetiredSeedsReturn,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playBothWays(t, story)
		})
	}
}

func (w *world) addShard() int {
	w.newShard()
	w.plan.spareShards++
	return len(w.shards) - 1
}

// move switches a node to a new record, and tells nobody. It returns the old one.
func (s *stage) move(n group.Node) *member {
	s.t.Helper()
	old := s.r.member(n)
	s.moveAtOnce(s.r, n, s.addShard())
	s.must("the record has moved", func() bool { return s.r.member(n) != old })
	return old
}

// moveWhole moves a node whose shard has died.
func (s *stage) moveWhole(n group.Node) *member {
	s.t.Helper()
	s.current[n].kill()
	old := s.move(n)
	s.start(n)
	s.campaign(s.current[E], s.trusted(n))
	s.must("the new record rejoins", s.trusted(n))
	return old
}

// becomeCatalog has the rest of the story played by a group that asks the registry only for want of a trusted majority.
func (s *stage) becomeCatalog() {
	s.killWorkers()
	g := s.r.Group
	g.ID, g.Name = 99, group.Catalog.Name
	s.r = s.newRoute(g, s.ledger())
	s.routes[0] = s.r
	s.provision(s.r)
	s.staff()
}

// putBack gives a record's shard a disk, whether or not the contract allows that.
func (s *stage) putBack(m *member, disk *version) {
	s.replaceDisk(m.shard, disk)
	m.shard.down = 0
}

func placements(p *packet) bool {
	m, ok := p.message.(*mail.Peer)
	return ok && m.Placement != nil
}

func aboutTime(p *packet) bool {
	m, ok := p.message.(*mail.Peer)
	return ok && (m.Signal == mail.SignalAskTime || m.Signal == mail.SignalTime)
}

func callsTo(m *member) match {
	return func(p *packet) bool { return p.call != nil && p.call.shard == m.shard }
}

// holdOnThree has a seat held that only A, B and C store.
func (s *stage) holdOnThree() {
	s.t.Helper()
	cut := s.bar(to(s.current[D], s.current[E]), peer)
	s.must("a seat is held", s.ask(0, "s1", hold))
	s.killWorkers()
	cut.drop()
}

func (s *stage) startAll() {
	for _, n := range s.r.Nodes() {
		s.start(n)
	}
}

func oldRecordAcknowledges(s *stage, hears bool) {
	old := s.openSailing()
	s.raise(s.r.term+1, A, B, C, D, E)
	s.elect(B)
	if !hears {
		s.bar(to(old), placements)
	}
	s.move(A)
	s.start(A)
	s.must("the new record rejoins", s.trusted(A))
	s.reelect(B)
	s.bar(to(s.current[A], s.current[D], s.current[E]), peer)
	s.try(s.ask(0, "s1", hold))
}

// reelect has a node win a later term than any so far.
func (s *stage) reelect(n group.Node) *instance {
	s.t.Helper()
	k, term := s.current[n], s.r.term
	leads := func() bool { return s.r.leader == k && s.r.term > term }
	s.campaign(k, leads)
	s.must(k.name+" leads", leads)
	s.wait(20 * ms)
	return k
}

// The old placement holds an election while the new record's request for that very term is on its way.
func oldRecordWinsTheRejoinsTerm(s *stage, requestArrives bool) {
	old := s.current[A]
	record := s.move(A)
	requests := s.bar(from(s.start(A)), peer)
	s.bar(from(s.current[A]), callsTo(record))
	s.must("the new record asks for a term", requests.holds)
	s.campaign(old, s.leads(old))
	s.must("the old record leads", s.leads(old))
	if requestArrives {
		requests.lift()
	}
	s.try(s.trusted(A))
}

func oldRecordConfirmsARead(s *stage) {
	s.openSailing().kill()
	s.move(A)
	s.start(A)
	s.must("the new record rejoins", s.trusted(A))
	b := s.reelect(B)
	s.must("the leader reads", s.ask(0, "s1", readSeats))
	s.current[D].kill()
	s.start(D)
	s.sellWithout(D, b, s.current[C])
	s.readAt(b, D, E)
}

// sellWithout cuts some workers off, of which the first leads, and has another node lead and hold a seat.
func (s *stage) sellWithout(next group.Node, others ...*instance) {
	s.t.Helper()
	s.bar(to(others...), not(from(others...)), func(p *packet) bool { return p.from != s.straggler.process }, not(aboutTime))
	s.bar(from(others...), peer, not(to(others...)), not(aboutTime))
	defer s.bar(from(others...), s.reads(A, B, C, D, E)).drop()
	slander(s.world, s.aimAt(others[0]))
	s.reelect(next)
	s.must("a seat is held", s.ask(1, "s1", hold))
}

// readAt sends a read to a deposed leader, which gets no answer from the records of some nodes.
func (s *stage) readAt(k *instance, unread ...group.Node) {
	s.bar(from(k), s.reads(unread...))
	s.straggler.ask(k, s.r.operation("s1", readSeats))
	s.wait(time.Second)
}

// B is far behind in terms when it enters the new placement, so its term alone refutes no read of the old leader's.
func witnessEntersAtALowerTerm(s *stage) {
	old, b := s.current[A], s.current[B]
	record := s.move(A)
	fresh := s.start(A)
	s.bar(from(fresh), callsTo(record))
	requests := s.bar(from(fresh), peer)
	s.must("the new record asks for a term", requests.holds)
	s.bar(to(b), not(raises))
	s.current[A] = old
	s.raise(20, A, C, D, E)
	s.openSailing()
	s.must("the leader reads", s.ask(0, "s1", readSeats))
	s.current[A] = fresh
	s.bar(to(old, s.current[E]), placements)
	requests.lift()
	s.must("the new record rejoins", s.trusted(A))
	s.sellWithout(C, old, s.current[E])
	s.readAt(old, C, D)
}

// retireThree moves A, B and C for good, and puts their old disks back as they were before any sale.
// It returns the first placement, and what its disks then held.
func (s *stage) retireThree() (group.Group, map[group.Node]*version) {
	first, disks := s.r.Group, s.disks(A, B, C, D, E)
	s.openSailing()
	var retired []*member
	for _, n := range []group.Node{A, B, C} {
		retired = append(retired, s.moveWhole(n))
	}
	s.killWorkers()
	for _, m := range retired {
		s.putBack(m, disks[m.node])
	}
	return first, disks
}

// staffInThePast runs workers with old orders for a while, and then the right ones.
func (s *stage) staffInThePast(g group.Group) {
	for _, n := range g.Nodes() {
		s.startIn(g, n, s.launchers[n])
	}
	s.wait(3 * time.Second)
	s.killWorkers()
	s.startAll()
}

func oldDisksFoundASecondGroup(s *stage) {
	first, disks := s.retireThree()
	s.putBack(s.r.member(D), disks[D])
	s.putBack(s.r.member(E), disks[E])
	s.staffInThePast(first)
}

func threeRetiredSeedsReturn(s *stage) {
	s.becomeCatalog()
	first, _ := s.retireThree()
	mute := s.bar(placements)
	s.after(time.Second, func() { // so D and E show the term that the others have asked for
		m := &mail.Peer{Group: s.r.ID, From: A, Signal: mail.SignalAdvanceTerm, Term: 50, Generation: s.r.Generation(), Placement: s.r.Placement()}
		for _, k := range s.workers {
			if k.Slot.Node >= D {
				k.receive(letter{k.launcher, k.Slot.Address(), mail.Encode(m)})
			}
		}
	})
	s.staffInThePast(first)
	mute.drop()
}

func TestAWholePlacementOfTheCatalogThatGoesBackIsRefused(t *testing.T) {
	story := func(keeperKnows bool) error {
		if f := perform(t, func(s *stage) {
			s.keeperFollowsCatalog = keeperKnows
			s.becomeCatalog()
			oldDisksFoundASecondGroup(s)
		}); f != nil {
			return f
		}
		return nil
	}
	if err := story(true); err != nil {
		t.Fatal("beside a keeper that knows better: ", err)
	}
	knownissue.Expect(t, "N6", "one placement", story(false))
}

// The route waits for the old shard, and needs no operator once that answers.
func aMoveAndTwoRollbacks(s *stage) {
	s.openSailing()
	disks := s.disks(B, C)
	s.holdOnThree()
	silence := s.bar(callsTo(s.move(A)))
	s.failOver(disks)
	s.startAll()
	s.wait(3 * time.Second)
	s.must("the new record says what it waits for", func() bool { return strings.Contains(s.trouble[A], "moved from store-0") })
	silence.drop()
	s.must("all rejoin", s.trusted(A, B, C, D, E))
}

// B has had the registry's word before the move, and finds the old record closed.
func inheritanceOvertakesARejoin(s *stage) {
	s.openSailing()
	disks := s.disks(B, C)
	s.holdOnThree()
	s.failOver(disks)
	s.start(D)
	s.start(E)
	slow := s.bar(from(s.start(B), s.start(C)), s.reads(A))
	s.wait(100 * ms)
	s.move(A)
	s.bar(from(s.start(A)), peer)
	s.must("the new record inherits", func() bool { return !s.r.member(A).head.Lost() })
	slow.lift()
	s.try(s.trusted(B))
}

// What E's worker remembers does not join the log in E's record, which has lost nothing all the same.
func nodeMovesWhileItStoresASnapshot(s *stage) {
	e := s.current[E]
	cut := s.bar(to(e), peer)
	s.openSailing()
	s.must("a seat is held", s.ask(0, "s1", hold))
	s.wait(3 * time.Second)
	root := s.bar(from(e), puts, func(p *packet) bool {
		head, _ := wal.DecodeHead(p.call.claim.Partition, p.call.batch.Puts[0])
		return head.Root.LogIndex > 0
	})
	cut.drop()
	s.must("E has copied a snapshot", root.holds)
	s.move(E)
	for _, n := range []group.Node{B, C} {
		s.current[n].kill()
		s.putBack(s.r.member(n), nil)
	}
	offer := &mail.TakeOn{Worker: e.name, Assignments: []invocation.Assignment{{Group: s.r.Group, Incarnation: 2}}}
	e.receive(letter{e.launcher, e.Slot.Address(), mail.Encode(offer)})
	root.drop()
	s.start(B)
	s.start(C)
	s.must("all rejoin", s.trusted(A, B, C, D, E))
}

func lossIsAcceptedInAMove(s *stage) {
	s.openSailing()
	s.holdOnThree()
	s.move(A)
	s.move(A)
	s.putBack(s.r.member(B), nil)
	s.putBack(s.r.member(C), nil)
	s.end(s.r, s.r.Group).finishAtOnce()
	s.staff()
}

// withoutBAndC runs the other three, while those two's shards are silent.
func (s *stage) withoutBAndC() {
	s.bar(either(callsTo(s.r.member(B)), callsTo(s.r.member(C))))
	s.startAll()
	s.try(s.trusted(A))
}

func twoShardsDieInAMove(s *stage) {
	s.openSailing()
	s.holdOnThree()
	s.move(A)
	s.withoutBAndC()
	s.reelect(A)
	s.must("a seat is held", s.ask(0, "s1", hold))
}

func oldRecordIsRolledBackAndVouches(s *stage) {
	s.openSailing()
	disk := s.backup(A)
	s.holdOnThree()
	s.putBack(s.move(A), disk)
	s.withoutBAndC()
}

func heirForgetsThatItHasRejoined(s *stage) {
	s.openSailing().kill()
	s.move(A)
	disk := s.backup(A)
	s.start(A)
	s.must("the new record rejoins", s.trusted(A))
	s.reelect(A)
	s.holdOnThree()
	s.putBack(s.r.member(A), disk)
	s.withoutBAndC()
}

// Bug TC1.
func oldRecordsVolumeIsMountedLate(s *stage) {
	s.openSailing()
	s.holdOnThree()
	old := s.move(A)
	real := old.shard.current
	for _, m := range []*member{old, s.r.member(B), s.r.member(C)} {
		s.putBack(m, nil)
	}
	s.r.ruined = true
	s.startAll()
	s.must("the route says which disk it lacks", func() bool { return strings.Contains(s.trouble[A], "to come from store-0") })
	s.wait(3 * time.Second)
	s.putBack(old, real)
	s.must("all rejoin", s.trusted(A, B, C, D, E))
	s.r.ruined = false
	s.reelect(B)
	s.must("the seat is refused", s.ask(1, "s1", hold))
}

func aMoveAndThreeEmptyDisks(s *stage) {
	s.openSailing()
	s.holdOnThree()
	for _, m := range []*member{s.move(A), s.r.member(B), s.r.member(C)} {
		s.putBack(m, nil)
	}
	s.r.ruined = true
	s.startAll()
	s.wait(3 * time.Second)
}

func oldRecordGoesOnAfterItIsInherited(s *stage) {
	s.openSailing()
	disks := s.disks(B, C)
	s.move(A)
	fresh := s.start(A)
	s.bar(from(fresh), either(peer, s.reads(B, C, D, E)))
	s.must("the new record inherits", func() bool { return !s.r.member(A).head.Lost() })
	s.bar(to(s.current[D], s.current[E]), peer)
	s.try(s.ask(0, "s1", hold))
	s.killWorkers()
	s.failOver(disks)
	s.staff()
}

func moveIsAimedElsewhere(s *stage) {
	s.openSailing()
	s.holdOnThree()
	s.move(A)
	s.move(A)
	s.putBack(s.r.member(B), nil)
	s.putBack(s.r.member(C), nil)
	for _, shard := range s.shards {
		s.reboot(shard)
	}
	s.staff()
}

// That is three losses, of which A's worker has outlived its own.
func onlyTheOldRecordsSavedTailHasASale(s *stage) {
	s.bar(tables, func(p *packet) bool { return p.call.batch.Puts[0].Key[0] < logPrefix })
	s.openSailing()
	disks := s.disks(B, C)
	cut := s.bar(to(s.current[D], s.current[E]), peer)
	s.must("a seat is held", s.ask(0, "s1", hold))
	for _, n := range []group.Node{B, C, D, E} {
		s.current[n].kill()
	}
	cut.drop()
	disks[A] = nil
	s.failOver(disks)
	s.wait(3 * time.Second)
	s.killWorkers()
	s.move(A)
	s.staff()
}

// D stores the new record's term and is read. It then goes back, and rejoins with those that have yet to hear of the move.
func catalogsWitnessForgetsTheMove(s *stage) {
	s.becomeCatalog()
	first, disk, old := s.r.Group, s.backup(D), s.current[A]
	record := s.move(A)
	fresh := s.start(A)
	s.bar(from(fresh), callsTo(record))
	s.bar(placements, either(not(from(fresh)), not(to(s.current[D], s.current[C], s.current[B]))))
	late := s.bar(placements, to(s.current[C], s.current[B]))
	s.must("D enters the placement", func() bool { return s.r.member(D).head.Generation() > 0 })
	s.wait(time.Second)
	s.current[D].kill()
	s.putBack(s.r.member(D), disk)
	s.startIn(first, D, old.launcher)
	s.must("D rejoins", s.trusted(D))
	late.lift()
	s.try(s.trusted(A))
}

// The leader's own move has a handover before that election, which leaves no gap.
func TestAMoveCostsOneElectionAndNoWorker(t *testing.T) {
	for _, c := range []struct {
		name      string
		leader    bool
		dead      bool
		elections int
	}{{"of a follower", false, false, 1}, {"of the leader", true, false, 2}, {"from a dead shard", false, true, 1}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			serve(t, 10*time.Minute, func(s *service) {
				m, followers := s.roles()
				if !c.leader {
					m = followers[0]
				}
				if c.dead {
					m.shard.down = forever
					s.runFor(5*time.Second, nil)
				}
				workers := slices.Clone(s.workers)
				s.moveAtOnce(s.r, m.node, s.addShard())
				after := s.measure(100, 3*time.Second)
				t.Log(after)
				if after.elections != c.elections || after.longest >= time.Second || !m.current().trusted() || !slices.Equal(workers, s.workers) {
					t.Errorf("want %d elections, no wait of a second, and the same workers: %v, %v", c.elections, after, s.workers)
				}
			})
		})
	}
}

func TestSeedsWithMoves(t *testing.T) {
	for _, opt := range []Options{{Moves: true}, {Moves: true, Successions: true}} {
		Sweep(t.Context(), Range{1, int(scaled(60))}, runtime.GOMAXPROCS(0), opt, func(seed uint64, r Result) {
			if r.Failure != nil {
				t.Errorf("seed %d with %+v: %s", seed, opt, verdict(r.Failure))
			}
		})
	}
}

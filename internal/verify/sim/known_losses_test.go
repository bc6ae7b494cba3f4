package sim

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/loop"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/records"
	"github.com/ferrybook/mayfly/internal/verify/golden"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
	"github.com/ferrybook/mayfly/store"
)

// judge marks a shard's records as lost if its disk lacks a step that its witnesses have saved.
func (w *world) judge(s *shard) {
	if !s.current.stepOf().Lacks(s.witnessed) {
		return
	}
	for _, m := range w.membersOn(s) {
		if _, values := m.items(); len(values) > 0 {
			mark := golden.Must(wal.MarkLostInPlace(m.name, values[len(values)-1], 1))
			s.change(m.name, m.partition().fence, store.Batch{Puts: []store.Item{mark}})
			m.rereadHead()
		}
	}
}

// stopsUntilDisksAreBack has some workers die while the disks of A, B and C go back, and are judged.
func (s *stage) stopsUntilDisksAreBack(old map[group.Node]*version, dying ...group.Node) {
	whole := s.disks(A, B, C)
	mount := func(disks map[group.Node]*version, judged bool) {
		for _, n := range dying {
			s.current[n].kill()
		}
		s.failOver(disks)
		for _, n := range dying {
			if judged {
				s.judge(s.r.member(n).shard)
			}
			s.start(n)
		}
	}
	mount(old, true)
	s.wait(time.Second)
	s.staysDown()
	mount(whole, false) // the others have refilled nothing
}

// Bug N3. This is the story "majority is mended from memory", but the workers die with the disks.
func TestAMajorityGoesBackAndItsWorkersDie(t *testing.T) {
	play(t, func(s *stage) {
		old := s.disks(A, B, C)
		s.openOnBareMajority()
		s.stopsUntilDisksAreBack(old, A, B, C, D, E)
	})
}

// The power is cut, and four machines of five come back with all that they had.
func TestARestartBesideADeadShard(t *testing.T) {
	var err error
	play(t, func(s *stage) {
		s.openSailing()
		s.current[E].kill()
		dead := s.bar(s.reads(E))
		for _, n := range []group.Node{A, B, C, D} {
			s.current[n].kill()
			s.restart(n)
		}
		s.silence.drop()
		held := s.ask(0, "s1", hold)
		if !s.runFor(recovery, held) {
			err = errors.New("no answer in 5 s, though a majority is up")
		}

		// The way out is an empty machine in the dead one's place.
		dead.drop()
		s.wipe(E)
		s.must("a seat is held", held)
	})
	knownissue.Expect(t, "L3", "no answer", err)
}

// This is why L3 stays. The four that come back hold just what a power cut would have left them,
// and the fifth has a booking that they lack. No more than two disks have lost anything.
func TestFourDisksCannotTellAPowerCutFromALostBooking(t *testing.T) {
	play(t, func(s *stage) {
		s.openSailing()
		afterAPowerCut := s.disks(A, B, C, D)

		s.current[C].kill()
		s.current[D].kill()
		s.must("a seat is held", s.ask(0, "s1", hold))
		for _, n := range []group.Node{A, B, E} {
			s.current[n].kill()
		}
		dead := s.bar(s.reads(E))
		s.rollBack(A, afterAPowerCut[A])
		s.rollBack(B, afterAPowerCut[B])
		s.restart(C)
		s.restart(D)
		if !maps.Equal(s.disks(A, B, C, D), afterAPowerCut) {
			t.Fatal("the two histories have left different disks")
		}

		s.silence.drop()
		held := s.ask(0, "s1", hold)
		if s.runFor(recovery, held) {
			t.Error("four records have answered, and none of them has the booking")
		}
		dead.drop()
		s.restart(E)
		s.must("another seat is held", held)
	})
}

// Only A, B and C have a booking. The disks of A and B are wiped, and their workers live on. C's
// goes back unseen, and its worker dies. Only the workers of A and B know of the booking.
func TestAMajorityGoesBackAndOnlyOtherWorkersKnow(t *testing.T) {
	var err error
	if f := perform(t, func(s *stage) {
		old := s.backup(C)
		s.openOnBareMajority()
		s.current[C].kill()
		s.failOver(map[group.Node]*version{A: nil, B: nil, C: old})
		s.start(C)
		s.wait(time.Second)
	}); f != nil {
		err = f
	}
	if err != nil {
		t.Fatal("UNSAFE: ", err)
	}
}

// Bug A24. The same, but the workers of A and B die too. Only the gateway that passed the answer on is left, and it makes no call.
func TestAMajorityGoesBackAndOnlyAGatewayKnows(t *testing.T) {
	play(t, func(s *stage) {
		old := s.backup(C)
		s.openOnBareMajority()
		s.stopsUntilDisksAreBack(map[group.Node]*version{A: nil, B: nil, C: old}, A, B, C)
	})
}

// This is the story "only a paused leader knows the term", but one disk from shortly before that
// term turns up.
func TestAnOldDiskBringsARouteNearAPausedLeadersTerm(t *testing.T) {
	var err error
	playBothWays(t, func(s *stage) {
		s.raise(1e15-10, A, B, C, D, E)
		disk := s.disks(E)
		zombie := s.forgetLeader()
		s.turnsUp(disk)
		if s.yieldsTo(zombie) {
			err = errors.New("a saved write has given way to the old leader's entries")
		}
	})
	if err != nil {
		t.Fatal("UNSAFE: ", err)
	}
}

// slowTables stands for a snapshot of gigabytes: each read of a table takes seconds.
type slowTables struct{ directShards }

func (d slowTables) Read(shard int, q store.Query, done func(store.Page, error)) {
	if q.From[0] == logPrefix {
		d.directShards.Read(shard, q, done)
		return
	}
	d.loop.After(5*time.Second, func() { d.directShards.Read(shard, q, done) })
}

// This is the story "snapshot is gone for good", but the snapshot takes long to search, and no store says what it has lost.
func TestALogWhoseHugeSnapshotIsGoneIsNotOffered(t *testing.T) {
	var err error
	play(t, func(s *stage) {
		mend := s.misreadSnapshot()
		l, inspected := loop.New(1), false
		l.Turn(0, 0, func() {
			records.Provisioner{Loop: l, Shards: slowTables{directShards{s.world, l}}}.Survey(s.r.Group, func(inv records.Inventory) {
				if inspected = true; inv.Count(records.Behind) > 0 {
					err = errors.New("a log is offered that the route cannot go on from")
				}
			})
		})
		for !inspected {
			l.Turn(l.Now()+10*ms, 0, func() {})
		}
		mend()
		s.goesOnAfterAcceptance()
	})
	if err != nil {
		t.Fatal(err)
	}
}

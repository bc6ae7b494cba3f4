package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/groupclient"
	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/store"
)

// In these stories a disk or a leader takes some writes, and refuses others.

// withOrWithout plays a story that must pass both with its trigger and without.
func withOrWithout(t *testing.T, story func(s *stage, trigger bool) error) {
	t.Helper()
	if err := withAndWithout(t, story); err != nil {
		t.Fatal(err)
	}
}

func TestAMinorityRestartsBesideANearlyFullDisk(t *testing.T) {
	t.Parallel()
	withOrWithout(t, func(s *stage, booking bool) error {
		s.rerun(ledger.Ledger{}, 1)
		s.openSailing()
		s.wait(time.Second)
		s.refuse(refusedWhenFull(s.r.member(E).shard))
		if booking {
			s.must("a seat is held", s.ask(0, "s1", s.longHold()))
		}
		term := s.term(E)
		s.restartAll(B, C)
		err := s.answersWithin(recovery, hold)
		if err != nil && s.term(E) == term {
			return fmt.Errorf("%w, and the full disk has stored no new term", err)
		}
		return err
	})
}

// The disk takes the log and refuses tables, as one does that fills just as the log's tail is at its limit.
func TestALeaderThatCanTakeNoSnapshotHandsOver(t *testing.T) {
	t.Parallel()
	withOrWithout(t, func(s *stage, leaders bool) error {
		s.rerun(ledger.Ledger{}, 1)
		leader, sick := s.openSailing(), s.current[E]
		if leaders {
			sick = leader
		}
		s.refuse(from(sick), tables)
		s.silence.drop()
		defer func() { s.r.writes = nil }() // the audit need not repeat them
		for range 30 {
			for range 100 {
				s.ask(0, "s1", s.longHold())
			}
			if err := s.answersWithin(recovery, s.longHold()); err != nil {
				if s.r.leader == leader && s.result.Paths["busy"] > 0 {
					return fmt.Errorf("%w: the same leader refuses writes", err)
				}
				return err
			}
		}
		return nil
	})
}

func TestAReaderKeepsNoLeaderWhoseWritesAreStuck(t *testing.T) {
	t.Parallel()
	withOrWithout(t, func(s *stage, reader bool) error {
		s.plan.cache = 1
		s.rerun(wellRead{}, 16)
		leader := s.openSailing()
		past := s.sellAll(4, 50)
		s.bar(from(leader), tables)
		if reader {
			s.offer(25, s.now+3*recovery, func() {
				b := pick(s.dice, past...)
				s.ask(1, b.sailing, ledger.Command{Op: ledger.ReadBooking, Booking: b.name})
			})
		}
		for i := range 40 {
			c := hold
			c.Customer, c.Details = "writer", fmt.Sprint(i)
			if err := s.answersWithin(recovery, c); err != nil {
				if s.r.leader == leader && s.result.Paths["busy"]+s.result.Paths["resigned for want of progress"] == 0 {
					return fmt.Errorf("%w, and the leader has not resigned", err)
				}
				return err
			}
		}
		if s.r.leader == leader {
			t.Fatal("the writes were never stuck")
		}
		return nil
	})
}

// Each of its writes of tables takes most of a second, and more writes come than that can make room for.
func TestALeaderWhoseSnapshotsAreOnlySlowStays(t *testing.T) {
	t.Parallel()
	play(t, func(s *stage) {
		s.rerun(ledger.Ledger{}, 1)
		leader := s.openSailing()
		term := s.r.term
		s.bar(from(leader), tables, func(p *packet) bool {
			s.after(800*ms, p.deliver)
			p.deliver = func() {}
			return true
		})
		c := hold
		c.Details = strings.Repeat("d", 100<<10)
		for range 120 {
			s.ask(0, "s1", c)
			s.wait(30 * ms)
		}
		s.await(patience, s.r.operations)
		s.r.writes = nil // the audit need not repeat them
		if busy := s.result.Paths["busy"]; busy == 0 || s.r.term != term || s.result.Paths["resigned for want of progress"] > 0 {
			t.Errorf("%d writes were turned away, and the leader resigned %d times", busy, s.result.Paths["resigned for want of progress"])
		}
	})
}

func TestABurstOfLongWritesOnlyWaits(t *testing.T) {
	t.Parallel()
	withOrWithout(t, func(s *stage, long bool) error {
		s.rerun(ledger.Ledger{}, 1)
		s.openSailing()
		c := hold
		if long {
			c.Details = strings.Repeat("d", 120<<10)
		}
		for range 8 {
			s.ask(0, "s1", c)
		}
		s.await(time.Second, s.r.operations)
		s.r.writes = nil // the audit need not repeat them
		if refused := s.result.Paths["client: "+groupclient.ErrBusy.Error()]; refused > 0 {
			return fmt.Errorf("%d calls were refused as busy, though all were decided within a second", refused)
		}
		return nil
	})
}

// outdateE writes every document anew while E is away. Its disk has room for one and a half times the live data.
func (s *stage) outdateE() (wasFull func() bool) {
	s.rerun(wellRead{}, 1024)
	s.openSailing()
	writeAll := func() {
		for i := range 10 {
			c := hold
			c.Customer, c.Details = "writer", fmt.Sprint(i)
			s.must("a document is written", s.ask(0, "s1", c))
		}
		s.wait(2 * time.Minute) // garbage goes
	}
	e := s.r.member(E)
	used := func(m *member) int { return store.Page{Items: m.partition().items}.Size() }
	writeAll()
	s.current[E].kill()
	writeAll()
	writeAll() // which brings the merge that drops the older ones
	room, refused := max(used(e), used(s.r.member(A)))*3/2, 0
	s.refuse(refusedWhenFull(e.shard), func(p *packet) bool {
		full := used(e)+p.call.batch.Size() > room
		if full {
			refused++
		}
		return full
	})
	return func() bool { return refused > 0 }
}

func TestAnOldDiskCatchesUpInTheRoomThatAnEmptyOneNeeds(t *testing.T) {
	t.Parallel()
	withOrWithout(t, func(s *stage, old bool) error {
		e, refused := s.r.member(E), s.outdateE()
		if old {
			s.restart(E)
		} else {
			s.wipe(E)
		}
		s.silence.drop()
		switch last := s.r.member(A).head.Last; {
		case s.runFor(3*time.Minute, func() bool { return e.trusted() && e.head.Last >= last }):
			return nil
		case refused():
			return errors.New("the record has not caught up in three minutes, and its disk is full")
		}
		return errors.New("the record has not caught up")
	})
}

// C and D are suspects, so only two records are known to have what E's does.
func TestAnOldDiskKeepsItsRecordUntilAMajorityHasItsLog(t *testing.T) {
	t.Parallel()
	play(t, func(s *stage) {
		refused := s.outdateE()
		for _, n := range []group.Node{C, D} {
			s.current[n].kill()
			s.reboot(s.r.member(n).shard)
		}
		s.restart(E)
		s.must("its disk is full", refused)
		if s.wait(10 * time.Second); s.r.member(E).head.Lost() {
			t.Fatal("UNSAFE: the record has been given up")
		}
		s.start(C)
		s.start(D)
		s.silence.drop()
		s.runFor(time.Minute, s.trusted(C, D, E))
	})
}

// Bug TQ1. A record that is given up is one of the two that a route may lose.
func TestAFullDiskKeepsItsRecord(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(s *stage){
		"if the copy has not filled it": func(s *stage) {
			s.refuse(refusedWhenFull(s.r.member(E).shard), func(p *packet) bool {
				return slices.ContainsFunc(p.call.batch.Puts, func(it store.Item) bool { return !wal.IsValue(it.Key) })
			})
		},
		"while another is lost": func(s *stage) {
			s.wipe(D)
			s.current[D].kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				s.outdateE()
				fault(s)
				s.restart(E)
				if s.runFor(30*time.Second, func() bool { return s.r.member(E).head.Lost() }) {
					t.Error("the record has been given up")
				}
			})
		})
	}
}

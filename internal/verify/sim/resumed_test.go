package sim

import (
	"fmt"
	"testing"

	"github.com/ferrybook/mayfly/internal/node/wal"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// In these stories A's worker is resumed from an image of its memory, while it still has its claim and its term.

// withImage plays a story from a point at which A leads. Runs repeat exactly, so the image is the same worker in a second run.
// The story is played with a worker of A's own, whose reads are proved by the stored terms, and with one that proves them in frames.
func withImage(t *testing.T, story func(s *stage, resume func() *instance)) {
	for _, shared := range []bool{false, true} {
		t.Run(fmt.Sprint("shared=", shared), func(t *testing.T) {
			opening := func(s *stage) {
				s.atFullScale()
				if shared {
					s.share(A)
				}
				s.openForBothGateways()
			}
			if f := performWithImage(t, opening, story); f != nil {
				t.Fatal(verdict(f))
			}
		})
	}
}

func (s *stage) openForBothGateways() {
	s.elect(A)
	s.must("a sailing is opened", s.ask(0, "s1", open))
	s.must("the other gateway reads it", s.ask(1, "s1", readSeats))
	s.wait(20 * ms)
}

func performWithImage(t *testing.T, opening func(*stage), story func(s *stage, resume func() *instance)) (f *Failure) {
	performOn(t, true, func(earlier *stage) {
		opening(earlier)
		f = performOn(t, true, func(s *stage) {
			opening(s)
			story(s, func() *instance { return s.resume(earlier.current[A]) })
		})
		earlier.fail(Crash, "its worker has been taken away")
	})
	return f
}

// resume puts another run's worker in the place of this one's. As at a real shard, none of its writes lands.
func (s *stage) resume(image *instance) *instance {
	live := s.current[image.node]
	live.unseen = true
	live.kill()
	image.w, image.host, image.since = s.world, live.host, s.now
	image.stored, image.alarm = live.stored, event{index: -1, do: image.turn}
	s.processes, s.current[image.node] = append(s.processes, image.process), image
	image.listen(image.Slot.Address())
	image.post(func() {})
	refused := s.bar(from(image), writes)
	image.ended = refused.drop
	return image
}

// recycle ends a node's worker, and starts another.
func (s *stage) recycle(n group.Node) {
	s.current[n].kill()
	s.start(n)
}

func TestAResumedLeaderAnswersNoCall(t *testing.T) {
	for name, calls := range map[string]func(*stage){
		"a read":                        func(s *stage) { s.ask(1, "s1", readSeats) },
		"a write":                       func(s *stage) { s.ask(1, "s1", hold) },
		"a read that knows of the sale": func(s *stage) { s.ask(0, "s1", readSeats) },
		"a read whose proof is overtaken by a write": func(s *stage) {
			a := s.current[A]
			s.bar(from(a), raft(mail.MsgApp))
			slow := s.bar(from(a))
			s.ask(1, "s1", readSeats)
			s.wait(10 * ms)
			s.ask(1, "s1", hold)
			s.wait(10 * ms)
			slow.lift()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withImage(t, func(s *stage, resume func() *instance) {
				s.must("a seat is held", s.ask(0, "s1", hold))
				s.wait(20 * ms)
				resume()
				calls(s)
				s.wait(500 * ms)
				s.recycle(A)
			})
		})
	}
}

// fork has A, B and C save a hold. Then the resumed A gives D and E a longer log, and dies.
func (s *stage) fork(resume func() *instance) {
	lost := s.bar(from(s.current[A]), to(s.current[D], s.current[E]))
	s.must("a seat is held", s.ask(0, "s1", hold))
	s.wait(20 * ms)
	a := resume()
	lost.drop()
	lost = s.bar(from(a), to(s.current[B], s.current[C]))
	for range 2 {
		s.ask(1, "s1", hold)
		s.wait(20 * ms)
	}
	s.recycle(A)
	lost.drop()
	s.must("D's log is the longer", func() bool { return s.r.member(D).head.Last > s.r.member(B).head.Last })
	for _, m := range []*member{s.r.member(D), s.r.member(E)} { // the checks go by positions, and take these for holders
		m.owes = wal.Head{}
	}
}

func TestTheLongerBranchOfAForkedTermWinsNoElection(t *testing.T) {
	withImage(t, func(s *stage, resume func() *instance) {
		s.fork(resume)
		s.campaign(s.current[D], s.leads(s.current[D]))
		s.wait(100 * ms)
	})
}

func TestALaterLeaderMendsTheOtherBranchOfAForkedTerm(t *testing.T) {
	withImage(t, func(s *stage, resume func() *instance) {
		s.fork(resume)
		s.elect(B)
		s.wait(100 * ms)
		s.recycle(B)
		s.elect(D)
	})
}

func TestARejoinTakesTheCommittedBranchOfAForkedTerm(t *testing.T) {
	for _, n := range []group.Node{B, D} {
		withImage(t, func(s *stage, resume func() *instance) {
			s.fork(resume)
			s.restart(n)
			s.must("it rejoins", s.trusted(n))
			s.campaign(s.current[D], s.leads(s.current[D]))
		})
	}
}

// The hold is in a snapshot that ends with it, so no log of its branch has the entry any more.
func TestASnapshotNamesItsBranchOfAForkedTerm(t *testing.T) {
	for name, story := range map[string]func(s *stage){
		"to a rejoin": func(s *stage) {
			s.restart(D)
			s.must("D rejoins", s.trusted(D))
			if s.r.member(D).head.LastSum != s.r.member(B).head.LastSum {
				s.t.Fatal("UNSAFE: D has rejoined on the other branch")
			}
			s.elect(D)
		},
		"to a follower": func(s *stage) {
			d, root := s.r.member(D), s.r.member(B).head.Root
			s.bar(to(s.current[D]), raft(mail.MsgApp))
			s.bar(from(s.current[B]), tables)
			s.elect(B)
			s.must("D copies the snapshot", func() bool { return d.head.Root == root })
			if d.head.Last != root.LogIndex {
				s.t.Error("UNSAFE: D has kept an entry of the other branch")
			}
		},
	} {
		opening := func(s *stage) {
			s.openForBothGateways()
			s.wait(1500 * ms) // all copy the snapshot
		}
		f := performWithImage(t, opening, func(s *stage, resume func() *instance) {
			// Each delete has its record checked, which the other branch would fail.
			trims := s.bar(writes, func(p *packet) bool { return len(p.call.batch.Deletes) > 0 })
			s.fork(func() *instance {
				b := s.r.member(B)
				s.must("a snapshot ends with the hold", func() bool { return b.head.Root.LogIndex == b.head.Last })
				return resume()
			})
			story(s)
			trims.drop()
		})
		if f != nil {
			t.Error(name, ": ", verdict(f))
		}
	}
}

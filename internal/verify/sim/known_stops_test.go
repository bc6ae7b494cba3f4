package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// withAndWithout plays a story without its trigger, when it must pass, and returns its verdict with it.
func withAndWithout(t *testing.T, story func(s *stage, trigger bool) error) (err error) {
	t.Helper()
	if play(t, func(s *stage) { err = story(s, false) }); err != nil {
		t.Fatal("without the trigger: ", err)
	}
	play(t, func(s *stage) { err = story(s, true) })
	return err
}

// answersWithin lets any node lead, and gives a call so long.
func (s *stage) answersWithin(limit time.Duration, c ledger.Command) error {
	s.silence.drop()
	if !s.runFor(limit, s.ask(0, "s1", c)) {
		return fmt.Errorf("no answer in %v", limit)
	}
	return nil
}

// refusedWhenFull matches the writes that a real shard refuses once it says `disk full`. It still takes deletions, and terms.
func refusedWhenFull(sh *shard) match {
	return func(p *packet) bool {
		if !writes(p) || p.call.shard != sh {
			return false
		}
		puts := p.call.batch.Puts
		return len(puts) > 1 || len(puts) == 1 && len(puts[0].Value) > 192
	}
}

// refuse is a barrier whose store calls fail at once, and never land.
func (s *stage) refuse(calls ...match) *barrier {
	return s.bar(every(calls...), func(p *packet) bool {
		p.call.answer(p.call.failure(errFull), ms)
		p.deliver = func() {}
		return true
	})
}

// rerun replaces every worker with one that runs a machine, at a scale.
func (s *stage) rerun(m state.Machine, scale int) {
	s.program, s.plan.scale = programOf(m), scale
	for _, n := range s.r.Nodes() {
		s.current[n].kill()
		s.start(n)
	}
}

func (w *world) longHold() ledger.Command {
	c := hold
	for len(c.Details) < ledger.MaxDetails {
		c.Details += fmt.Sprintf("%016x", w.Uint64())
	}
	return c
}

func TestARouteWithThreeFullShardsAnswersReads(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, "K122", "no answer", withAndWithout(t, func(s *stage, third bool) error {
		s.rerun(ledger.Ledger{}, 1)
		s.openSailing()
		s.refuse(refusedWhenFull(s.r.member(D).shard))
		s.refuse(refusedWhenFull(s.r.member(E).shard))
		if third {
			s.refuse(refusedWhenFull(s.r.member(C).shard))
		}
		s.ask(0, "s1", s.longHold())
		s.wait(time.Second)
		return s.answersWithin(4*recovery, readSeats)
	}))
}

// Bug K118. This is A430 with every route's shards in one order. Two of the four records that answer lack each route's last write.
func TestBusyCrewsMakeRoomBesideADeadShard(t *testing.T) {
	t.Parallel()
	story := func(busy bool) (err error) {
		fleet{routes: 20, nodesPerWorker: 5, lifetime: time.Hour, seeds: 1, moves: true}.serve(t, func(s *service) {
			lose := func(nodes ...group.Node) {
				for _, k := range slices.Clone(s.workers) {
					if slices.Contains(nodes, k.Slot.Node) {
						k.kill()
					}
				}
				s.mostWorkers = len(s.workers)
			}
			if lose(B, C); busy {
				s.await(recovery, s.holdOnAll())
			}
			lose(A)
			s.stopShards(s.r.member(A))
			s.holdOnAll()
			s.runFor(4*recovery, nil)
			if served := s.countServing(); served < 10 {
				err = fmt.Errorf("only %d routes serve, and there is room for ten", served)
			}
			s.mostWorkers = 0
		})
		return err
	}
	if err := story(false); err != nil {
		t.Fatal(err)
	}
	if err := story(true); err != nil {
		t.Error(err)
	}
}

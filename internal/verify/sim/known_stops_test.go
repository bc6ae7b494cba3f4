package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/ferrybook/ledger"
	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/state"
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

// Bug K122. D and E have been full for longer, and so lack a booking.
func TestARouteWithThreeFullShardsAnswersReads(t *testing.T) {
	t.Parallel()
	for name, more := range map[string][]group.Node{"only two": nil, "a follower's": {C}, "the leader's": {A}, "all": {A, B, C}} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				s.rerun(ledger.Ledger{}, 1)
				s.openSailing()
				var refusals []*barrier
				fill := func(nodes ...group.Node) {
					for _, n := range nodes {
						refusals = append(refusals, s.refuse(refusedWhenFull(s.r.member(n).shard)))
					}
				}
				readBesideWrites := func() {
					for _, limit := range []time.Duration{recovery, 100 * ms, 100 * ms, 100 * ms} {
						s.ask(0, "s1", s.longHold())
						s.wait(time.Second)
						if err := s.answersWithin(limit, readSeats); err != nil {
							t.Fatal("a read has ", err)
						}
					}
				}
				fill(D, E)
				s.must("a seat is held", s.ask(0, "s1", s.longHold()))
				fill(more...)
				readBesideWrites()
				s.rerun(ledger.Ledger{}, 1) // new workers know nothing of it
				readBesideWrites()
				for _, b := range refusals {
					b.drop()
				}
				if err := s.answersWithin(recovery, s.longHold()); err != nil {
					t.Error("with room again, a write has ", err)
				}
			})
		})
	}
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

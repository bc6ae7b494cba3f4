package sim

import (
	"runtime"
	"testing"
	"time"

	"github.com/ferrybook/mayfly/internal/proto/state"
)

// Timers, deleted ranges and IDs that expire meet every fault, with leaps of the index as after a restore.
func TestSeedsWithErrands(t *testing.T) {
	opt := options()
	opt.Errands = true
	seeds := int(max(scaled(defaultSeeds/4), 20))
	for i, leaps := range []bool{false, true} {
		opt.Leaps = leaps
		tally := Sweep(t.Context(), Range{uint64(1 + i*seeds), seeds / (1 + 3*i)}, runtime.GOMAXPROCS(0), opt, func(seed uint64, r Result) {
			if f := r.Failure; f != nil {
				t.Errorf("%s\nseed %d, with errands; leaps: %v", verdict(f), seed, leaps)
			}
		})
		for _, path := range []string{"a timer fires", "an ID has expired"} {
			if tally.Paths[path].Times == 0 {
				t.Errorf("in no seed does this happen: %s", path)
			}
		}
	}
}

// refuseByWrongClocks sets the clock of every worker and shard back by a year, so that an ID which has an hour to live seems to have too long.
func (s *stage) refuseByWrongClocks() (*operation, *clock) {
	c := s.gather(-year, A, B, C, D, E)
	s.gateways[0].host.clock = c
	s.putShardsOn(c)
	s.elect(A)
	op := s.r.operation("s1", open)
	op.Expires = genesis + time.Hour.Milliseconds()
	s.begin(op, s.gateways[0], func() {})
	s.must("the write is answered", func() bool { return op.answered })
	if op.outcome.Status != state.Failed || s.result.Failure != nil {
		s.t.Fatalf("it is answered %+v, and the verdict is %v", op.outcome, s.result.Failure)
	}
	return op, c
}

func TestAnIDThatWrongClocksRefuseIsTakenOnceTheyAreSet(t *testing.T) {
	play(t, func(s *stage) {
		refused, c := s.refuseByWrongClocks()
		abandoned := s.r.operation("s2", open)
		abandoned.Expires = refused.Expires
		s.begin(abandoned, s.gateways[0], func() {})
		s.must("another is refused", func() bool { return abandoned.outcome.Status == state.Failed })
		c.setRight()
		s.wait(recovery)
		refused.answered = false
		s.world.try(refused, s.gateways[0])
		s.must("another try is carried out", func() bool { return refused.outcome.Status == state.Decided })
	})
}

func TestNoOtherRefusalOfAnIDIsExcused(t *testing.T) {
	for name, forge := range map[string]func(*operation, *clock){
		"the clocks are right":       func(op *operation, c *clock) { c.wrong, op.route.misled = false, false },
		"the ID is within the bound": func(op *operation, _ *clock) { op.Expires = op.outcome.At + state.MaxLifetime.Milliseconds() },
		"no entry has that time":     func(op *operation, _ *clock) { op.outcome.At -= time.Hour.Milliseconds() },
		"the entry is an old one":    func(op *operation, _ *clock) { op.logAtStart = len(op.route.log) },
		"the write was carried out": func(op *operation, _ *clock) {
			for i, e := range op.route.log {
				op.route.log[i].after, _ = e.after.apply(op.Command)
			}
		},
	} {
		f := perform(t, func(s *stage) {
			op, c := s.refuseByWrongClocks()
			forge(op, c)
			s.checkAnswer(op)
		})
		if f == nil || f.Check != Answer {
			t.Errorf("%s: the verdict is %v", name, f)
		}
	}
}

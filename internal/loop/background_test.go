package loop

import (
	"slices"
	"testing"
	"time"
)

// A backlog is some background jobs, whose steps take a while by the stopwatch.
type backlog struct {
	*Loop
	worked time.Duration
	ended  []time.Duration // their ranks
}

func newBacklog() *backlog {
	b := &backlog{Loop: New(1)}
	b.Stopwatch = func() time.Duration { return b.worked }
	return b
}

func (b *backlog) add(owner *Loop, rank time.Duration, steps int, each time.Duration) {
	var job *Background
	run := func() {
		for ; steps > 0 && job.MayStep(); steps-- {
			b.worked += each
		}
		if steps == 0 {
			b.ended = append(b.ended, rank)
		}
	}
	job = owner.NewBackground(run)
	job.Rank = rank
	run()
}

func TestBackgroundWorkGoesByRankAndHoldsUpNoChore(t *testing.T) {
	const step = 100 * time.Microsecond
	b := newBacklog()
	cancelled := b.Child()
	for _, rank := range []time.Duration{3, 1, 4, 2} {
		b.add(b.Loop, rank, 100, step)
	}
	b.add(cancelled, 0, 100, step)
	cancelled.Close()
	call := b.NewChore(func() { t.Error("a chore has waited") })
	for _, ok := b.Next(); ok; _, ok = b.Next() {
		began := b.worked
		b.Turn(began, 0, func() { call.MayStep() })
		if took := b.worked - began; took > leastBackground+step || b.Lag() > 0 {
			t.Fatalf("a turn took %v, and the loop lags by %v", took, b.Lag())
		}
	}
	if !slices.Equal(b.ended, []time.Duration{1, 2, 3, 4}) {
		t.Errorf("the jobs ended in the order %d", b.ended)
	}
}

func TestBackgroundWorkHasAThirdOfABusyLoop(t *testing.T) {
	for _, step := range []time.Duration{time.Millisecond, 4 * slice} {
		b := newBacklog()
		b.add(b.Loop, 0, 100, step)
		for len(b.ended) == 0 {
			b.Turn(b.worked, 0, func() { b.worked += 20 * time.Millisecond })
			if b.worked > 3*100*step {
				t.Fatalf("100 steps of %v are not done after %v", step, b.worked)
			}
		}
	}
}

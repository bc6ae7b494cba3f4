package loop

import (
	"testing"
	"time"
)

// A labour is a chore of so many steps, each of which takes a while by the stopwatch.
type labour struct {
	chore *Chore
	left  int
	run   func()
}

func timedLoop() (l *Loop, newLabour func(owner *Loop, steps int, each time.Duration) *labour) {
	var worked time.Duration
	l = New(1)
	l.Stopwatch = func() time.Duration { return worked }
	return l, func(owner *Loop, steps int, each time.Duration) *labour {
		b := &labour{left: steps}
		b.run = func() {
			for b.left > 0 && b.chore.MayStep() {
				b.left, worked = b.left-1, worked+each
			}
		}
		b.chore = owner.NewChore(b.run)
		return b
	}
}

func TestChoresShareShortTurns(t *testing.T) {
	for _, step := range []time.Duration{time.Millisecond, 4 * slice} {
		l, newLabour := timedLoop()
		var all []*labour
		for range 100 {
			all = append(all, newLabour(l, 200, step))
			l.After(0, all[len(all)-1].run)
		}
		for at, ok := l.Next(); ok; at, ok = l.Next() {
			began := l.Worked()
			l.Turn(at, 0)
			if took := l.Worked() - began; took > 2*(slice+step) {
				t.Fatalf("with steps of %v, a turn took %v", step, took)
			}
			if all[0].left == 0 && all[99].left == 200 {
				t.Fatalf("with steps of %v, one chore has ended before another has begun", step)
			}
		}
		for i, b := range all {
			if b.left > 0 {
				t.Fatalf("with steps of %v, chore %d was left with %d", step, i, b.left)
			}
		}
	}
}

func TestNewWorkDoesNotOvertakeAChoreThatWaits(t *testing.T) {
	l, newLabour := timedLoop()
	cancelled := l.Child()
	old, dropped, young := newLabour(l, 3, slice), newLabour(cancelled, 1, slice), newLabour(l, 1, slice)
	l.Turn(0, 0, old.run, dropped.run, cancelled.Close)
	l.Turn(1, 0, young.run)
	if old.left != 0 || young.left != 1 || dropped.left != 1 {
		t.Errorf("the old chore has %d steps left, the young %d and the cancelled %d", old.left, young.left, dropped.left)
	}
}

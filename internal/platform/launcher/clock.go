package launcher

import (
	"context"
	"log/slog"
	"syscall"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
)

// A route whose workers are all on one machine has only that machine's clock, and one entry that is
// stamped too far ahead ends every hold. So a launcher has its clock checked before its first
// worker, now and then, and at once if it leaps. While it is outvoted it runs no worker. A node
// that sees the leap waits longer than the check takes before it believes the clock.
const (
	checkEvery   = 2 * time.Second
	checkTimeout = 1500 * time.Millisecond
	lookEvery    = 100 * time.Millisecond // for a leap
	maxLeap      = 200 * time.Millisecond
)

// leapSince returns a function that tells how far the wall clock has parted from the monotonic one.
func leapSince(start time.Time) func() time.Duration {
	return func() time.Duration {
		now := time.Now()
		return now.Round(0).Sub(start) - now.Sub(start)
	}
}

// watchClock makes the first check, and leaves the rest to a goroutine. ask returns by how many
// milliseconds the clock is outvoted. While nobody can say, the last verdict stands.
func (l *launcher) watchClock(ask func(context.Context) (int64, error), leap func() time.Duration) {
	var checked time.Time
	var leapt time.Duration // as of then
	check := func() bool {
		ctx, cancel := context.WithTimeout(l.life, checkTimeout)
		defer cancel()
		checked, leapt = time.Now(), leap()
		ahead, err := ask(ctx)
		if err == nil {
			l.noteClock(time.Duration(ahead) * time.Millisecond)
		}
		return err == nil
	}
	// The machine's `up` starts its servers a moment before it answers them.
	for began := time.Now(); !check() && time.Since(began) < 3*lookEvery; {
		clock.Sleep(l.life, lookEvery)
	}
	l.lives.Go(func() {
		for clock.Sleep(l.life, lookEvery) {
			if time.Since(checked) >= checkEvery || (leap()-leapt).Abs() > maxLeap {
				check()
			}
		}
	})
}

func (l *launcher) noteClock(ahead time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	was := l.outvoted
	l.outvoted = ahead != 0
	switch {
	case l.outvoted && !was:
		slog.Error("this machine runs no worker until its clock is set, because most of the seeds' and keepers' clocks contradict it", "ahead", ahead.Round(time.Second/10))
		for _, w := range l.workers {
			w.process.signal(syscall.SIGKILL)
		}
	case was && !l.outvoted:
		slog.Warn("this machine's clock agrees with the others' again, so it runs workers")
	}
}

package witness

import (
	"context"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/internal/rollback"
)

// This file has the clocks by which a machine notices that it has not run for a while.

var processStart = time.Now()

// uptime is the time that package rollback is given.
func uptime() time.Duration { return time.Since(processStart) }

// steadyTime is the time by a clock that is never set while the process runs.
func steadyTime() time.Duration { return time.Duration(processStart.UnixNano()) + uptime() }

// isWithin reads both clocks, since the monotonic one stands still while a machine is suspended.
func isWithin(d time.Duration, since time.Time) bool {
	now := time.Now()
	return now.Sub(since) < d && now.Round(0).Sub(since) < d
}

// A pulse notices the gaps in a process's life that its own clock shows.
type pulse struct {
	mu   sync.Mutex
	beat time.Duration // zero unless it runs
	last pause
}

// A pause is such a gap. The zero pause is none.
type pause struct{ left, back time.Duration }

func (p *pulse) run(ctx context.Context) {
	p.mu.Lock()
	p.beat = uptime()
	p.mu.Unlock()
	for clock.Sleep(ctx, rollback.MaxAbsence/4) {
		p.lastPause()
	}
}

func (p *pulse) lastPause() pause {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := uptime(); p.beat != 0 {
		if now-p.beat > rollback.MaxAbsence {
			p.last = pause{p.beat, now}
		}
		p.beat = now
	}
	return p.last
}

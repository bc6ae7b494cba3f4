package witness

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ferrybook/mayfly/internal/base/clock"
	"github.com/ferrybook/mayfly/store"
)

// This file treats a machine's absence as a restart.
//
// A machine that has not run for a while may have been paused, or it may have run on and been resumed from a snapshot.
// Some witness has each step that it confirmed, so it goes on if they all answer and none knows better. Otherwise
// its boot ends, and its records rejoin. Its streak does not end: whole records speak only in pairs, so one does no harm.

// maxAbsence is the longest gap that is not taken for one.
const maxAbsence = time.Second

var errAbsent = fmt.Errorf("its machine has been paused or resumed, and not every witness answers: %w", store.ErrRestarted)

var processStart = time.Now()

// steadyTime is the time by a clock that is never set while the process runs.
func steadyTime() time.Time { return processStart.Add(time.Since(processStart)).Round(0) }

// A pulse notices the gaps in a process's life that its own clock shows.
type pulse struct {
	mu         sync.Mutex
	beat       time.Time // zero unless it runs
	left, back time.Time // the last gap
}

func (p *pulse) run(ctx context.Context) {
	p.mu.Lock()
	p.beat = time.Now()
	p.mu.Unlock()
	for clock.Sleep(ctx, maxAbsence/4) {
		p.lastGap()
	}
}

// lastGap returns zero times if there has been none.
func (p *pulse) lastGap() (left, back time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); !p.beat.IsZero() {
		if now.Sub(p.beat) > maxAbsence {
			p.left, p.back = p.beat, now
		}
		p.beat = now
	}
	return p.left, p.back
}

// An absence is what a lookout knows of the last one.
type absence struct {
	pulse   pulse
	noticed time.Time // when
	open    bool      // no call is cleared until it has been accounted for
	left    time.Time // zero unless the shard's own clock shows it
}

// noticeAbsence's caller holds mu.
func (l *lookout) noticeAbsence() {
	a := &l.absence
	//guard:absence-that-own-clock-shows-is-accounted-for back.After(a.noticed) => back.After(a.noticed) && false
	if left, back := a.pulse.lastGap(); back.After(a.noticed) {
		if !a.open {
			a.left = left
		}
		a.noticed, a.open = back, true
		l.doubt()
	}
}

// excuseAbsence is told when the machine's `up` was asked, and for how long it had run without a gap. The machine was there, if that was.
func (l *lookout) excuseAbsence(asked time.Time, steady time.Duration) {
	l.noticeAbsence()
	//guard:only-up-that-ran-on-excuses-absence steady > time.Since(a.left) => true
	if a := &l.absence; a.open && !a.left.IsZero() && asked.After(a.noticed) && steady > time.Since(a.left) {
		a.open = false
	}
}

// accountForAbsence is told of a look that has passed, and reports whether it may clear calls. The caller holds mu.
func (l *lookout) accountForAbsence(k *look, now time.Time) bool {
	a := &l.absence
	// One machine's clock may be at fault. A machine that was away sees every other's run ahead.
	//guard:absence-that-other-clocks-show-is-accounted-for false
	//guard:look-needs-answer !slices.ContainsFunc => len(k.heard) > 0 && !slices.ContainsFunc
	if !slices.ContainsFunc(k.heard, func(o *other) bool { return !o.ranAhead }) {
		a.noticed, a.open, a.left = now, true, time.Time{}
	}
	for _, o := range k.heard {
		o.ranAhead = false
	}
	if !a.open || k.isGlance || !k.began.After(a.noticed) || !l.noted.After(a.noticed) {
		if a.open {
			l.doubt()
		}
		return !a.open
	}
	//guard:absence-is-accounted-for-by-every-witness false
	if slices.ContainsFunc(l.given.Load().Witnesses, func(host string) bool { return !slices.Contains(k.heard, l.others[host]) }) {
		l.absent.Store(true)
	}
	a.open = l.absent.Load()
	return !a.open
}

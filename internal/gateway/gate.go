package gateway

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// A gate bounds how many calls wait on routes, and refuses the rest at once.
//
// A route may have twice as many calls inside as there is room left: the dynamic
// thresholds with which a switch shares its buffer among ports. One hot or dead
// route stops at two thirds of the gate, and n of them at 2n/(2n+1), so a route
// that answers promptly, and so has few inside, always finds room.
type gate struct {
	limit, inside atomic.Int64
}

// A share is one route's calls inside a gate.
type share struct{ inside atomic.Int64 }

func newGate(limit int) *gate {
	g := new(gate)
	g.limit.Store(int64(limit))
	return g
}

// enter reports whether a call may go in. One that does must leave.
func (g *gate) enter(s *share) bool {
	room := g.limit.Load() - g.inside.Add(1) + 1
	if s.inside.Add(1) > 2*room {
		g.leave(s)
		return false
	}
	return true
}

func (g *gate) leave(s *share) {
	s.inside.Add(-1)
	g.inside.Add(-1)
}

// A governor narrows a gate while the cluster is overloaded.
//
// The gate's full width is for riding out elections, when calls pile up on a few
// routes and the others answer as fast as ever. Overload looks different: most
// answers are slow, and stay so.
//
// Calls that wait together share a batch, so a narrower gate can cost throughput
// as well as save queueing. The governor therefore seeks the narrowest at which
// answers still come at nearly the best rate that it has lately seen.
type governor struct {
	gate   *gate
	widest int64

	mu            sync.Mutex
	opened        time.Time // this window
	answers, slow int
	waited        time.Duration

	best       time.Duration // the lowest mean wait of any window
	rate, peak float64       // answers a second, smoothed, and the most of late
	bad        int           // windows in a row in which most answers were slow
}

const (
	window      = 100 * time.Millisecond
	windowLeast = 20 // answers, or it stays open
	badWindows  = 4  // fewer are the backlog of an election, draining
	narrowest   = 512

	// An answer is slow if it takes this long, and this many times the best: a
	// cluster whose mail is always slow is not thereby overloaded.
	slowAnswer = 100 * time.Millisecond
	slowFactor = 4
	// No throughput is worth a mean wait of this many slow answers.
	tooSlow = 5

	rateMemory = time.Second
	peakMemory = time.Minute
	nearPeak   = 0.95
)

func newGovernor(g *gate) *governor { return &governor{gate: g, widest: g.limit.Load()} }

// observe takes note of an answered call.
func (v *governor) observe(start, now time.Time) {
	wait := now.Sub(start)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.answers++
	v.waited += wait
	if wait > v.slowWait() {
		v.slow++
	}
	if length := now.Sub(v.opened); v.answers >= windowLeast && length >= window {
		v.adjust(length)
		v.opened, v.answers, v.slow, v.waited = now, 0, 0, 0
	}
}

func (v *governor) slowWait() time.Duration { return max(slowAnswer, slowFactor*v.best) }

func (v *governor) adjust(length time.Duration) {
	mean := v.waited / time.Duration(v.answers)
	if v.best == 0 || mean < v.best {
		v.best = mean
	}
	rate := float64(v.answers) / length.Seconds()
	kept := func(memory time.Duration) float64 { return math.Exp(-length.Seconds() / memory.Seconds()) }
	v.rate = rate + (v.rate-rate)*kept(rateMemory)
	v.peak = max(v.rate, v.peak*kept(peakMemory))

	if v.bad++; 2*v.slow <= v.answers {
		v.bad = 0
	}
	limit := v.gate.limit.Load()
	if v.bad >= badWindows && (rate >= nearPeak*v.peak || mean > tooSlow*v.slowWait()) {
		limit = min(limit, 2*v.gate.inside.Load()) * 7 / 8
	} else if v.bad == 0 || v.bad >= badWindows {
		limit += limit / 8
	}
	v.gate.limit.Store(min(max(limit, narrowest), v.widest))
}
